"""Disks that fail under a running worker: their copies stop counting, and storage work moves elsewhere."""

import contextlib

import pytest
from support.cluster import wait_until
from support.disks import (
    hide_data_directory,
    inject_read_errors,
    inject_system_call_fault,
    mount_small_disks,
    stall_fsync,
    unmount_disk,
)
from support.storage import (
    assert_dataset_equals,
    build_sort_job,
    configure_storage,
    count_copies,
    expire_before,
    generate_rows,
    ingest_rows,
    list_segment_files,
    restart_worker,
    select_from,
    wait_for_copies,
)

REPAIR_TIMEOUT_SECONDS = 60


def wait_for_replacement(cluster, worker_id, path, start_reader):
    """Make the file at `path` unreadable, call `start_reader`, and wait until another file has that path."""

    def get_inode():
        with contextlib.suppress(FileNotFoundError):
            return path.stat().st_ino

    inode = get_inode()
    with path.open("rb"), inject_read_errors(cluster, worker_id, [path]):  # The open file reserves its inode number.
        start_reader()
        wait_until(lambda: get_inode() not in (None, inode), "the file is replaced", REPAIR_TIMEOUT_SECONDS)


def wait_for_copies_on(cluster, worker_ids, names, copy_count):
    def are_copies_complete():
        counts = count_copies(cluster, worker_ids)
        return all(counts[name] >= copy_count for name in names)

    wait_until(are_copies_complete, f"{worker_ids} have {copy_count} copies of each segment", REPAIR_TIMEOUT_SECONDS)


def ingest_grouped_rows(cluster):
    """Ingest into a cluster of two workers until segments are members of groups. Return the tables."""
    tables = [generate_rows(18_000, seed) for seed in range(12)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    configure_storage(cluster, groups_per_worker=1)

    def are_groups_final():
        sequences = {cluster.run_json("dataset", "compact", "t")["sequence"] for _ in range(2)}
        return len(sequences) == 1 and list_segment_files(cluster, "worker-0", "groups/*")

    wait_until(are_groups_final, "groups form, and no compaction remains")
    wait_for_copies(cluster, 2)
    return tables


def test_the_scrubber_replaces_an_unreadable_member(start_cluster):
    cluster = start_cluster(2)
    tables = ingest_grouped_rows(cluster)
    path = list_segment_files(cluster, "worker-0", "groups/*")[0]
    wait_for_replacement(cluster, "worker-0", path, lambda: configure_storage(cluster, scrub_interval_seconds=1))
    cluster.wait_until_healthy()
    restart_worker(cluster, "worker-1")
    assert_dataset_equals(cluster, "t", tables)


def test_a_segment_that_a_job_cannot_read_is_replaced(start_cluster):
    cluster = start_cluster(2)
    table = generate_rows(1000, seed=1)
    ingest_rows(cluster, "t", table)
    (path,) = list_segment_files(cluster, "worker-0")
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"

    def run_job():
        cluster.kill_process("worker-1")
        batch = cluster.start_batch([build_sort_job("t")], cluster.create_path())
        wait_until(lambda: "replica_suspected" in log_path.read_text(), "the job reads the file")
        cluster.start_process("worker-1")
        cluster.finish_batch(batch)

    wait_for_replacement(cluster, "worker-0", path, run_job)
    restart_worker(cluster, "worker-1")
    assert_dataset_equals(cluster, "t", [table])


def make_files_inaccessible(cluster, pattern):
    """Fail the reads of worker-0's files that match `pattern`. Without a wildcard, hide that directory."""
    if "*" not in pattern:
        return hide_data_directory(cluster, "worker-0", pattern)
    return inject_read_errors(cluster, "worker-0", list(cluster.get_data_directory("worker-0").glob(pattern)))


@pytest.mark.parametrize("pattern", ["segments/*", "groups/*/*.segment", "groups/*/members", "groups"])
def test_the_last_copy_survives_a_transient_failure(start_cluster, pattern):
    cluster = start_cluster(2)
    tables = {"t": ingest_grouped_rows(cluster), "single": [generate_rows(100, seed=1)]}
    ingest_rows(cluster, "single", tables["single"][0])
    wait_for_copies(cluster, 2)  # The replaced groups count until they are deleted.
    cluster.kill_process("worker-1")

    def count_segments():
        return cluster.run_json("storage", "status")["workers"][0]["segment_count"]

    segment_count = len(list_segment_files(cluster, "worker-0"))
    wait_until(lambda: count_segments() == segment_count, "the leader counts every file once")
    with make_files_inaccessible(cluster, pattern):
        configure_storage(cluster, scrub_interval_seconds=1)
        wait_until(lambda: count_segments() < segment_count, "a copy stops counting", REPAIR_TIMEOUT_SECONDS)
        configure_storage(cluster, scrub_interval_seconds=604800)
    wait_until(lambda: count_segments() == segment_count, "the copies count again", REPAIR_TIMEOUT_SECONDS)
    for dataset, expected in tables.items():
        assert_dataset_equals(cluster, dataset, expected)


def test_the_data_of_an_unmounted_disk_is_copied(start_cluster):
    cluster = start_cluster()
    mount_small_disks(cluster, ["worker-0"], "16m")
    table = generate_rows(200_000, seed=1)
    ingest_rows(cluster, "t", table, "--replicas", 2)
    cluster.wait_until_healthy()
    configure_storage(cluster, repair_grace_seconds=3)
    counts = count_copies(cluster, ["worker-1", "worker-2"])
    assert 1 in counts.values()
    unmount_disk(cluster, "worker-0")
    wait_for_copies_on(cluster, ["worker-1", "worker-2"], counts, 2)
    process = cluster.get_process("worker-0")
    assert (process["state"], "disk has failed" in process["detail"]) == ("down", True)
    restart_worker(cluster, "worker-1")
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.parametrize("fault", ["missing", "unreadable", "stalled"])
def test_a_worker_is_down_until_its_disk_returns(start_cluster, fault):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, seed=1))
    cluster.wait_until_healthy()
    pattern = "**/*" if fault == "unreadable" else ""
    with stall_fsync(cluster, "worker-0") if fault == "stalled" else make_files_inaccessible(cluster, pattern):
        wait_until(
            lambda: (
                "disk has failed" in cluster.get_process("worker-0")["detail"]
                and cluster.get_status()["under_replicated_segment_count"] == 1
            ),
            "the disk's copy stops counting",
            REPAIR_TIMEOUT_SECONDS,
        )
    cluster.wait_until_healthy()
    assert cluster.get_process("worker-0")["detail"] == ""


def test_the_data_of_a_worker_that_cannot_list_its_files_is_copied(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(200_000, seed=1), "--replicas", 2)
    wait_for_copies(cluster, 2)
    names = count_copies(cluster, ["worker-0"])
    assert names
    with inject_system_call_fault(cluster, "worker-0", "getdents64", "error=EIO"):
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
        wait_for_copies_on(cluster, ["worker-1", "worker-2"], names, 2)


def test_storage_tasks_leave_a_stalled_disk(start_cluster):
    cluster = start_cluster(4)
    table = generate_rows(200_000, seed=1, day_count=2).sort_by("value")  # Every segment has both days.
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    old_names = set(count_copies(cluster))
    with stall_fsync(cluster, "worker-3"):
        ingest_rows(cluster, "other", generate_rows(200_000, seed=2))
        new_names = set(count_copies(cluster)) - old_names
        expire_before(cluster, "t", 1)
        wait_for_copies_on(cluster, ["worker-0", "worker-1", "worker-2"], new_names, 3)
    assert_dataset_equals(cluster, "t", [select_from(table, 1)])
    ingest_rows(cluster, "everywhere", generate_rows(200_000, seed=3), "--replicas", 4)
    cluster.wait_until_healthy()  # The worker takes copies again.
