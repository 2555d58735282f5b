"""The round budget across restarts, and under a fixed interleaving of the leader's threads."""

import concurrent.futures
import shutil
import time

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.data import build_table, generate_flows, generate_links
from support.disks import limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.http_api import send_request

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA


def test_retries_charged_during_a_ledger_write_abort_the_job(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.ingest_table("links", generate_links(), EDGE_SCHEMA)
    # Two threads net the links in one task, so one failed attempt repeats the whole first round.
    job = {"name": "graph", "kind": "components", "dataset": "links", "plan": "forests", "rounds": 2}
    # Storing this job's outcome blocks the thread that charges retries.
    refused_job = {"name": "other", "kind": "sort", "dataset": "links", "key": ["src"], "rounds": 1}
    supervisor = FailpointGate(cluster, "job.before_store_outcome")
    first_round = FailpointGate(cluster, "round.after_open")
    cluster.set_failpoint("task.round.before_report", "once error")
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": [job, refused_job]}), "--json", "--run-id", "race"
    )
    supervisor.wait_for_thread()
    first_round.wait_for_thread()

    second_round = FailpointGate(cluster, "round.after_open")
    first_round.release_thread()
    second_round.wait_for_thread()

    def get_used_round_count():
        return cluster.run_json("job", "show", "race.0", expected_status=None)["rounds"]["used"]

    assert get_used_round_count() == 1, "the second round passed its first budget check without the charge"
    supervisor.release_thread()
    wait_until(lambda: get_used_round_count() == 2, "the repeated shuffle is charged")
    second_round.release_thread()

    report = cluster.finish_batch(process, expected_status=None)["jobs"][0]
    assert (report["state"], report["rounds"]["used"]) == ("aborted", 2)
    assert "past the budget of rounds=2" in report["error"]


def test_restarts_do_not_reset_the_retry_charge(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.ingest_table("flows", generate_flows(100_000), FLOW_SCHEMA)
    job = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"], "rank_column": True, "rounds": 2}
    # Without an exporter, the job waits after its shuffle.
    send_request(cluster, "put", "/v1/batches/restarted", {"manifest": {"jobs": [job]}, "is_streaming": True})

    def get_report_after_shuffle():
        report = cluster.run_json("job", "show", "restarted.0")
        shuffles = [entry for entry in report["round_details"] if entry["is_full_shuffle"]]
        has_shuffled = shuffles and shuffles[0]["finished_task_count"] == shuffles[0]["task_count"]
        return report if has_shuffled or report["state"] != "running" else None

    for restart_count in range(2):
        report = wait_until(get_report_after_shuffle, "the shuffle ends")
        assert report["retry_bytes"] >= 0.9 * restart_count * report["round_details"][-1]["bytes_sent"]
        time.sleep(1)  # Ten checkpoint intervals.
        cluster.run_command("cluster", "down")
        for directory in list(cluster.cluster_directory.rglob("scratch")):
            shutil.rmtree(directory)
        cluster.run_command("cluster", "up")

    wait_until(lambda: cluster.run_json("job", "show", "restarted.0")["state"] == "aborted", "the job aborts", 30)
    assert "repeated its full shuffle" in cluster.run_json("job", "show", "restarted.0")["error"]


@pytest.mark.parametrize("is_streaming", [False, True])
def test_a_failover_just_before_the_outcome_is_stored_costs_no_round(start_cluster, is_streaming):
    cluster = start_cluster()
    cluster.ingest_table("flows", generate_flows(100_000), FLOW_SCHEMA)
    job = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"], "rounds": 2}
    cluster.set_failpoint("round.after_barrier", "sleep 300")  # The ledger gets a checkpoint of the whole shuffle.
    failpoint_path = cluster.set_failpoint("job.before_store_outcome", "once sleep 60000")
    process = cluster.start_batch([job], cluster.create_path() if is_streaming else None)
    cluster.wait_for_failpoint(failpoint_path)
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    (report,) = cluster.finish_batch(process)["jobs"]
    assert (report["rounds"]["used"], report["result"]["record_count"]) == (2, 100_000)


def test_jobs_succeed_after_a_failover_that_discards_their_cancellation(start_cluster):
    cluster = start_cluster(memory="128MiB")
    schema = {f"c{index}": "u64" for index in range(17)}  # One sample round serves 16 sorts.
    cluster.ingest_table("rows", build_table(schema, dict.fromkeys(schema, list(range(5_000)))), schema)
    jobs = [{"name": name, "kind": "sort", "dataset": "rows", "key": [name], "columns": [name]} for name in schema]
    round_gate = FailpointGate(cluster, "round.before_open")
    outcome_gate = FailpointGate(cluster, "job.before_store_outcome")
    send_request(cluster, "put", "/v1/batches/night", {"manifest": {"jobs": jobs}})
    round_gate.wait_for_thread()

    def cancel_job(index):
        return send_request(cluster, "post", f"/v1/jobs/night.{index}/cancel", {})[0]

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert set(pool.map(cancel_job, range(16))) == {503}
    outcome_gate.wait_for_thread()
    barrier_path = cluster.set_failpoint("round.after_barrier", "once sleep 0")
    round_gate.release_thread()
    cluster.wait_for_failpoint(barrier_path)
    assert cancel_job(0) == 503  # During this timeout, the plan must not store the round without its reports.
    cluster.kill_process("coordinator-0")
    outcome_gate.release_thread()
    cluster.start_process("coordinator-0")
    reports = cluster.run_json("batch", "wait", "night", expected_status=None)["jobs"]
    assert [report["error"] for report in reports if report["state"] != "succeeded"] == []
    assert [report["result"]["record_count"] for report in reports] == [5_000] * len(jobs)


def start_with_probed_sort_input(start_cluster):
    """Return a cluster on which the sort of dataset `t` by `key` needs a size probe."""
    cluster = start_cluster(memory="128MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "96m")
    random, row_count = np.random.default_rng(1), 500_000
    columns = {f"run_{index}": np.repeat(random.integers(0, 2**63, 10), row_count // 10) for index in range(12)}
    columns["key"] = np.repeat(random.integers(0, 2**24, row_count // 64 + 1), 64)[:row_count]
    cluster.ingest_files("t", [cluster.write_table(pa.table(columns))])
    cluster.wait_until_healthy()
    limit_free_space(cluster, 12_000_000)
    return cluster


def test_a_sort_with_a_probe_uses_at_most_its_planned_rounds(start_cluster):
    cluster = start_with_probed_sort_input(start_cluster)
    jobs = [{"name": "sorted", "kind": "sort", "dataset": "t", "key": ["key"]}]
    (plan,) = cluster.run_json("plan", cluster.write_json({"jobs": jobs}))["jobs"]
    assert plan["rounds"]["planned"] == 3
    (report,) = cluster.run_batch(jobs)["jobs"]
    assert [entry["name"] for entry in report["round_details"]] == ["sample", "probe", "route"]
    assert report["rounds"]["planned"] == 3
