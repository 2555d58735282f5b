"""An ingest that read the file registry before a restore does not rely on it afterwards."""

import shutil
import signal
import subprocess

import test_ingest_before_finalize
from support.cluster import read_process_state, wait_until
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_skip_stored import Spool

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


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


def pause_after_selection(cluster, spool):
    cluster.set_failpoint("ingest.after_selection", "once pause")
    ingest = spool.start_ingest("--skip-stored")
    wait_until(lambda: read_process_state(ingest.pid) == "T", "the ingest stops at ingest.after_selection")
    return ingest


def store_grown_file_across_restore(cluster):
    """Return the dataset's values. The restore removes the file's start, 2 and 3."""
    spool = Spool(cluster)
    spool.write_file("a.csv", [1])
    spool.store_new()
    backup_directory = take_backup(cluster)
    spool.write_file("log.csv", [2, 3])
    spool.store_new()
    spool.write_file("log.csv", [2, 3, 4])
    ingest = pause_after_selection(cluster, spool)
    restore_backup(cluster, backup_directory)
    ingest.send_signal(signal.SIGCONT)
    cluster.finish_command(ingest)
    return spool.read_values()


def test_a_grown_file_is_stored_whole_if_the_restore_removed_its_start(start_cluster):
    assert store_grown_file_across_restore(start_cluster(2)) == [1, 2, 3, 4]


@mark_open_bug("a registry position has no history before feature version 7")
def test_a_grown_file_is_stored_whole_across_a_restore_before_finalization(unfinalized_cluster):
    values = store_grown_file_across_restore(unfinalized_cluster)
    with raise_as_bug():
        assert values == [1, 2, 3, 4]


def test_a_file_is_not_repeated_if_another_run_stored_it_after_the_restore(start_cluster):
    spool = Spool(cluster := start_cluster(2))
    spool.write_file("a.csv", [1])
    spool.store_new()
    backup_directory = take_backup(cluster)
    # The abandoned history gets a higher change index than the restored one reaches.
    for value in range(100, 110):
        spool.write_file("log.csv", range(100, value + 1))
        spool.store_new()
    (spool.directory / "log.csv").unlink()
    spool.write_file("b.csv", [2])
    ingest = pause_after_selection(cluster, spool)
    restore_backup(cluster, backup_directory)
    spool.store_new()
    ingest.send_signal(signal.SIGCONT)
    cluster.finish_command(ingest)
    assert spool.read_values() == [1, 2]
