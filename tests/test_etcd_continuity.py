"""A leader waits for every recorder only if etcd can have been rolled back."""

import json
import time

import pytest
from support.cluster import wait_until
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import assert_dataset_equals, generate_rows, ingest_rows, wait_for_copies
from test_catalog_recovery import (
    CONTROL_PLANE,
    back_up_processes,
    roll_back_processes,
    start_processes,
)

LONG_OUTAGE_SECONDS = 19


def assert_leader_serves(cluster):
    command = cluster.start_command("dataset", "list")
    command.wait(timeout=90)
    cluster.finish_command(command)


def test_a_member_that_rejoined_without_a_leader_proves_continuity(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.wait_until_healthy()
    time.sleep(2)  # The leader records the running members twice a second.
    for process_id in [*cluster.list_process_ids("coordinator"), "metadata-2"]:
        cluster.kill_process(process_id)
    cluster.start_process("metadata-2")
    wait_until(lambda: cluster.get_process("metadata-2")["state"] == "up", "metadata-2 has rejoined")
    cluster.kill_process("metadata-0")
    cluster.pause_process("worker-0")
    cluster.start_process("coordinator-1")
    ingest_rows(cluster, "t", tables[1])
    assert_dataset_equals(cluster, "t", tables)


@pytest.mark.parametrize("is_disk_replaced", [False, True])
def test_one_surviving_member_does_not_prove_continuity(start_cluster, is_disk_replaced):
    cluster = start_cluster(coordinator_count=3)
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.wait_until_healthy()
    time.sleep(2)  # The leader records the running members twice a second.
    for process_id in [*cluster.list_process_ids("coordinator"), "worker-0", "metadata-2"]:
        cluster.run_command("cluster", "stop", process_id)
    supervisor_pid = cluster.get_process("metadata-0")["supervisor_pid"]
    for _ in range(2):  # The second probe starts after the exit.
        cluster.wait_for_failpoint(cluster.set_failpoint(f"metadata.after_probe@{supervisor_pid}", "once enable"))
    cluster.run_command("cluster", "stop", "metadata-1")
    if is_disk_replaced:
        cluster.replace_data_directory("metadata-1")
    start_processes(cluster, ["metadata-1", "metadata-2", "coordinator-1"])
    wait_until(lambda: cluster.get_status()["refusal"], "the leader waits for worker-0")
    cluster.start_process("worker-0")
    wait_until(lambda: not cluster.get_status()["refusal"], "worker-0 confirms the history")
    assert_leader_serves(cluster)
    ingest_rows(cluster, "t", tables[1])
    assert_dataset_equals(cluster, "t", tables)


@pytest.mark.parametrize("is_disk_empty", [True, False])
def test_a_recorder_that_was_down_for_long_still_witnesses_a_rollback(start_cluster, is_disk_empty):
    cluster = start_cluster(worker_count=3)
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.wait_until_healthy()
    cluster.kill_process("worker-2")
    time.sleep(LONG_OUTAGE_SECONDS)
    # The backup of worker-1 stands for a worker that is down from now on.
    backups = back_up_processes(cluster, [*CONTROL_PLANE, "worker-0", "worker-1"])
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1], "--batch-id", "after-backup")
    # The acknowledgement needs only two copies, and both can be on the workers that are rolled back.
    wait_for_copies(cluster, 3)
    path = cluster.get_data_directory("worker-2") / "commit_records"
    wait_until(lambda: b"after-backup" in path.read_bytes(), "worker-2 has the commit record")
    roll_back_processes(cluster, backups)
    if is_disk_empty:
        cluster.replace_data_directory("worker-0")
    start_processes(cluster, [*CONTROL_PLANE, "worker-0", "worker-1"])
    wait_until(lambda: cluster.get_status()["refusal"], "the leader waits for worker-2", 60)
    cluster.start_process("worker-2")
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "t", tables)


@mark_open_bug("only every recorder can rule out a rollback of etcd")
def test_a_restart_of_etcd_needs_no_recorder_that_failed_long_before(start_cluster):
    cluster = start_cluster(worker_count=3)
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.kill_process("worker-0")
    time.sleep(LONG_OUTAGE_SECONDS)
    ingest_rows(cluster, "t", tables[1])
    cluster.stop_cluster()
    for process_id in ("metadata-0", "coordinator-0", "worker-1", "worker-2"):
        cluster.start_process(process_id)
    command = cluster.start_command("dataset", "list")
    command.communicate(timeout=120)
    with raise_as_bug():
        assert command.returncode == 0
    assert_dataset_equals(cluster, "t", tables)


def test_cluster_up_waits_for_the_recorder_that_it_starts(start_cluster):
    cluster = start_cluster(worker_count=3)
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    cluster.stop_cluster()
    for process_id in ("metadata-0", "coordinator-0", "worker-1", "worker-2"):
        cluster.start_process(process_id)
    wait_until(lambda: cluster.get_status()["refusal"], "the leader reports the missing recorder")
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", [table])


def restart_with_worker_list(cluster, transform_workers):
    """Restart the control plane with an edited configuration, which `cluster start` does not rewrite."""
    for process_id in ("coordinator-0", "metadata-0"):
        cluster.run_command("cluster", "stop", process_id)
    path = cluster.cluster_directory / "config/coordinator-0.json"
    config = json.loads(path.read_text())
    config["workers"] = transform_workers(config["workers"])
    path.write_text(json.dumps(config))
    for process_id in ("metadata-0", "coordinator-0"):
        cluster.start_process(process_id)
    assert json.loads(path.read_text()) == config


@pytest.mark.parametrize("is_etcd_lost", [False, True])
def test_workers_confirm_the_history_under_a_configuration_of_version_0_1_0(start_cluster, is_etcd_lost):
    cluster = start_cluster(worker_count=3)
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    if is_etcd_lost:
        cluster.run_command("cluster", "stop", "metadata-0")
        cluster.replace_data_directory("metadata-0")
    restart_with_worker_list(
        cluster, lambda workers: [{field: worker[field] for field in ("machine", "address")} for worker in workers]
    )
    if is_etcd_lost:
        assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_leader_serves(cluster)
    assert_dataset_equals(cluster, "t", [table])


def test_cluster_wait_fails_while_the_history_is_unconfirmed(start_cluster):
    cluster = start_cluster(worker_count=2)
    restart_with_worker_list(cluster, lambda workers: [*workers, workers[0] | {"id": "worker-2"}])
    wait_until(lambda: all(process["state"] == "up" for process in cluster.list_processes()), "every process is up")
    cluster.run_command("cluster", "wait", "--timeout", 1, expected_status=1)


@pytest.mark.parametrize("are_records_deleted", [False, True])
def test_a_position_in_a_lost_log_blocks_no_start_after_a_recovery(start_cluster, are_records_deleted):
    cluster = start_cluster(worker_count=6, coordinator_count=1)
    worker_ids = cluster.list_process_ids("worker")
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.run_command("cluster", "stop", "metadata-0")
    backup_directory = cluster.copy_data_directory("metadata-0")
    for _ in range(4):  # Each start raises the raft term of the log that will be lost.
        cluster.run_command("cluster", "stop", "metadata-0")
        cluster.start_process("metadata-0")
    cluster.kill_process("worker-0")
    records_path = cluster.get_data_directory("worker-5") / "commit_records"
    wait_until(records_path.exists, "worker-5 replaces worker-0 as a recorder")
    ingest_rows(cluster, "t", tables[1])
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0", backup_directory)
    cluster.start_process("metadata-0")
    wait_until(lambda: cluster.get_process("metadata-0")["state"] == "up", "the old log starts before the workers")
    start_processes(cluster, ["coordinator-0", *worker_ids[:5]])
    wait_until(lambda: cluster.get_status()["refusal"], "the leader refuses service")
    report = cluster.run_json("cluster", "recover", "--force")
    assert report["was_rebuilt"] and not report["is_metadata_replaced"]
    tables.append(generate_rows(100, 2))
    ingest_rows(cluster, "t", tables[2])
    if are_records_deleted:
        cluster.start_process("worker-5")
        wait_until(lambda: not records_path.exists(), "worker-5 deletes its commit records")
    cluster.run_command("cluster", "stop", "metadata-0")
    cluster.kill_process("coordinator-0")
    cluster.start_process("worker-5")
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", tables)
