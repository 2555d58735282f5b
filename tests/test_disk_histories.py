"""A worker ignores the commit records of a disk from another history, and keeps those of its own disks."""

import shutil
import subprocess

import pytest
from support.cluster import wait_until
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_several_disks import ingest_tables

WORKER_IDS = ["worker-0", "worker-1"]


def copy_directory(cluster, directory):
    subprocess.run(["cp", "-aLT", directory, copy_path := cluster.create_path()], check=True)
    return copy_path


def get_disk_directory(cluster, worker_id, disk_index):
    return cluster.cluster_directory / "data" / worker_id / f"disk-{disk_index}"


def detach_disks(cluster, disk_index):
    return [get_disk_directory(cluster, name, disk_index).rename(cluster.create_path()) for name in WORKER_IDS]


def attach_disks(cluster, disk_index, directories):
    for worker_id, directory in zip(WORKER_IDS, directories, strict=True):
        directory.rename(get_disk_directory(cluster, worker_id, disk_index))


def abandon_history(cluster, disk_count, ingest_count=12):
    """Back up, change and restore the cluster. Return the last of `disk_count` disks from before the restore."""
    cluster.stop_cluster()
    backup_directory = copy_directory(cluster, cluster.cluster_directory)
    cluster.run_command("cluster", "up", "--disks", disk_count)
    cluster.wait_until_healthy()
    ingest_tables(cluster, ingest_count, row_count=10, first_seed=100)
    cluster.run_command("dataset", "drop", "t")
    cluster.stop_cluster()
    later_disks = detach_disks(cluster, disk_count - 1)
    shutil.rmtree(cluster.cluster_directory)
    copy_directory(cluster, backup_directory).rename(cluster.cluster_directory)
    return later_disks


def wait_for_equal_records(cluster):
    def are_records_equal(worker_id):
        paths = [path / "commit_records" for path in cluster.get_data_directory(worker_id).glob("disk-*")]
        return all(path.exists() for path in paths) and len({path.read_bytes()[4096:] for path in paths}) == 1

    wait_until(lambda: all(map(are_records_equal, WORKER_IDS)), "each worker's disks have the same commit records")


def recover_lost_catalog(cluster):
    for process_id in ("metadata-0", "coordinator-0"):
        cluster.replace_data_directory(process_id)
    assert cluster.run_json("cluster", "recover")["was_rebuilt"] is True


def assert_restored_history_remains(cluster, tables):
    """Check the catalog, and then the commit records of the last disks."""
    assert cluster.run_json("cluster", "recover")["was_rebuilt"] is False
    tables = [*tables, *ingest_tables(cluster, 1, first_seed=300)]
    wait_for_equal_records(cluster)
    cluster.stop_cluster()
    recover_lost_catalog(cluster)
    assert_dataset_equals(cluster, "t", tables)


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("has_served", [False, True])
def test_a_disk_from_after_the_backup_joins_without_its_history(start_cluster, has_served, is_moved):
    cluster = start_cluster(2, options=["--disks", 2])
    tables = ingest_tables(cluster, 1)
    later_disks = abandon_history(cluster, disk_count=3)
    if has_served:
        cluster.run_command("cluster", "up")
        tables += ingest_tables(cluster, 1, first_seed=200)
        cluster.stop_cluster()
    attach_disks(cluster, 2, later_disks[::-1] if is_moved else later_disks)
    cluster.run_command("cluster", "up", "--disks", 3, expected_status=None)
    assert_restored_history_remains(cluster, tables)
    assert (get_disk_directory(cluster, "worker-0", 2) / "commit_records.abandoned").exists()


@pytest.mark.parametrize(
    ("is_running", "abandoned_count", "restored_count"), [(True, 12, 1), (False, 12, 1), (False, 1, 12)]
)
def test_a_disk_that_missed_the_restore_returns_without_its_history(
    start_cluster, is_running, abandoned_count, restored_count
):
    cluster = start_cluster(2, options=["--disks", 2])
    tables = ingest_tables(cluster, 1)
    cluster.wait_until_healthy()
    later_disks = abandon_history(cluster, disk_count=2, ingest_count=abandoned_count)
    for worker_id, directory in zip(WORKER_IDS, detach_disks(cluster, 1), strict=True):
        for path in directory.glob("segments/*"):  # The drop has deleted these from the later disk.
            path.rename(get_disk_directory(cluster, worker_id, 0) / "segments" / path.name)
    cluster.run_command("cluster", "up", expected_status=None)
    tables += ingest_tables(cluster, restored_count, row_count=10, first_seed=200)
    if not is_running:
        cluster.stop_cluster()
    attach_disks(cluster, 1, later_disks)
    cluster.run_command("cluster", "up", expected_status=None)
    wait_for_equal_records(cluster)
    assert_restored_history_remains(cluster, tables)


@pytest.mark.parametrize("change", ["renamed", "moved", "others_restored"])
def test_the_only_disks_with_the_last_ingest_remain_its_witnesses(start_cluster, change):
    cluster = start_cluster(2, options=["--disks", 2])
    tables = ingest_tables(cluster, 1)
    cluster.wait_until_healthy()
    cluster.stop_cluster()
    outdated_disks = detach_disks(cluster, 0)
    cluster.run_command("cluster", "up", expected_status=None)
    tables.append(generate_rows(10, 200))
    ingest_rows(cluster, "t", tables[-1])
    cluster.stop_cluster()
    current_disks = detach_disks(cluster, 1)
    if change == "others_restored":
        outdated_disks = [copy_directory(cluster, directory) for directory in outdated_disks]
    attach_disks(cluster, 0, current_disks[::-1] if change == "moved" else current_disks)
    attach_disks(cluster, 1, outdated_disks)
    recover_lost_catalog(cluster)
    assert_dataset_equals(cluster, "t", tables)
    assert list(cluster.cluster_directory.glob("data/*/*/*.abandoned")) == []
