"""Open bugs in which a worker gives up commit records that it should keep. Each has a file in journal/."""

import contextlib
import shutil

import pytest
from support.clocks import restart_with_adjustable_clock
from support.cluster import wait_until
from test_disk_histories import (
    WORKER_IDS,
    abandon_history,
    attach_disks,
    copy_directory,
    detach_disks,
    get_disk_directory,
    wait_for_equal_records,
)
from test_several_disks import ingest_tables

METADATA_IDS = ["metadata-0", "coordinator-0"]


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@mark_open_bug("the activation by a leader with an empty catalog supersedes the only commit records")
def test_late_disks_restore_the_catalog_after_the_loss_of_etcd(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    erase_metadata(cluster)
    for directory in (empty_disks := [get_disk_directory(cluster, name, 0) for name in WORKER_IDS]):
        shutil.rmtree(directory)
        directory.mkdir()
    with start_without_disks(cluster, 1):
        if is_serving(cluster):
            with contextlib.suppress(TimeoutError):  # A fix can omit the activation.
                wait_until(lambda: all((path / "membership").exists() for path in empty_disks), "activation", 60)
    assert count_recovered_records(cluster) == 10


@mark_open_bug("the activation by a rolled-back leader supersedes the later commit records")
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


@mark_open_bug("the disks of one history are ordered by the wall clock")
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


@mark_open_bug("a worker whose current disk has failed counts as having reported its commit records")
def test_recovery_without_force_keeps_the_records_of_failed_disks(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    with start_without_disks(cluster, 0):
        ingest_batch(cluster, seed=1)
    erase_metadata(cluster)
    with start_without_disks(cluster, 1):
        cluster.run_command("cluster", "recover", expected_status=None)
    assert count_recovered_records(cluster) == 20


@mark_open_bug("a copy of an outdated disk is taken for a restored backup")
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


@mark_open_bug("an outdated disk stores the activation before the commit records that it lacks")
def test_a_disk_that_failed_to_append_does_not_supersede_the_current_one(two_disk_cluster):
    cluster = two_disk_cluster
    cluster.stop_cluster()
    with start_without_disks(cluster, 0):
        ingest_batch(cluster, seed=1)
    paths = [get_disk_directory(cluster, name, 0) / "membership" for name in WORKER_IDS]
    contents = [path.read_bytes() for path in paths]
    (cluster.failpoint_directory / "commit_record.before_write").write_text("error")
    with start_without_disks(cluster, 1), contextlib.suppress(TimeoutError):  # A fix can omit the activation.
        wait_until(lambda: all(path.read_bytes() not in contents for path in paths), "activation", 60)
    cluster.clear_failpoints()
    erase_metadata(cluster)
    assert count_recovered_records(cluster) == 20


@mark_open_bug("without activations, the longer branch of an abandoned history supersedes the restored one")
def test_a_longer_branch_does_not_supersede_disks_without_activations(start_cluster):
    cluster = start_cluster(2, options=["--disks", 2])
    ingest_batch(cluster, seed=0)
    later_disks = abandon_history(cluster, disk_count=2, ingest_count=6)
    detach_disks(cluster, 1)
    cluster.run_command("cluster", "up", expected_status=None)
    ingest_batch(cluster, seed=1)
    cluster.stop_cluster()
    attach_disks(cluster, 1, later_disks)
    for path in cluster.cluster_directory.glob("data/*/*/membership"):  # An unfinalized cluster writes none.
        path.unlink()
    cluster.run_command("cluster", "up", expected_status=None)
    cluster.run_command("dataset", "list", expected_status=None)  # Waits until a worker has reported its disks.
    cluster.stop_cluster()
    detach_disks(cluster, 1)
    erase_metadata(cluster)
    assert count_recovered_records(cluster) == 20
