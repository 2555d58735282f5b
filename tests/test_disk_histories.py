"""A worker keeps the commit records of its disks, in whichever order they fail and return."""

import contextlib
import shutil
import subprocess

import pytest
from support.clocks import restart_with_adjustable_clock
from support.cluster import wait_until
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_several_disks import ingest_tables

WORKER_IDS = ["worker-0", "worker-1"]
METADATA_IDS = ["metadata-0", "coordinator-0"]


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


def wait_for_equal_records(cluster):
    def are_records_equal(worker_id):
        paths = [path / "commit_records" for path in cluster.get_data_directory(worker_id).glob("disk-*")]
        return all(path.exists() for path in paths) and len({path.read_bytes()[4096:] for path in paths}) == 1

    wait_until(lambda: all(map(are_records_equal, WORKER_IDS)), "each worker's disks have the same commit records")


def recover_lost_catalog(cluster):
    erase_metadata(cluster)
    assert cluster.run_json("cluster", "recover")["was_rebuilt"] is True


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


@pytest.fixture
def two_disk_cluster(start_cluster):
    """A cluster whose dataset "t" has 10 records, and whose disks all have the last commit record."""
    cluster = start_cluster(2, options=["--disks", 2])
    ingest_batch(cluster, seed=0)
    cluster.wait_until_healthy()
    wait_for_equal_records(cluster)
    return cluster


def ingest_batch(cluster, seed):
    ingest_tables(cluster, 1, row_count=10, first_seed=seed)


@contextlib.contextmanager
def start_without_disks(cluster, disk_index):
    """Run the stopped cluster without each worker's disk `disk_index`, and stop it when the context ends."""
    directories = detach_disks(cluster, disk_index)
    cluster.run_command("cluster", "up", expected_status=None)
    yield
    cluster.stop_cluster()
    attach_disks(cluster, disk_index, directories)


def erase_metadata(cluster):
    for process_id in METADATA_IDS:
        cluster.replace_data_directory(process_id)


def count_recovered_records(cluster):
    """Return the number of records after `cluster recover`, or None if that is refused."""
    cluster.run_command("cluster", "up", expected_status=None)
    if cluster.run_command("cluster", "recover", expected_status=None).returncode != 0:
        return None
    return sum(dataset["record_count"] for dataset in cluster.run_json("dataset", "list")["datasets"])


def is_serving(cluster):
    return cluster.run_command("dataset", "list", expected_status=None).returncode == 0


def test_late_disks_restore_the_catalog_after_the_loss_of_etcd(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    erase_metadata(cluster)
    for directory in (get_disk_directory(cluster, name, 0) for name in WORKER_IDS):
        shutil.rmtree(directory)
        directory.mkdir()
    with start_without_disks(cluster, 1):
        is_serving(cluster)  # Waits for a leader.
    assert count_recovered_records(cluster) == 10


def test_late_disks_reveal_a_rollback_of_etcd(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    backups = {process_id: cluster.copy_data_directory(process_id) for process_id in METADATA_IDS}
    with start_without_disks(cluster, 0):
        ingest_tables(cluster, 6, row_count=10, first_seed=1)
    for process_id, directory in backups.items():
        cluster.replace_data_directory(process_id, directory)
    paths = [get_disk_directory(cluster, name, 0) / "commit_records" for name in WORKER_IDS]
    contents = [path.read_bytes() for path in paths]
    with start_without_disks(cluster, 1):
        if is_serving(cluster):
            wait_until(lambda: all(path.read_bytes() not in contents for path in paths), "the leader writes")
    assert count_recovered_records(cluster) in (70, None)


def test_a_clock_that_was_ahead_does_not_supersede_the_current_disk(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    with start_without_disks(cluster, 1):
        cluster.run_command("cluster", "stop", "coordinator-0")  # No leader writes before the offset is set.
        for worker_id in WORKER_IDS:
            restart_with_adjustable_clock(cluster, worker_id)(86_400)
        cluster.start_process("coordinator-0")
        ingest_batch(cluster, seed=1)
    with start_without_disks(cluster, 0):
        ingest_batch(cluster, seed=2)
    erase_metadata(cluster)
    assert count_recovered_records(cluster) == 30


def test_a_copy_of_a_failed_disk_does_not_supersede_a_replaced_one(two_disk_cluster):
    cluster = two_disk_cluster
    detach_disks(cluster, 1)
    for worker_id in WORKER_IDS:
        get_disk_directory(cluster, worker_id, 1).mkdir()
    wait_for_equal_records(cluster)
    failed_disks = detach_disks(cluster, 0)
    ingest_batch(cluster, seed=1)
    cluster.stop_cluster()
    attach_disks(cluster, 0, [copy_directory(cluster, directory) for directory in failed_disks])
    erase_metadata(cluster)
    assert count_recovered_records(cluster) == 20


def test_recovery_without_force_keeps_the_records_of_failed_disks(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    with start_without_disks(cluster, 0):
        ingest_batch(cluster, seed=1)
    erase_metadata(cluster)
    with start_without_disks(cluster, 1):
        assert "with all their disks" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    assert count_recovered_records(cluster) == 20


@pytest.mark.parametrize(("disk_count", "options"), [(2, ["--force"]), (4, [])])
def test_recovery_proceeds_with_a_failed_disk_that_has_a_mirror_or_is_given_up(start_cluster, disk_count, options):
    cluster = start_cluster(2, options=["--disks", disk_count])
    ingest_batch(cluster, seed=0)
    cluster.wait_until_healthy()
    wait_for_equal_records(cluster)
    cluster.stop_cluster()
    erase_metadata(cluster)
    with start_without_disks(cluster, 1):
        assert cluster.run_json("cluster", "recover", *options)["was_rebuilt"] is True
    assert count_recovered_records(cluster) == 10
