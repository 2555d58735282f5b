"""The test build's throttles charge each byte to the right devices. Times are only bounded from below."""

import time

import pytest
from support.cluster import Cluster
from support.data import generate_flows

from bench.disk import read_io_counters
from bench.throttles import Throttles, enable_throttles
from bench.values import FLOW_SCHEMA

JOBS = [{"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}]


@pytest.fixture
def throttled_cluster(tmp_path):
    cluster = Cluster(tmp_path)
    enable_throttles(cluster)
    try:
        cluster.start_cluster(6, "32MiB", 1, "--racks", 3, "--coordinators", 1, "--export-root", tmp_path / "exports")
        cluster.ingest_table("flows", generate_flows(300_000), FLOW_SCHEMA)
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.close_cluster()


@pytest.mark.parametrize("limited_kind", ["disk", "send", "receive", "uplink"])
def test_devices_count_their_bytes_and_limit_their_rate(throttled_cluster, limited_kind):
    cluster, throttles = throttled_cluster, Throttles(throttled_cluster)
    devices = {
        "disk": list(throttles.disks.values()),
        "send": [link.send_device for link in throttles.links.values()],
        "receive": [link.receive_device for link in throttles.links.values()],
        "uplink": [link.send_device for link in throttles.uplinks.values()],
    }
    bytes_per_second = 1_500_000 if limited_kind == "disk" else 600_000
    for device in devices[limited_kind]:
        device.bytes_per_second = bytes_per_second
    output_directory = cluster.directory / "exports/night"
    pids = [process["pid"] for process in cluster.list_processes() if process["role"] in ("worker", "exporter")]
    start_counters = read_io_counters(pids)
    start_time = time.monotonic()
    report = cluster.run_json("run", cluster.write_json({"jobs": JOBS}), "--output", output_directory, "--distributed")
    elapsed_seconds = time.monotonic() - start_time
    sizes = {kind: [device.total_bytes for device in devices[kind]] for kind in devices}
    requested_read_bytes = (read_io_counters(pids) - start_counters)["rchar"]
    cluster.oracle.check_batch(JOBS, report, output_directory)

    assert elapsed_seconds > 0.95 * max(sizes[limited_kind]) / bytes_per_second > 1
    stored_bytes = sum(path.stat().st_size for path in cluster.cluster_directory.rglob("*.segment")) / 3
    read_bytes = sum(sizes["disk"]) - report["io"]["export_bytes"] - report["io"]["scratch_written_bytes"]
    assert stored_bytes + report["io"]["scratch_read_bytes"] < read_bytes < 1.05 * requested_read_bytes
    assert sum(sizes["send"]) == pytest.approx(sum(sizes["receive"]), rel=0.05)
    assert sum(sizes["send"]) > report["io"]["network_bytes"]
    assert 0 < sum(sizes["uplink"]) < sum(sizes["send"])
