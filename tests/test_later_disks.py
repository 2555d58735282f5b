"""Disks that were added after a backup join the restored cluster, with the records of the abandoned history."""

import pytest
from support.cluster import wait_until
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import assert_dataset_equals, generate_rows, ingest_rows, kill_workers
from test_open_operations_finds import copy_directory, restore_directory

TABLES = [generate_rows(100, 0), generate_rows(200, 100)]


def add_later_disks(start_cluster, ingest_count, coordinator_count=1, is_changed=True):
    """Return a restored cluster whose dataset "t" has TABLES if it `is_changed`. The abandoned history dropped it."""
    cluster = start_cluster(coordinator_count=coordinator_count, options=["--disks", 2])
    ingest_rows(cluster, "t", TABLES[0])
    cluster.stop_cluster()
    copy_directory(cluster.cluster_directory, backup_directory := cluster.create_path())
    cluster.run_command("cluster", "up", "--disks", 3)
    for seed in range(1, ingest_count + 1):
        ingest_rows(cluster, "t", generate_rows(10, seed))
    cluster.run_command("dataset", "drop", "t")
    cluster.stop_cluster()
    later_disks = {path: path.rename(cluster.create_path()) for path in cluster.cluster_directory.glob("data/*/disk-2")}
    restore_directory(backup_directory, cluster.cluster_directory)
    cluster.run_command("cluster", "up")
    if is_changed:
        ingest_rows(cluster, "t", TABLES[1])
    kill_workers(cluster, cluster.list_process_ids("worker"))
    for path, saved_path in later_disks.items():
        saved_path.rename(path)
    cluster.run_command("cluster", "up", "--disks", 3, expected_status=None)
    wait_until(lambda: cluster.get_status()["refusal"], "the leader refuses to serve")
    return cluster


@pytest.mark.parametrize("ingest_count", [20, 150], ids=["changes", "checkpoint"])
def test_disks_from_after_a_backup_do_not_replace_the_restored_history(start_cluster, ingest_count):
    cluster = add_later_disks(start_cluster, ingest_count)
    assert "to keep the catalog's" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    cluster.run_command("cluster", "recover", "--force")
    assert_dataset_equals(cluster, "t", TABLES)


def test_the_advice_for_the_reverse_choice_installs_the_later_history(start_cluster):
    cluster = add_later_disks(start_cluster, 20)
    assert "move the data directories" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    cluster.stop_cluster()
    for process_id in ("metadata-0", "coordinator-0"):
        cluster.replace_data_directory(process_id)
    report = cluster.run_json("cluster", "recover", "--force")
    assert (report["sequence"], report["dataset_count"]) == (22, 0)


def test_a_standby_has_the_evidence_for_the_restored_history(start_cluster):
    cluster = add_later_disks(start_cluster, 20, coordinator_count=3)
    witness_id = cluster.get_status()["leader_id"]
    cluster.run_command("cluster", "stop", witness_id)
    wait_until(lambda: cluster.get_status().get("leader_id") not in (None, witness_id), "a standby leads")
    cluster.start_process(witness_id)
    cluster.run_command("cluster", "recover", "--force")
    assert_dataset_equals(cluster, "t", TABLES)


def restart_etcd(cluster):
    """The workers' records then contradict its log."""
    member_ids = cluster.list_process_ids("metadata")
    for verb in ("stop", "start"):
        for member_id in member_ids:
            cluster.run_command("cluster", verb, member_id, expected_status=None)


def test_a_recovery_that_replaces_etcd_needs_force_to_give_up_the_restored_history(start_cluster):
    cluster = add_later_disks(start_cluster, 150)
    cluster.run_command("cluster", "stop", "metadata-0")
    cluster.replace_data_directory("metadata-0")
    cluster.run_command("cluster", "start", "metadata-0", expected_status=None)
    assert "acknowledged in another history" in cluster.run_command("cluster", "recover", expected_status=1).stderr


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_the_restored_history_can_be_kept_after_a_restart_of_etcd(start_cluster, coordinator_count):
    cluster = add_later_disks(start_cluster, 150, coordinator_count)
    restart_etcd(cluster)
    assert "to keep the catalog's" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    cluster.run_command("cluster", "recover", "--force")
    assert_dataset_equals(cluster, "t", TABLES)


@mark_open_bug("every file equals that of an accidental rollback, whose later changes a recovery must install")
def test_a_later_disk_does_not_change_an_unchanged_restored_cluster(start_cluster):
    cluster = add_later_disks(start_cluster, 150, is_changed=False)
    cluster.run_command("cluster", "recover", expected_status=None)
    dataset_count = cluster.run_json("cluster", "recover", "--force")["dataset_count"]
    with raise_as_bug():
        assert dataset_count == 1
