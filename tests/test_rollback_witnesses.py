"""After the recorders have changed, a worker with an empty or old disk does not confirm a rolled-back catalog."""

import pytest
from support.cluster import wait_until
from support.storage import assert_dataset_equals, count_copies, generate_rows, ingest_rows
from test_catalog_recovery import (
    CONTROL_PLANE,
    assert_leader_waits,
    back_up_processes,
    kill_processes,
    list_worker_ids,
    roll_back_processes,
    start_processes,
)

TABLES = [generate_rows(100, seed) for seed in range(2)]


def start_loaded_cluster(start_cluster, worker_count):
    cluster = start_cluster(worker_count=worker_count)
    ingest_rows(cluster, "t", TABLES[0])
    cluster.wait_until_healthy()
    wait_until(
        lambda: len(list(cluster.cluster_directory.glob("data/worker-*/catalog_position"))) == worker_count,
        "every worker has stored a position",
    )
    return cluster


def roll_back_recorder_change(cluster, failed_indexes, old_indexes, empty_indexes):
    """Ingest while the recorders `failed_indexes` are down, roll etcd back, and start the five original recorders."""
    failed_ids = list_worker_ids(failed_indexes)
    backups = back_up_processes(cluster, CONTROL_PLANE + failed_ids + list_worker_ids(old_indexes))
    cluster.run_command("cluster", "up")
    kill_processes(cluster, failed_ids)
    ingest_rows(cluster, "t", TABLES[1], "--batch-id", "after-backup")
    path = cluster.get_data_directory("worker-5") / "commit_records"
    wait_until(lambda: path.exists() and b"after-backup" in path.read_bytes(), "worker-5 has the commit record")
    wait_until(lambda: min(count_copies(cluster).values()) >= 3, "every segment has three copies")
    roll_back_processes(cluster, backups | dict.fromkeys(list_worker_ids(empty_indexes)))
    start_processes(cluster, CONTROL_PLANE + list_worker_ids(range(5)))


@pytest.mark.parametrize(
    ("failed_indexes", "old_indexes", "empty_indexes"),
    [([1, 2, 3, 4], [], [0]), ([1, 2, 3, 4], [0], []), ([2, 3, 4], [], [0, 1])],
    ids=["empty_disk", "old_disk", "two_empty_disks"],
)
def test_a_replaced_disk_does_not_confirm_a_rollback(start_cluster, failed_indexes, old_indexes, empty_indexes):
    cluster = start_loaded_cluster(start_cluster, 9)
    roll_back_recorder_change(cluster, failed_indexes, old_indexes, empty_indexes)
    assert_leader_waits(cluster, "4 of 9 workers must confirm")
    start_processes(cluster, list_worker_ids(range(5, 9)))
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "t", TABLES)


def test_most_workers_do_not_confirm_a_rollback_while_two_recorders_are_empty(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 8)
    roll_back_recorder_change(cluster, [6, 7, 2, 3, 4], [], [0, 1])
    start_processes(cluster, list_worker_ids([6, 7]))
    assert_leader_waits(cluster, "1 of 8 workers must confirm")
    cluster.start_process("worker-5")
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "t", TABLES)


def test_a_cold_start_tolerates_an_empty_recorder_and_a_missing_worker(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 6)
    roll_back_processes(cluster, {"worker-0": None})
    start_processes(cluster, CONTROL_PLANE + list_worker_ids(range(5)))
    ingest_rows(cluster, "t", TABLES[1])
    assert_dataset_equals(cluster, "t", TABLES)


def test_two_old_recorders_do_not_confirm_a_rollback(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 6)
    roll_back_recorder_change(cluster, [2, 3, 4], [0, 1], [])
    assert_leader_waits(cluster, "must confirm")
    cluster.start_process("worker-5")
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "t", TABLES)


def test_only_the_first_start_of_a_restored_backup_needs_every_worker(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 6)
    process_ids = CONTROL_PLANE + list_worker_ids(range(5))
    roll_back_processes(cluster, back_up_processes(cluster, process_ids))
    paths = [cluster.get_data_directory(worker_id) / "catalog_position" for worker_id in list_worker_ids(range(5))]
    restored_contents = {path: path.read_bytes() for path in paths}
    start_processes(cluster, process_ids)
    assert_leader_waits(cluster, "1 of 6 workers must confirm")
    assert not cluster.run_json("cluster", "recover", "--force")["was_rebuilt"]
    wait_until(lambda: all(path.read_bytes() != restored_contents[path] for path in paths), "new positions are stored")
    cluster.stop_cluster()
    start_processes(cluster, process_ids)
    ingest_rows(cluster, "t", TABLES[1])
    assert_dataset_equals(cluster, "t", TABLES)


def test_two_recorders_from_a_forced_recovery_do_not_confirm_a_rollback(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    roll_back_processes(cluster, {"metadata-0": None})
    start_processes(cluster, list_worker_ids([0, 1]) + CONTROL_PLANE)
    cluster.run_command("cluster", "recover", "--force")
    backups = back_up_processes(cluster, [*CONTROL_PLANE, "worker-1"])
    cluster.run_command("cluster", "up")
    cluster.kill_process("worker-1")
    ingest_rows(cluster, "t", TABLES[1])
    roll_back_processes(cluster, backups | {"worker-0": None})
    start_processes(cluster, list_worker_ids([0, 1]) + CONTROL_PLANE)
    assert_leader_waits(cluster, "must confirm")
    cluster.start_process("worker-2")
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "t", TABLES)
