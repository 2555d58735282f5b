"""Rolling upgrades between this build and next/bin/, which has later protocol, kernel and feature versions."""

import json
import random
import subprocess
import time
from functools import cache, partial

import pytest
import tercet
from faults.checker import check_history
from faults.harness import run_clients, wait_for_progress
from faults.history import History
from faults.schedule import Schedule
from faults.workload import Workload
from support.cluster import TERCET_PROGRAM, read_process_state, wait_until
from support.data import generate_flows

from bench.cluster import LocalCluster
from bench.oracle import FLOW_SCHEMA

OLD, NEW = TERCET_PROGRAM, TERCET_PROGRAM.parents[1] / "next/bin/tercet"
JOBS = [
    {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["dst_addr"], "rank_column": True},
    {"name": "median", "kind": "percentiles", "dataset": "flows", "column": "bytes", "percentiles": [50]},
]


@cache
def get_version(program):
    return subprocess.check_output([program, "--version"], text=True).strip()


def run_program(cluster, program, *arguments, expected_status=0):
    """Run one command with `program`, while other threads may use `cluster.program`."""
    client = LocalCluster(program, cluster.directory, cluster.timeout_seconds)
    client.environment = cluster.environment
    return client.run_json(*arguments, expected_status=expected_status)


def restart_processes(cluster, process_ids, program):
    for verb in ["stop", "start"]:
        for process_id in process_ids:
            run_program(cluster, program, "cluster", verb, process_id)
    wait_until(
        lambda: all(
            (process["state"], process["version"]) == ("up", get_version(program))
            for process in cluster.list_processes()
            if process["id"] in process_ids
        ),
        f"{process_ids} are up with {program}",
    )


def list_machines(cluster):
    machines = {}
    for process in cluster.list_processes():
        machines.setdefault(process["machine"], []).append(process["id"])
    return list(machines.values())


def get_leader_status(cluster):
    return wait_until(lambda: "leader_id" in (status := cluster.get_status()) and status, "a coordinator leads")


def check_finalize_is_refused(cluster, *expected_texts):
    error = run_program(cluster, NEW, "cluster", "finalize", expected_status=1)["error"]
    assert error["code"] == "conflict"
    assert all(text in error["message"] for text in expected_texts), error


def read_log(cluster, process_id):
    return (cluster.cluster_directory / f"logs/{process_id}.log").read_text()


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("flows", generate_flows(20_000, 1), FLOW_SCHEMA)
    return cluster


def test_roll_forward_back_and_forward_under_ingest_and_jobs(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=4, coordinator_count=3)
    history = History(tmp_path / "history.jsonl")
    workload = Workload(cluster, history, Schedule(seed=0))
    workload.ingest_initial_batches()
    old_feature_version = get_leader_status(cluster)["feature_version"]
    machines = list_machines(cluster)

    def restart_machines(selected_machines, program):
        for process_ids in selected_machines:
            restart_processes(cluster, process_ids, program)

    with run_clients([partial(workload.run_ingest_client, 0), partial(workload.run_batch_client, 0)]):
        restart_machines(machines, NEW)
        wait_for_progress(history, cluster.timeout_seconds)
        restart_machines(machines[::-1], OLD)
        wait_for_progress(history, cluster.timeout_seconds)
        cluster.program = NEW
        restart_machines(machines[::2], NEW)
        check_finalize_is_refused(cluster)
        leader_id = cluster.wait_for_leader()
        cluster.kill_process(leader_id)
        cluster.wait_for_leader()
        restart_processes(cluster, [leader_id], NEW if any(leader_id in ids for ids in machines[::2]) else OLD)
        restart_machines(machines[1::2], NEW)
        wait_for_progress(history, cluster.timeout_seconds)  # No client of the old version remains.
        assert get_leader_status(cluster)["feature_version"] == old_feature_version
        wait_until(lambda: "error" not in cluster.run_json("cluster", "finalize", expected_status=None), "finalize")
        wait_for_progress(history, cluster.timeout_seconds)
    assert get_leader_status(cluster)["feature_version"] == old_feature_version + 1
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    assert workload.run_batch(random.Random(0)).status == 0
    cluster.stop_cluster()

    # A status of None means that the workload killed its client.
    assert [ingest for ingest in history.list_operations("ingest") if ingest.status not in (0, None)] == []
    assert check_history(history, start_cluster(worker_count=2, memory="256MiB")) == []


def test_finalize_needs_every_process_and_then_excludes_the_old_version(small_cluster):
    cluster = small_cluster
    assert cluster.run_json("cluster", "finalize")["is_changed"] is False
    old_ids = ["worker-2", "metadata-0"]
    restart_processes(cluster, [process_id for process_id in cluster.known_processes if process_id not in old_ids], NEW)
    wait_until(lambda: "An upgrade is in progress" in cluster.run_command("cluster", "status").stdout, "a note")
    check_finalize_is_refused(cluster, *(f"{process_id} has version={get_version(OLD)}" for process_id in old_ids))
    restart_processes(cluster, ["metadata-0"], NEW)
    cluster.kill_process("worker-2")
    check_finalize_is_refused(cluster, f"worker-2 has version={get_version(OLD)};")
    restart_processes(cluster, ["worker-2"], NEW)
    assert not get_leader_status(cluster)["is_finalized"]

    cluster.program = NEW
    assert tercet.Client(cluster.cluster_directory, NEW).finalize_upgrade()["version"] == get_version(NEW)
    assert get_leader_status(cluster)["is_finalized"]
    assert "action=cluster.finalize" in read_log(cluster, "coordinator-0").replace('"', "")

    cluster.kill_process("worker-2")
    cluster.replace_data_directory("worker-2")
    old_start = subprocess.Popen([OLD, "--cluster", cluster.cluster_directory, "cluster", "start", "worker-2"])
    cluster.commands.append(old_start)
    wait_until(lambda: "the cluster was finalized" in read_log(cluster, "worker-2"), "the old worker is refused")
    old_start.kill()
    path = cluster.write_table(generate_flows(10, 2))
    assert (
        "feature_version" in run_program(cluster, OLD, "ingest", "flows", path, expected_status=2)["error"]["message"]
    )
    cluster.kill_process("coordinator-0")
    run_program(cluster, OLD, "cluster", "start", "coordinator-0", expected_status=None)
    wait_until(lambda: "but this program reads" in read_log(cluster, "coordinator-0"), "the old coordinator exits")
    restart_processes(cluster, ["coordinator-0", "worker-2"], NEW)
    cluster.ingest_table("flows", generate_flows(10, 2), FLOW_SCHEMA)
    cluster.run_checked_batch(JOBS)


def test_a_batch_waits_past_its_stall_timeout_for_workers_of_its_version(small_cluster, tmp_path):
    cluster, stall_timeout_seconds = small_cluster, 20  # All restarts must fit into 11 times this.
    restart_processes(cluster, ["coordinator-0"], NEW)
    cluster.wait_until_healthy()
    manifest_path = cluster.write_json({"jobs": JOBS[1:], "stall_timeout_seconds": stall_timeout_seconds})
    batch_id = cluster.run_json("run", manifest_path, "--no-wait")["batch_id"]

    def is_waiting():
        (job,) = cluster.run_json("batch", "show", batch_id)["jobs"]
        assert job["state"] == "running"
        return "an upgrade is in progress" in json.dumps(job)

    wait_until(is_waiting, "the job waits for the upgrade")
    time.sleep(stall_timeout_seconds + 1)
    wait_until(is_waiting, "the job still waits")
    for worker_id in cluster.list_process_ids("worker"):
        restart_processes(cluster, [worker_id], NEW)
    cluster.oracle.check_batch(JOBS[1:], cluster.run_json("batch", "wait", batch_id), tmp_path)


def test_a_job_aborts_if_the_upgrade_stops(small_cluster):
    cluster = small_cluster
    restart_processes(cluster, ["coordinator-0"], NEW)
    cluster.wait_until_healthy()
    manifest_path = cluster.write_json({"jobs": JOBS[1:], "stall_timeout_seconds": 1})
    batch = cluster.run_json("run", manifest_path, expected_status=None)
    (report,) = batch["jobs"]
    assert report["state"] == "aborted" and "an upgrade is in progress" in report["error"], report
    assert batch["elapsed_seconds"] < 60  # By the leader's clock. It waits for at most 11 stall timeouts.


@pytest.mark.parametrize(
    ("failpoint", "is_streaming", "is_restarted"),
    [
        ("job.before_commit_export", True, True),
        ("job.after_commit_export", True, False),
        ("job.before_store_outcome", False, True),
    ],
)
def test_a_sort_survives_a_leader_of_another_version(small_cluster, tmp_path, failpoint, is_streaming, is_restarted):
    cluster, jobs, directory = small_cluster, JOBS[:1], tmp_path / "output"
    leader_pid = cluster.get_pid("coordinator-0")
    cluster.set_failpoint(failpoint, "once crash")
    command = cluster.start_batch(jobs, directory if is_streaming else None)
    wait_until(lambda: read_process_state(leader_pid) is None, "the leader crashes")
    for process_id in ["coordinator-0", *cluster.list_process_ids("worker")]:
        restart_processes(cluster, [process_id], NEW)
    report = cluster.finish_batch(command)
    if not is_streaming:
        cluster.run_command("export", report["jobs"][0]["job_id"], "--output", directory / "sorted")
    cluster.oracle.check_batch(jobs, report, directory)
    assert ("plans_revised" in read_log(cluster, "coordinator-0")) == is_restarted


def test_recovery_of_a_lost_catalog_does_not_finalize(small_cluster):
    cluster = small_cluster
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0")
    run_program(cluster, NEW, "cluster", "recover")
    cluster.ingest_table("flows", generate_flows(10, 2), FLOW_SCHEMA)
    assert not get_leader_status(cluster)["is_finalized"]
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    cluster.run_checked_batch(JOBS)


def test_a_new_cluster_is_finalized_without_a_command(tmp_path):
    cluster = LocalCluster(NEW, tmp_path)
    try:
        cluster.start_cluster(2, "64MiB", 1)
        wait_until(lambda: cluster.get_status().get("is_finalized"), "the cluster is finalized")
    finally:
        cluster.stop_cluster()
