"""Concurrent requests do not exhaust a capped leader, and a request's memory failure aborts no batch."""

import contextlib
import http.client
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.http_api import send_request
from support.storage import assert_dataset_equals, finish_ingest, generate_rows, ingest_rows, read_parts, start_ingest
from test_small_leader import restart_with_cap, submit_empty_batches

ROWS = generate_rows(1000, 1)


def submit_waiting_sort(cluster):
    """Submit a sort that runs until `batch wait` exports it."""
    finish_ingest(cluster, start_ingest(cluster, "rows", ROWS))
    jobs = [{"name": "sorted", "kind": "sort", "dataset": "rows", "key": ["value"]}]
    status, text = send_request(cluster, "put", "/v1/batches/small", {"manifest": {"jobs": jobs}, "is_streaming": True})
    assert status == 200, text


def assert_sort_succeeds(cluster):
    output_directory = cluster.create_path()
    cluster.run_command("batch", "wait", "small", "--output", output_directory)
    values = [value for part in read_parts(output_directory / "sorted") for value in part["value"].to_pylist()]
    assert values == sorted(ROWS["value"].to_pylist())


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_concurrent_large_requests_fit_the_cap(start_cluster):
    cluster = start_cluster(2, options=["--coordinator-memory", "64MiB"])
    job = {"kind": "ranks", "dataset": "rows", "column": "value", "values": [1, 5]}
    jobs = [job | {"name": f"job-{index}", "where": f"value > {index}"} for index in range(10_000)]
    body = {"manifest": {"jobs": jobs}}
    with ThreadPoolExecutor(12) as executor:
        responses = [executor.submit(send_request, cluster, "post", "/v1/plan", body) for _ in range(12)]
    for response in responses:
        status, text = response.result()
        assert status == 507 and "no room for this batch" in json.loads(text)["error"]["message"], text


def test_a_memory_failure_of_an_ingest_aborts_no_batch(start_cluster):
    cluster = start_cluster(2)
    submit_waiting_sort(cluster)
    failpoint_path = cluster.set_failpoint("catalog.after_write", "once bad_alloc")
    finish_ingest(cluster, start_ingest(cluster, "other", ROWS))
    assert not failpoint_path.exists()
    assert_sort_succeeds(cluster)
    assert "batch_resumed batch=small" in (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_a_batch_runs_after_concurrent_plans_have_fragmented_the_heap(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    names = [f"rows{index}" for index in range(8)]
    for name in names:
        ingest_rows(cluster, name, ROWS)
    job = {"kind": "ranks", "dataset": names[0], "column": "value", "values": list(range(150))}

    def repeat_plan(job_count):
        jobs = [job | {"name": f"job-{index}", "where": f"value > {index}"} for index in range(job_count)]
        for _ in range(6):
            with contextlib.suppress(OSError, http.client.HTTPException):  # The leader may restart.
                send_request(cluster, "post", "/v1/plan", {"manifest": {"jobs": jobs}})

    job_counts = [200, 200, 300, 300, 400, 400, 400, 1500, 2000, 2500, 3000, 3500]
    with ThreadPoolExecutor(len(job_counts)) as executor:
        list(executor.map(repeat_plan, job_counts))
    report = cluster.run_batch([{"name": name, "kind": "sort", "dataset": name, "key": ["value"]} for name in names])
    assert [job["result"]["record_count"] for job in report["jobs"]] == [len(ROWS)] * len(names)


def test_a_leader_restarts_after_two_memory_failures_in_a_row(start_cluster):
    cluster = start_cluster(2)
    ingest_rows(cluster, "rows", ROWS)
    pid, log_path = cluster.get_pid("coordinator-0"), cluster.cluster_directory / "logs/coordinator-0.log"
    cluster.set_failpoint("leader.before_maintenance", "bad_alloc")
    wait_until(
        lambda: read_process_state(pid) is None or log_path.read_text().count("event=started") > 5,
        "the leader exits, or restarts five times",
    )
    cluster.clear_failpoints()
    assert read_process_state(pid) is not None
    assert_dataset_equals(cluster, "rows", [ROWS])


def test_an_operation_whose_thread_cannot_start_does_not_block_its_dataset(start_cluster):
    cluster = start_cluster(2)
    ingest_rows(cluster, "rows", ROWS)
    ingest_rows(cluster, "rows", generate_rows(10, 2), "--batch-id", "undone")
    failpoint_path = cluster.set_failpoint("operation.before_start", "once bad_alloc")
    cluster.run_command("dataset", "compact", "rows", expected_status=None)
    assert not failpoint_path.exists()
    cluster.run_command("dataset", "undo", "rows", "undone")
    assert_dataset_equals(cluster, "rows", [ROWS])


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_freed_heap_does_not_refuse_a_batch_beside_a_running_one(start_cluster):
    cluster = start_cluster(2, options=["--coordinator-memory", "256MiB"])
    submit_empty_batches(cluster, [f"nightly-{index}" for index in range(12_000)])
    restart_with_cap(cluster, "32MiB")
    submit_waiting_sort(cluster)
    for _ in range(3):
        cluster.run_command("batch", "list", "--limit", 12_000, expected_status=None)  # Grows the heap to the cap.
        (report,) = cluster.run_batch([{"name": "count", "kind": "totals", "dataset": "rows"}])["jobs"]
        assert report["result"]["rows"] == [{"count": len(ROWS)}]
