"""From nine machines on, a change has enough witnesses for a cold start to do without a recorder."""

import filecmp
import shutil
import subprocess

import pytest
from support.cluster import wait_until
from support.storage import assert_dataset_equals, count_copies, ingest_rows, start_ingest
from test_catalog_recovery import (
    CONTROL_PLANE,
    assert_leader_waits,
    back_up_processes,
    kill_processes,
    list_worker_ids,
    start_processes,
    wait_for_refusal,
)
from test_rollback_witnesses import TABLES, start_loaded_cluster


def exchange_directories(cluster, backups):
    for process_id, backup_directory in backups.items():
        directory = cluster.get_data_directory(process_id)
        previous_directory = directory.rename(cluster.create_path())
        backup_directory.rename(directory)
        previous_directory.rename(backup_directory)


def take_snapshots(cluster, process_ids):
    """Restart the cluster on copies. Like a file system's snapshots, the returned directories keep their inodes."""
    snapshots = back_up_processes(cluster, process_ids)
    exchange_directories(cluster, snapshots)
    cluster.run_command("cluster", "up")
    return snapshots


def restore_snapshots(cluster, snapshots):
    cluster.stop_cluster()
    exchange_directories(cluster, snapshots)


def kill_simultaneously(cluster, worker_ids):
    """The paused leader cannot lower witness_count while the workers are killed one by one."""
    cluster.pause_process("coordinator-0")
    kill_processes(cluster, worker_ids)
    cluster.resume_process("coordinator-0")


@pytest.mark.parametrize(("worker_count", "dead_count"), [(9, 1), (21, 2)])
def test_a_cold_start_needs_no_operator_while_recorders_are_dead(start_cluster, worker_count, dead_count):
    cluster = start_loaded_cluster(start_cluster, worker_count)
    cluster.stop_cluster()
    process_ids = CONTROL_PLANE + list_worker_ids(range(dead_count, worker_count))
    for command in [cluster.start_command("cluster", "start", process_id) for process_id in process_ids]:
        cluster.finish_command(command)
    ingest_rows(cluster, "t", TABLES[1])
    assert_dataset_equals(cluster, "t", TABLES)


def test_a_third_witness_reveals_a_rollback_while_a_recorder_is_dead(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 9)
    failed_ids = list_worker_ids(range(2, 8))
    snapshots = take_snapshots(cluster, [*CONTROL_PLANE, "worker-1", *failed_ids])
    kill_simultaneously(cluster, [*failed_ids, "worker-8"])
    command = start_ingest(cluster, "t", TABLES[1])
    wait_until(lambda: cluster.run_json("storage", "status")["sequence"] == 2, "etcd has the second ingest")
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(timeout=3)
    cluster.start_process("worker-8")
    cluster.finish_command(command)
    restore_snapshots(cluster, snapshots)
    start_processes(cluster, CONTROL_PLANE + list_worker_ids(range(1, 8)))
    assert_leader_waits(cluster, "worker-0 must confirm")
    cluster.start_process("worker-8")
    wait_until(lambda: "worker 8 has a commit record" in wait_for_refusal(cluster), "worker-8 reveals the rollback")
    cluster.start_process("worker-0")
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "t", TABLES)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the started disks equal those of a plain restart")
def test_snapshots_of_all_machines_but_a_dead_one_are_not_served(start_cluster):
    """See journal/design/rollback-evidence.md. The first test of this file requires service from the same state."""
    cluster = start_loaded_cluster(start_cluster, 9)
    process_ids = CONTROL_PLANE + list_worker_ids(range(1, 9))
    snapshots = take_snapshots(cluster, process_ids)
    ingest_rows(cluster, "t", TABLES[1])
    restore_snapshots(cluster, snapshots)
    start_processes(cluster, process_ids)
    if cluster.run_json("dataset", "describe", "t", expected_status=None).get("record_count") == len(TABLES[0]):
        pytest.fail("the leader serves a catalog without the second ingest")


def restore_changed_files(backup_directory, directory, is_in_place):
    """Restore as `rsync --checksum --delete` does, and with `is_in_place` as its `--inplace` does."""
    for path in sorted(directory.rglob("*"), reverse=True):
        if not (backup_directory / path.relative_to(directory)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    for source in sorted(backup_directory.rglob("*")):
        path = directory / source.relative_to(backup_directory)
        if source.is_dir():
            path.mkdir(exist_ok=True)
        elif not path.exists() or not filecmp.cmp(source, path, shallow=False):
            if not is_in_place:
                path.unlink(missing_ok=True)
            shutil.copy2(source, path)


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_restore_of_only_the_changed_files_confirms_no_rollback(start_cluster, is_in_place):
    cluster = start_loaded_cluster(start_cluster, 9)
    process_ids = CONTROL_PLANE + list_worker_ids(range(1, 9))
    backups = back_up_processes(cluster, process_ids)
    cluster.set_failpoint("catalog_position.before_write", "error")  # As if the positions were not due yet.
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", TABLES[1], "--batch-id", "after-backup")
    path = cluster.get_data_directory("worker-0") / "commit_records"
    wait_until(lambda: b"after-backup" in path.read_bytes(), "worker-0 has the commit record")
    cluster.stop_cluster()
    cluster.clear_failpoints()
    for process_id, backup_directory in backups.items():
        restore_changed_files(backup_directory, cluster.get_data_directory(process_id), is_in_place)
    start_processes(cluster, process_ids)
    assert_leader_waits(cluster, "worker-0 must confirm")
    cluster.start_process("worker-0")
    wait_until(lambda: "worker 0 has a commit record" in wait_for_refusal(cluster), "worker-0 reveals the rollback")


def test_one_snapshot_does_not_hide_a_change_of_the_recorders(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 9)
    process_ids = CONTROL_PLANE + list_worker_ids(range(5))
    snapshots = take_snapshots(cluster, process_ids)
    kill_processes(cluster, list_worker_ids(range(1, 5)))
    ingest_rows(cluster, "t", TABLES[1])
    restore_snapshots(cluster, snapshots)
    start_processes(cluster, process_ids)
    assert_leader_waits(cluster, "4 of 9 workers must confirm")


def test_two_survivors_ingest_once_the_dead_workers_are_decommissioned(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 9)
    cluster.run_command("dataset", "drop", "t")  # No segment depends on the dead workers.
    wait_until(lambda: not count_copies(cluster), "the segments are deleted")
    dead_ids = list_worker_ids(range(2, 9))
    kill_simultaneously(cluster, dead_ids)
    cluster.run_command("cluster", "decommission", *dead_ids)
    ingest_rows(cluster, "t", TABLES[1])
    assert_dataset_equals(cluster, "t", TABLES[1:])


def test_an_ingest_with_too_few_witnesses_names_its_remedy(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 9)
    dead_ids = list_worker_ids(range(2, 9))
    kill_simultaneously(cluster, dead_ids)
    result = cluster.finish_command(start_ingest(cluster, "t", TABLES[1], "--batch-id", "late"), expected_status=1)
    assert "start or decommission the workers that are down" in result.stderr
    start_processes(cluster, dead_ids)
    assert ingest_rows(cluster, "t", TABLES[1], "--batch-id", "late")["duplicate"]
    assert_dataset_equals(cluster, "t", TABLES)
