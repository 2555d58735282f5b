"""Open bugs of read-only disks, and of queued changes to a dataset."""

import time

from support.cluster import wait_until
from support.commands import ingest_values, read_log, try_finish_command
from support.disks import mount_small_disks, run_in_mount_namespace
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from test_several_disks import DISK_NAMES, FOUR_DISKS, get_disks, ingest_tables, list_segment_names, wait_for_disk


def start_with_mounted_disks(start_cluster, ingest_count):
    """Return a cluster whose worker-0 and worker-1 share a mount namespace, and in which each disk has segments."""
    cluster = start_cluster(options=FOUR_DISKS)
    mount_small_disks(cluster, ["worker-0", "worker-1"], "16m", DISK_NAMES)
    ingest_tables(cluster, ingest_count, row_count=100)
    cluster.wait_until_healthy()
    assert list_segment_names(cluster, "disk-0")
    return cluster


def make_disk_read_only(cluster, name="disk-0"):
    path = cluster.get_data_directory("worker-0") / name
    run_in_mount_namespace(cluster, "worker-1", "mount", "-o", "bind,ro", path, path)


@mark_open_bug("a list of deletions ends at its first error")
def test_a_read_only_disk_blocks_no_deletion_on_other_disks(start_cluster):
    cluster = start_with_mounted_disks(start_cluster, 24)
    make_disk_read_only(cluster)
    wait_for_disk(cluster, "disk-0", state="read_only")
    cluster.run_command("dataset", "drop", "t")
    ingest_tables(cluster, 4, row_count=100)
    cluster.run_command("dataset", "drop", "t")
    poll_until(lambda: not list_segment_names(cluster, "disk-[123]"), 15)
    with raise_as_bug():
        assert list_segment_names(cluster, "disk-[123]") == []


@mark_open_bug("a worker cannot receive a segment whose deletion is pending")
def test_a_read_only_disk_blocks_no_decommission(start_cluster):
    cluster = start_with_mounted_disks(start_cluster, 48)
    for name in DISK_NAMES[:3]:  # One suffices if a copy on it becomes surplus.
        make_disk_read_only(cluster, name)
        wait_for_disk(cluster, name, state="read_only")
    cluster.run_command("cluster", "up", "--workers", 4)
    poll_until(lambda: "operation=delete_segments" in read_log(cluster, "worker-0"), 60)  # A copy there is surplus.
    result = try_finish_command(cluster.start_command("cluster", "decommission", "worker-2"), 25)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


@mark_open_bug("opening a disk writes to it")
def test_a_read_only_disk_is_readable_after_a_restart(start_cluster):
    cluster = start_with_mounted_disks(start_cluster, 8)
    cluster.run_command("cluster", "stop", "worker-0")
    make_disk_read_only(cluster)
    run_in_mount_namespace(cluster, "worker-1", *cluster.build_command("cluster", "start", "worker-0"))
    wait_until(lambda: get_disks(cluster).get("disk-0", {}).get("state") in ("read_only", "failed"), "disk-0 is probed")
    with raise_as_bug():
        assert get_disks(cluster)["disk-0"]["state"] == "read_only"


@mark_open_bug("the compaction's sort takes a snapshot without the removal before it")
def test_a_net_compaction_succeeds_behind_a_deletion(start_cluster):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(1000))
    for value in range(5):  # The compaction can arrive after the deletion has ended.
        gate = FailpointGate(cluster, "deletion.before_match")
        deletion = cluster.start_command("dataset", "delete", "t", "--where", f"value = {value}")
        gate.wait_for_thread()
        compaction = cluster.start_command("dataset", "compact", "t", "--net")
        time.sleep(1)
        cluster.set_failpoint("catalog.after_write", "once sleep 1000")
        gate.release_thread()
        cluster.finish_command(deletion)
        result = cluster.finish_command(compaction, expected_status=None)
        with raise_as_bug():
            assert result.returncode == 0, result.stderr
