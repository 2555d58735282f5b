"""What scans read from the disk, batch filters, and the widest records."""

import ipaddress
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from support.data import generate_flows, generate_table, load_nightly_jobs
from support.storage import list_segment_files

RECORD_COUNT = 3_000_000
FIRST_DAY_MS = 1_767_225_600_000  # 2026-01-01
DAY_MS = 86_400_000
COUNT_JOB = {"name": "count", "kind": "ranks", "dataset": "flows", "column": "protocol", "values": [6]}


@pytest.fixture(scope="module")
def flow_cluster(start_module_cluster):
    """Two workers that both hold 30 days of flows, in time order."""
    cluster = start_module_cluster(worker_count=2, memory="1GiB")
    flows = generate_flows(RECORD_COUNT)
    times = FIRST_DAY_MS + np.arange(len(flows)) * (30 * DAY_MS // len(flows))
    cluster.flows = flows.set_column(0, "start_time", pa.array(times, flows["start_time"].type))
    # With several threads, the time range of a segment depends on the core count and on the timing.
    cluster.ingest_files("flows", [cluster.write_table(cluster.flows)], "--schema", "flow", "--threads", 1)
    cluster.wait_until_healthy()
    return cluster


def get_ipv4_addresses(column):
    """Return whether each address is IPv4, and its last 32 bits."""
    quarters = np.frombuffer(column.combine_chunks().buffers()[1], ">u4").reshape(-1, 4)
    return (quarters[:, :3] == [0, 0, 0xFFFF]).all(axis=1), quarters[:, 3].astype(np.int64)


def measure_cold_reads(cluster, jobs):
    """Return the bytes that `jobs` read from the device, as a share of one stored copy."""
    workers = cluster.list_processes("worker")
    segment_paths = list_segment_files(cluster)
    for path in segment_paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    # A segment can have several links.
    copy_size = sum({path.stat().st_ino: path.stat().st_size for path in segment_paths}.values()) / len(workers)

    def read_kernel_bytes():
        tokens = [Path(f"/proc/{worker['pid']}/io").read_text().split() for worker in workers]
        return sum(int(fields[fields.index("read_bytes:") + 1]) for fields in tokens)

    earlier_bytes = read_kernel_bytes()
    io = cluster.run_batch(jobs, cluster.create_path())["io"]
    kernel_bytes = read_kernel_bytes() - earlier_bytes
    if kernel_bytes == 0:
        pytest.skip(f"{cluster.directory} is not on a device")
    assert 0.9 * (kernel_bytes - io["scratch_read_bytes"]) - 2**20 <= io["storage_read_bytes"] <= kernel_bytes
    return io["storage_read_bytes"] / copy_size


def test_a_job_reads_only_its_columns(flow_cluster):
    assert 0.01 < measure_cold_reads(flow_cluster, [COUNT_JOB]) < 0.15


def test_a_job_reads_only_its_day(flow_cluster):
    where = "start_time >= '2026-01-12T00:00:00Z' and start_time < '2026-01-13T00:00:00Z'"
    job = {"name": "day", "kind": "sort", "dataset": "flows", "key": ["src_addr"], "where": where}
    assert 0.03 < measure_cold_reads(flow_cluster, [job]) < 0.06


def test_a_batch_filter_of_7000_prefixes_applies_to_every_job(flow_cluster):
    flows = flow_cluster.flows
    is_ipv4, addresses = get_ipv4_addresses(flows["src_addr"])
    networks = addresses & 0xFFFF0000
    chosen_networks = np.random.default_rng(1).choice(2**16, 7000, replace=False) << 16
    prefixes = ",".join(f"'{ipaddress.ip_address(int(network))}/16'" for network in chosen_networks)
    jobs = [job for job in load_nightly_jobs() if job["kind"] not in ("sort", "components")]
    jobs += [COUNT_JOB, COUNT_JOB | {"name": "syn", "where": "tcp_flags & 0x12 = 0x02"}]
    manifest_path = flow_cluster.write_json({"seed": 1, "where": f"src_addr <<= ({prefixes})", "jobs": jobs})

    results = {job["name"]: job["result"] for job in flow_cluster.run_json("run", manifest_path)["jobs"]}
    signs = flows["sign"].to_numpy() * (is_ipv4 & np.isin(networks, chosen_networks))
    assert results["count"]["count"] == signs.sum() > 0
    assert results["syn"]["count"] == signs[flows["tcp_flags"].to_numpy() & 0x12 == 0x02].sum() > 0


def test_lookups_in_the_filters_of_a_batch_and_its_jobs(flow_cluster):
    flows = flow_cluster.flows
    table_path = flow_cluster.create_path(".csv")
    rows = (f"{ipaddress.ip_address(network << 16)}/16,c{network % 7}\n" for network in range(2**16))
    table_path.write_text("prefix,label\n" + "".join(rows))
    job = COUNT_JOB | {"where": "customer(dst_addr) not in ('c1', 'c4')"}
    manifest = {"tables": {"customer": {"file": table_path.name}}, "where": "customer(src_addr) = 'c3'", "jobs": [job]}

    def compute_labels(column):
        is_ipv4, addresses = get_ipv4_addresses(flows[column])
        return np.where(is_ipv4, (addresses >> 16) % 7, -1)

    is_selected = (compute_labels("src_addr") == 3) & ~np.isin(compute_labels("dst_addr"), [1, 4])
    result = flow_cluster.run_json("run", flow_cluster.write_json(manifest))["jobs"][0]["result"]
    assert result["count"] == flows["sign"].to_numpy()[is_selected].sum() > 0


def test_a_time_in_unix_seconds_fails_the_job(flow_cluster):
    job = COUNT_JOB | {"where": f"start_time >= {FIRST_DAY_MS // 1000}"}
    assert "looks like Unix seconds" in flow_cluster.run_batch([job], expected_status=2)["jobs"][0]["error"]


@pytest.mark.parametrize(("column_type", "column_count"), [("bytes(1024)", 4), ("string(32)", 128), ("u64", 512)])
def test_records_of_4096_bytes(cluster, column_type, column_count):
    schema = {f"c{index}": column_type for index in range(column_count)}
    dataset = f"wide{column_count}"
    cluster.ingest_table(dataset, generate_table(schema, 1000, distinct_count=20), schema)
    job = {"dataset": dataset, "key": list(schema)}
    cluster.run_checked_batch(
        [
            job | {"name": "sort", "kind": "sort", "key": ["c1"]},
            job | {"name": "ranked", "kind": "sort", "key": ["c0"], "rank_column": True},
            job | {"name": "distinct", "kind": "distinct"},
        ]
    )
