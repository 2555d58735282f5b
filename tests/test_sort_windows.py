"""Sorts that read ordered segments in key windows. run_checked_batch compares every exported row with the oracle."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import get_comparable_results
from support.data import generate_flows

from bench.oracle import FLOW_SCHEMA, read_sorted_output

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]


def build_sort(name, key, dataset="flows", **fields):
    return {"name": name, "kind": "sort", "dataset": dataset, "key": key, **fields}


@pytest.fixture(scope="module")
def flows():
    """A third of the records are copies of one, which therefore span several windows."""
    table = generate_flows(200_000)
    return pa.concat_tables([table, table.take(np.full(100_000, table["sign"].to_pylist().index(1)))])


def ingest_mixed_segments(cluster, flows):
    cluster.ingest_table("mixed", flows[:40_000], FLOW_SCHEMA, "--sort-key", "none")
    for key, rows in ((["dst_addr"], flows[40_000:80_000]), (FLOW_KEY, flows[80_000:])):
        cluster.run_json("dataset", "set-sort-key", "mixed", ",".join(key))
        cluster.ingest_table("mixed", rows, FLOW_SCHEMA)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, flows):
    cluster = start_module_cluster(6, "64MiB", thread_count=2)
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    ingest_mixed_segments(cluster, flows)
    cluster.set_failpoint("sort.force_windows", "enable")
    return cluster


@pytest.mark.parametrize("dataset", ["flows", "mixed"])
@pytest.mark.parametrize(
    "jobs",
    [
        [build_sort("plain", FLOW_KEY), build_sort("tcp", FLOW_KEY, where="protocol = 6")],
        [build_sort("net", FLOW_KEY, net=True)],
        [build_sort("columns", ["src_addr", "dst_addr"], columns=["bytes", "dst_addr", "src_addr"])],
        [
            build_sort("shared", FLOW_KEY),
            build_sort("source-time", ["src_addr", "start_time"], net=True),
        ],
    ],
    ids=lambda jobs: jobs[0]["name"],
)
def test_windows_give_the_oracles_rows_in_two_rounds(cluster, dataset, jobs):
    for report in cluster.run_checked_batch([job | {"dataset": dataset} for job in jobs])["jobs"]:
        assert report["window_count"] > 2
        assert [details["name"] for details in report["round_details"]] == ["sample", "route"]


@pytest.mark.parametrize("dataset", ["flows", "mixed"])
@pytest.mark.parametrize(
    "fields",
    [
        {"partition_by": ["start_time/1d"]},
        {"partition_by": ["start_time/1h"]},
        {"partition_by": ["start_time/6h"], "net": True, "where": "packets > 2 or bytes < 900"},
    ],
)
def test_time_partitions_have_the_rows_of_the_plain_sort(cluster, dataset, fields):
    job = build_sort("sort", FLOW_KEY, dataset, **fields)
    plain_directory, output_directory = cluster.create_path(), cluster.create_path()
    plain_job = {name: value for name, value in job.items() if name != "partition_by"}
    cluster.run_checked_batch([plain_job], output_directory=plain_directory)
    assert cluster.run_batch([job], output_directory)["jobs"][0]["window_count"] > 2
    rows = read_sorted_output(plain_directory / "sort")
    bin_hours = {"1d": 24, "1h": 1, "6h": 6}[fields["partition_by"][0][-2:]]
    bins = rows["start_time"].cast(pa.int64()).to_numpy() // (bin_hours * 3_600_000)
    parts = [pq.ParquetFile(path).read() for path in sorted((output_directory / "sort").glob("*/*.parquet"))]
    assert pa.concat_tables(parts).equals(rows.take(np.argsort(bins, kind="stable")))


@pytest.mark.parametrize(
    "fields",
    [{}, {"where": "packets != 7"}, {"incremental": True, "partition_by": ["start_time/1d"]}],
    ids=["plain", "filtered", "incremental"],
)
def test_block_that_no_window_reads_fails_the_sort(start_cluster, flows, fields):
    cluster = start_cluster(2, "64MiB")
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    for name in ("sort.force_windows", "bug.skip_window_block"):
        cluster.set_failpoint(name, "enable")
    process = cluster.start_batch([build_sort("sort", FLOW_KEY, **fields)], cluster.create_path())
    assert "the key windows read" in str(cluster.finish_batch(process, expected_status=1)["jobs"][0])


@pytest.mark.parametrize("has_large_windows", [False, True])
@pytest.mark.parametrize("fault", ["kill", "pause", "leader"])
def test_fault_within_a_window_changes_no_row(start_cluster, flows, fault, has_large_windows):
    cluster = start_cluster(4, "64MiB", coordinator_count=3 if fault == "leader" else 1)
    ingest_mixed_segments(cluster, flows)
    jobs = [
        build_sort("plain", FLOW_KEY, "mixed", rounds=6),
        build_sort("net", ["src_addr", "start_time"], "mixed", net=True, rounds=6),
    ]
    expected_directory, output_directory = cluster.create_path(), cluster.create_path()
    expected_report = cluster.run_checked_batch(jobs, output_directory=expected_directory)
    cluster.set_failpoint("sort.force_windows", "enable")
    if has_large_windows:
        cluster.set_failpoint("sort.force_large_windows", "enable")
    path = cluster.set_failpoint("sort.before_later_window", "once crash" if fault == "kill" else "once pause")
    process = cluster.start_batch(jobs, output_directory)
    cluster.wait_for_failpoint(path)
    if fault == "leader":
        cluster.kill_process(cluster.wait_for_leader())
    report = cluster.finish_batch(process)
    assert all(job["window_count"] > 2 for job in report["jobs"])
    assert get_comparable_results(report) == get_comparable_results(expected_report)
    for name in ("plain", "net"):
        assert read_sorted_output(output_directory / name).equals(read_sorted_output(expected_directory / name))
