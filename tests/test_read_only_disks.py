"""A read-only disk keeps serving its copies, and blocks nothing on the other disks."""

import pytest
from support.cluster import wait_until
from support.commands import try_finish_command
from support.disks import get_mounted_directory, mount_small_disks, run_in_mount_namespace
from support.storage import assert_dataset_equals, configure_storage, kill_workers
from test_absent_disks import compact_dataset
from test_several_disks import DISK_NAMES, FOUR_DISKS, get_disks, ingest_tables, list_segment_names, wait_for_disk


def start_with_mounted_disks(start_cluster, ingest_count, row_count=100):
    """Return a cluster whose worker-0 and worker-1 share a mount namespace, and the tables, which are on each disk."""
    cluster = start_cluster(options=FOUR_DISKS)
    mount_small_disks(cluster, ["worker-0", "worker-1"], "16m", DISK_NAMES)
    tables = ingest_tables(cluster, ingest_count, row_count=row_count)
    cluster.wait_until_healthy()
    assert list_segment_names(cluster, "disk-0")
    return cluster, tables


def make_disk_read_only(cluster, name="disk-0"):
    path = cluster.get_data_directory("worker-0") / name
    run_in_mount_namespace(cluster, "worker-1", "mount", "-o", "bind,ro", path, path)


def make_disk_writable(cluster, name="disk-0"):
    path = cluster.get_data_directory("worker-0") / name
    run_in_mount_namespace(cluster, "worker-1", "mount", "-o", "remount,bind,rw", path)
    wait_for_disk(cluster, name, state="up")


def restart_with_read_only_disks(cluster, names):
    cluster.run_command("cluster", "stop", "worker-0")
    for name in names:
        make_disk_read_only(cluster, name)
    run_in_mount_namespace(cluster, "worker-1", *cluster.build_command("cluster", "start", "worker-0"))


def count_segments(cluster):
    return cluster.run_json("storage", "status")["workers"][0]["segment_count"]


def test_a_read_only_disk_blocks_no_deletion_on_other_disks(start_cluster):
    cluster, _ = start_with_mounted_disks(start_cluster, 24)
    make_disk_read_only(cluster)
    wait_for_disk(cluster, "disk-0", state="read_only")
    cluster.run_command("dataset", "drop", "t")
    ingest_tables(cluster, 4, row_count=100)
    cluster.run_command("dataset", "drop", "t")
    wait_until(lambda: not list_segment_names(cluster, "disk-[123]"), "the writable disks are freed")
    configure_storage(cluster, orphan_grace_seconds=1)
    make_disk_writable(cluster)
    wait_until(lambda: not list_segment_names(cluster, "disk-0"), "disk-0 is freed")


def test_a_read_only_disk_blocks_no_decommission(start_cluster):
    cluster, tables = start_with_mounted_disks(start_cluster, 48)
    for name in DISK_NAMES[:3]:  # One suffices if a copy on it becomes surplus.
        make_disk_read_only(cluster, name)
        wait_for_disk(cluster, name, state="read_only")
    writable_count = len(list_segment_names(cluster, "disk-3"))
    segment_count = count_segments(cluster)
    cluster.run_command("cluster", "up", "--workers", 4)

    def count_read_only_copies():
        return count_segments(cluster) - len(list_segment_names(cluster, "disk-3"))

    wait_until(lambda: count_read_only_copies() < segment_count - writable_count - 1, "a read-only copy is surplus")
    result = try_finish_command(cluster.start_command("cluster", "decommission", "worker-2"), 45)
    assert result.returncode == 0, result.stderr
    assert_dataset_equals(cluster, "t", tables)


@pytest.mark.parametrize("has_groups", [False, True])
def test_a_read_only_disk_is_readable_after_a_restart(start_cluster, has_groups):
    cluster, tables = start_with_mounted_disks(start_cluster, 12, row_count=18_000)
    compact_dataset(cluster, has_groups)
    restart_with_read_only_disks(cluster, DISK_NAMES[:3])
    wait_until(lambda: get_disks(cluster).get("disk-0", {}).get("state") in ("read_only", "failed"), "disk-0 is probed")
    assert get_disks(cluster)["disk-0"]["state"] == "read_only"
    kill_workers(cluster, ["worker-1", "worker-2"])
    assert_dataset_equals(cluster, "t", tables)


def test_a_disk_that_was_opened_read_only_takes_commit_records_again(start_cluster):
    cluster, _ = start_with_mounted_disks(start_cluster, 8)
    restart_with_read_only_disks(cluster, ["disk-0"])
    wait_for_disk(cluster, "disk-0", state="read_only")
    make_disk_writable(cluster)
    ingest_tables(cluster, 1, row_count=100, first_seed=8)
    paths = [get_mounted_directory(cluster, "worker-0") / name / "commit_records" for name in DISK_NAMES]
    wait_until(lambda: len({path.read_bytes()[4096:] for path in paths}) == 1, "all disks have the same records")
