"""Statistics whose scan threads share one copy of the tables, and whose rounds share one scan."""

from support.cluster import get_comparable_results
from support.data import generate_flows, load_nightly_jobs

from bench.oracle import FLOW_SCHEMA

SEGMENT_COUNT = 8
SEGMENT_RECORD_COUNT = 140_000


def test_more_threads_change_no_result_and_add_no_scan(start_cluster):
    flows = generate_flows(SEGMENT_COUNT * SEGMENT_RECORD_COUNT)
    jobs = [job for job in load_nightly_jobs() if job["kind"] in ("f2", "distinct", "heavy_hitters")]
    results, scans = {}, {}
    for thread_count in (1, 4):
        cluster = start_cluster(2, "128MiB", thread_count)
        for index in range(SEGMENT_COUNT):
            rows = flows.slice(index * SEGMENT_RECORD_COUNT, SEGMENT_RECORD_COUNT)
            cluster.ingest_table("flows", rows, FLOW_SCHEMA)
        results[thread_count] = get_comparable_results(cluster.run_batch(jobs))
        log_lines = next(cluster.cluster_directory.rglob("coordinator-0.log")).read_text().splitlines()
        scans[thread_count] = [line for line in log_lines if "event=scan_started" in line]

    assert results[4] == results[1]
    assert all("thread_count=4" in line for line in scans[4])
    assert len(scans[4]) == len(scans[1]) == 2
