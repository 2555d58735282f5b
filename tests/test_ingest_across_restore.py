"""An ingest that read the file registry before a restore does not rely on it afterwards."""

import shutil
import signal
import subprocess

import pytest
import test_ingest_before_finalize
from support.cluster import read_process_state, wait_until
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_skip_stored import Spool

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


@pytest.fixture(params=["finalized", "unfinalized"])
def any_cluster(request, start_cluster):
    return start_cluster(2) if request.param == "finalized" else request.getfixturevalue("unfinalized_cluster")


def take_backup(cluster):
    cluster.stop_cluster()
    subprocess.run(["cp", "-aLT", cluster.cluster_directory, directory := cluster.create_path()], check=True)
    cluster.run_command("cluster", "up")
    return directory


def restore_backup(cluster, directory):
    cluster.stop_cluster()
    shutil.rmtree(cluster.cluster_directory)
    directory.rename(cluster.cluster_directory)
    cluster.run_command("cluster", "up")


def pause_ingest(spool, failpoint="ingest.after_selection"):
    spool.cluster.set_failpoint(failpoint, "once pause")
    ingest = spool.start_ingest("--skip-stored")
    wait_until(lambda: read_process_state(ingest.pid) == "T", f"the ingest stops at {failpoint}")
    return ingest


def raise_change_index(cluster):
    spool = Spool(cluster)
    for value in range(100, 110):
        spool.write_file("log.csv", range(100, value + 1))
        spool.store_new()


def resume_ingest(cluster, ingest):
    ingest.send_signal(signal.SIGCONT)
    cluster.finish_command(ingest)


def back_up_first_file(cluster):
    """Return a spool with the stored value 1, and the backup's directory."""
    spool = Spool(cluster)
    spool.write_file("a.csv", [1])
    spool.store_new()
    return spool, take_backup(cluster)


@pytest.mark.parametrize("is_index_reused", [False, True])
def test_a_grown_file_is_stored_whole_if_the_restore_removed_its_start(any_cluster, is_index_reused):
    spool, backup_directory = back_up_first_file(any_cluster)
    spool.write_file("log.csv", [2, 3])
    spool.store_new()
    spool.write_file("log.csv", [2, 3, 4])
    ingest = pause_ingest(spool)
    restore_backup(any_cluster, backup_directory)
    if is_index_reused:
        raise_change_index(any_cluster)
    resume_ingest(any_cluster, ingest)
    assert spool.read_values() == [1, 2, 3, 4]


@pytest.mark.parametrize("is_index_reused", [False, True])
def test_a_file_is_not_repeated_if_another_run_stored_it_after_the_restore(any_cluster, is_index_reused):
    spool, backup_directory = back_up_first_file(any_cluster)
    raise_change_index(any_cluster)  # Beyond that of the other run's commit.
    spool.write_file("b.csv", [2])
    ingest = pause_ingest(spool)
    restore_backup(any_cluster, backup_directory)
    spool.store_new()
    if is_index_reused:
        raise_change_index(any_cluster)
    resume_ingest(any_cluster, ingest)
    assert spool.read_values() == [1, 2]


def skip_renamed_file_across_restore(cluster, failpoint):
    """Return the dataset's values after a further run. The restore removes the file's values, 2 and 3."""
    spool, backup_directory = back_up_first_file(cluster)
    path = spool.write_file("log.csv", [2, 3])
    spool.store_new()
    path.rename(path.with_name("log-1.csv"))
    ingest = pause_ingest(spool, failpoint)
    restore_backup(cluster, backup_directory)
    raise_change_index(cluster)
    resume_ingest(cluster, ingest)
    spool.store_new()
    return spool.read_values()


def test_a_skipped_file_is_not_registered_after_the_restore_before_finalization(unfinalized_cluster):
    assert skip_renamed_file_across_restore(unfinalized_cluster, "registry.before_recheck") == [1, 2, 3]


@mark_open_bug("write-registry has neither a history nor an upload before feature version 7")
def test_a_restore_directly_before_the_registration_of_a_skipped_file(unfinalized_cluster):
    values = skip_renamed_file_across_restore(unfinalized_cluster, "registry.after_recheck")
    with raise_as_bug():
        assert values == [1, 2, 3]


def test_a_grown_file_is_stored_whole_if_the_backup_was_taken_during_its_ingest(start_cluster):
    spool = Spool(cluster := start_cluster(2))
    spool.write_file("a.csv", [1])
    spool.store_new()
    spool.write_file("log.csv", [2, 3, 4])
    cluster.set_failpoint("ingest.before_first_read", "once pause")
    ingest = spool.start_ingest("--skip-stored")
    wait_until(lambda: read_process_state(ingest.pid) == "T", "the ingest stops at ingest.before_first_read")
    backup_directory = take_backup(cluster)
    earlier_copy_path = cluster.create_path(".csv")
    earlier_copy_path.write_text("n\n2\n3\n")
    cluster.ingest_files(spool.dataset, [earlier_copy_path], "--skip-stored")
    earlier_copy_path.unlink()
    gate = FailpointGate(cluster, "ingest.after_selection")
    ingest.send_signal(signal.SIGCONT)
    gate.wait_for_thread()
    restore_backup(cluster, backup_directory)
    gate.release_thread()
    cluster.finish_command(ingest)
    assert spool.read_values() == [1, 2, 3, 4]
