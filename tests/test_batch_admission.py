"""A batch that the leader has admitted does not end it or its successors."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.data import build_table
from support.http_api import send_request

SCHEMA = {"key": "u64"}
COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "keys"}


def ingest_keys(cluster, keys):
    cluster.ingest_table("keys", build_table(SCHEMA, {"key": keys}), SCHEMA)


def run_and_check_exits(cluster, arguments, expected_status=0, expected_exit_count=0):
    """Run a command, and check that only `expected_exit_count` coordinators exit meanwhile."""
    pids = [cluster.get_pid(process_id) for process_id in cluster.list_process_ids("coordinator")]
    client = cluster.start_command(*arguments)

    def count_exits():
        return [read_process_state(pid) for pid in pids].count(None)

    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.finish_command, client, expected_status)
        wait_until(
            lambda: result.done() or count_exits() > expected_exit_count, "the command ends", cluster.timeout_seconds
        )
        client.kill()
    assert count_exits() == expected_exit_count
    return result.result()


def test_a_batch_whose_supervisor_cannot_start_is_refused(start_cluster):
    cluster = start_cluster(2)
    ingest_keys(cluster, list(range(1000)))
    arguments = ["run", cluster.write_json({"jobs": [COUNT_JOB]}), "--run-id", "count"]
    cluster.set_failpoint("batch.before_start_supervisor", "bad_alloc")
    assert "cannot start a thread" in run_and_check_exits(cluster, arguments, expected_status=1).stderr
    assert cluster.run_json("batch", "list")["batches"] == []
    cluster.clear_failpoints()
    assert cluster.run_json(*arguments)["jobs"][0]["result"]["rows"] == [{"count": 1000}]


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
@pytest.mark.parametrize("is_resumed", [False, True], ids=["first_leader", "successor"])
def test_the_reports_of_many_rounds_fit_the_cap(start_cluster, is_resumed):
    cluster = start_cluster(2, coordinator_count=3, options=["--coordinator-memory", "64MiB"])
    counts = [1] * 100_000 + [10_000] * 5
    ingest_keys(cluster, [key for key, count in enumerate(counts) for _ in range(count)])
    job = {"kind": "f2", "dataset": "keys", "key": ["key"], "epsilon": 0.005}
    jobs = [job | {"name": f"job-{index}", "where": f"key >= {index}"} for index in range(1500)]
    if is_resumed:
        cluster.set_failpoint("job.before_store_outcome", "once crash")
    arguments = ["run", cluster.write_json({"seed": 0, "jobs": jobs}), "--json"]
    report = json.loads(run_and_check_exits(cluster, arguments, expected_exit_count=int(is_resumed)).stdout)
    expected = sum(count**2 for count in counts)
    for index, job in enumerate(report["jobs"]):
        assert int(job["result"]["lower_bound"]) <= expected <= int(job["result"]["upper_bound"])
        expected -= counts[index] ** 2


def submit_waiting_batch(cluster, batch_id, job_count, leader_id="coordinator-0"):
    """Submit a batch that runs until it is cancelled, since it has no exporter."""
    jobs = [COUNT_JOB | {"name": f"job-{index}", "group_by": ["key"]} for index in range(job_count)]
    body = {"manifest": {"jobs": jobs}, "is_streaming": True}
    status, text = send_request(cluster, "put", f"/v1/batches/{batch_id}", body, process_id=leader_id)
    assert status == 200, text


def assert_batch_is_running(cluster, batch_id):
    report = cluster.run_json("batch", "show", batch_id, expected_status=None)
    assert {job["state"] for job in report["jobs"]} == {"running"}


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_a_batch_that_exhausts_a_leaders_memory_ends_no_coordinator(start_cluster, coordinator_count):
    cluster = start_cluster(2, coordinator_count=coordinator_count)
    ingest_keys(cluster, list(range(1000)))
    submit_waiting_batch(cluster, "small", 1, cluster.wait_for_leader())
    cluster.set_failpoint("job.before_store_outcome", "bad_alloc")
    jobs = [COUNT_JOB | {"name": f"job-{index}"} for index in range(20)]
    arguments = ["run", cluster.write_json({"jobs": jobs}), "--run-id", "large", "--json"]
    report = json.loads(run_and_check_exits(cluster, arguments, expected_status=4).stdout)
    assert ["--coordinator-memory" in job["error"] for job in report["jobs"]] == [True] * 20
    cluster.clear_failpoints()
    assert_batch_is_running(cluster, "small")
    report = cluster.run_json("batch", "rerun", "large")
    assert [job["result"]["rows"] for job in report["jobs"]] == [[{"count": 1000}]] * 20


def test_a_leader_without_batches_restarts_when_it_runs_out_of_memory(start_cluster):
    cluster = start_cluster(2)
    ingest_keys(cluster, list(range(1000)))
    cluster.ingest_table("dropped", pa.table({"key": [1]}), {"key": "u64"})
    failpoint_path = cluster.set_failpoint("collection.before_delete", "once bad_alloc")
    cluster.run_command("dataset", "drop", "dropped")
    cluster.wait_for_failpoint(failpoint_path)
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["result"]["rows"] == [{"count": 1000}]


def test_repeated_kills_of_the_leader_abort_no_batch(start_cluster):
    cluster = start_cluster(2)
    ingest_keys(cluster, list(range(1000)))
    submit_waiting_batch(cluster, "waiting", 1)
    for _ in range(4):
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
        assert_batch_is_running(cluster, "waiting")


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_the_smallest_leader_names_a_cap_for_the_largest_batch(start_cluster):
    cluster = start_cluster(2, options=["--coordinator-memory", "32MiB"])
    ingest_keys(cluster, list(range(1000)))
    job = {"kind": "ranks", "dataset": "keys", "column": "key", "values": [1, 500]}
    jobs = [job | {"name": f"job-{index}", "where": f"key >= {index}"} for index in range(10_000)]
    result = cluster.run_command("run", cluster.write_json({"jobs": jobs}), expected_status=1)
    cap = re.search(r"--coordinator-memory (\d+)MiB", result.stderr)
    assert cap and int(cap[1]) * 1024 >= 32 * len(jobs), result.stderr


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build needs gigabytes for 2,000 threads")
def test_an_ended_batch_does_not_count_toward_the_limit(start_cluster):
    cluster = start_cluster(2)
    ingest_keys(cluster, list(range(1000)))
    failpoint_path = cluster.set_failpoint("batch.after_end", "once sleep 3600000")
    cluster.run_batch([COUNT_JOB])
    cluster.wait_for_failpoint(failpoint_path)
    cluster.set_failpoint("round.before_open", "sleep 3600000")
    for index in range(1000):
        submit_waiting_batch(cluster, f"batch-{index}", 1)
    result = cluster.run_command("run", cluster.write_json({"jobs": [COUNT_JOB]}), expected_status=1)
    assert "1000 batches are running" in result.stderr
