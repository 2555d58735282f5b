"""A batch that the leader has admitted does not end it or its successors."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.data import build_table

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each successor resumes the batch and runs out of memory")
def test_a_batch_that_exhausts_a_leaders_memory_does_not_end_its_successor(start_cluster):
    cluster = start_cluster(2, coordinator_count=3)
    ingest_keys(cluster, list(range(1000)))
    cluster.set_failpoint("job.before_store_outcome", "bad_alloc")
    arguments = ["run", cluster.write_json({"jobs": [COUNT_JOB]})]
    run_and_check_exits(cluster, arguments, expected_status=4, expected_exit_count=1)
