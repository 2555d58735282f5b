"""A running job whose plan fails under a lower --memory is planned again."""

import shutil
import signal

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.data import generate_flows
from support.failpoint_gate import FailpointGate

from bench.oracle import FLOW_SCHEMA

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build enforces no cap")
def test_resumed_job_spills_under_a_lower_memory_cap(start_cluster):
    cluster = start_cluster(worker_count=2, memory="1GiB")
    flows = generate_flows(2_000_000)
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    cluster.wait_until_healthy()
    job = {"name": "totals", "kind": "totals", "dataset": "flows", "group_by": ["src_addr"], "distinct": ["dst_addr"]}
    cluster.set_failpoint("task.scan.before_start", "sleep 3600000")
    manifest_path = cluster.write_json({"stall_timeout_seconds": 10, "jobs": [job]})
    cluster.run_command("run", manifest_path, "--run-id", "resumed", "--no-wait")
    cluster.stop_cluster()
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up", "--memory", "32MiB", "--threads", 1)
    report = cluster.run_json("batch", "wait", "resumed", expected_status=None)
    assert report["jobs"][0]["state"] == "succeeded", report["jobs"][0]["error"]
    output_directory = cluster.create_path()
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory)
    actual = pq.read_table(sorted(output_directory.glob("part-*")))
    pairs = flows.group_by(["src_addr", "dst_addr"]).aggregate([("sign", "sum")]).filter(pc.field("sign_sum") != 0)
    expected = pairs.group_by("src_addr").aggregate([("sign_sum", "sum"), ("dst_addr", "count")])
    assert sorted(actual["count"].to_pylist()) == sorted(expected["sign_sum_sum"].to_pylist())
    assert sorted(actual["distinct_count"].to_pylist()) == sorted(expected["dst_addr_count"].to_pylist())


def revise_staged_sort(cluster, job, output_directory, action):
    """Lose one part of a staged export, and fail its recomputation under a lower cap. Return the client."""
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    cluster.set_failpoint("export.before_publish", "once pause")
    client = cluster.start_command(
        "run", cluster.write_json({"jobs": [job]}), "--run-id", "revised", "--output", output_directory, "--json"
    )
    wait_until(lambda: read_process_state(client.pid) == "T", "the client pauses", cluster.timeout_seconds)
    max(output_directory.rglob("*"), key=lambda path: path.stat().st_size).unlink()
    for worker_id in cluster.list_process_ids("worker"):
        cluster.kill_process(worker_id)
    cluster.run_command("cluster", "up", "--memory", "32MiB", "--threads", 1)
    cluster.set_failpoint("task.scan.before_start", "bad_alloc")
    failpoint_path = cluster.set_failpoint("batch.after_revision", f"once {action}")
    client.send_signal(signal.SIGCONT)
    cluster.wait_for_failpoint(failpoint_path)
    cluster.clear_failpoints()
    return client


@pytest.mark.parametrize("action", ["enable", "crash"], ids=["first_leader", "successor"])
def test_an_export_and_its_repair_follow_the_new_plan(start_cluster, action):
    cluster = start_cluster(worker_count=2, memory="512MiB", coordinator_count=3)
    output_directory = cluster.create_path()
    report = cluster.finish_batch(revise_staged_sort(cluster, SORT, output_directory, action))
    cluster.oracle.check_batch([SORT], report, output_directory)
    (job,) = report["jobs"]
    assert job["rounds"]["used"] == job["rounds"]["planned"] + 1
    assert job["retry_bytes"] > 0

    part_paths = sorted(output_directory.rglob("part-*"))
    assert len(part_paths) == job["result"]["part_count"]
    part_paths[0].unlink()
    cluster.run_command("batch", "repair", "revised", "--output", output_directory)
    assert sorted(output_directory.rglob("part-*")) == part_paths
    cluster.oracle.check_batch([SORT], report, output_directory)


def test_a_new_plan_cannot_exceed_the_round_budget(start_cluster):
    cluster = start_cluster(worker_count=2, memory="512MiB")
    client = revise_staged_sort(cluster, SORT | {"rounds": 2}, cluster.create_path(), "enable")
    (job,) = cluster.finish_batch(client, expected_status=4)["jobs"]
    assert "past the budget of rounds=2" in job["error"]


def test_a_new_plan_replaces_the_committed_output_of_the_old_one(start_cluster):
    cluster = start_cluster(worker_count=2, memory="512MiB")
    cluster.ingest_table("flows", generate_flows(1_000_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    failpoint_path = cluster.set_failpoint("job.before_store_outcome", "once crash")
    cluster.start_command("run", cluster.write_json({"jobs": [SORT]}), "--run-id", "revised", "--no-wait")
    cluster.wait_for_failpoint(failpoint_path)
    cluster.stop_cluster()
    for worker_id in ("worker-0", "worker-1"):  # The old plan could finish with the tasks' outputs.
        shutil.rmtree(cluster.get_data_directory(worker_id) / "scratch")
    failure_path = cluster.set_failpoint("task.scan.before_start", "bad_alloc")
    gate = FailpointGate(cluster, "batch.after_revision")
    cluster.run_command("cluster", "up", "--memory", "32MiB", "--threads", 1)
    gate.wait_for_thread()
    failure_path.unlink()
    gate.release_thread()
    report = cluster.run_json("batch", "wait", "revised")
    assert cluster.run_json("storage", "status")["output_bytes"] == report["jobs"][0]["output_bytes"]
    output_directory = cluster.create_path()
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / SORT["name"])
    cluster.oracle.check_batch([SORT], report, output_directory)
