"""Merges, deletions and net compactions book their disk space, and leave the headroom to ingests."""

import concurrent.futures
import contextlib
import shutil
import threading
import time

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.commands import count_records, ingest_random_values, read_log, try_job, write_text
from support.disks import get_mounted_directory, limit_free_space, mount_small_disks, start_on_small_disks
from support.failpoint_gate import FailpointBarrier
from support.open_bugs import poll_until
from support.storage import configure_storage, generate_rows, ingest_rows, kill_workers, list_groups
from test_freeing_full_disks import wait_for_collection
from test_space_priorities import measure_used_share

# The headroom is 10%. Commit records, partial disk blocks and the test's ingests take a little of it.
MAX_USED_SHARE = 0.92


@contextlib.contextmanager
def check_headroom(cluster, worker_ids=None, disk_count=1):
    """Check that no worker's disks are fuller than MAX_USED_SHARE at any sampled time within the context."""
    names = [f"disk-{index}" for index in range(disk_count)] if disk_count > 1 else [""]
    worker_ids = worker_ids or cluster.list_process_ids("worker")
    directories = [get_mounted_directory(cluster, worker_id) for worker_id in worker_ids]
    has_ended = threading.Event()

    def measure_peak_share():
        peak_share = 0
        while not has_ended.wait(0.005):
            for directory in directories:
                usages = [shutil.disk_usage(directory / name) for name in names]
                peak_share = max(peak_share, sum(usage.used for usage in usages) / sum(usage.total for usage in usages))
        return peak_share

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        peak_share = pool.submit(measure_peak_share)
        try:
            yield
        finally:
            has_ended.set()
    assert 0 < peak_share.result() < MAX_USED_SHARE


def are_free_sizes_reported(cluster):
    workers = cluster.run_json("storage", "status")["workers"]
    directories = [get_mounted_directory(cluster, worker_id) for worker_id in cluster.list_process_ids("worker")]
    return [worker["free_disk_bytes"] for worker in workers] == [shutil.disk_usage(path).free for path in directories]


def run_beside_ingests(cluster, *arguments, expected_status=0):
    """Run a `dataset` command, and require every ingest of a single record to succeed meanwhile."""
    process = cluster.start_command("dataset", *arguments)
    while process.poll() is None:
        cluster.run_command("ingest", "other", write_text(cluster, f"n\n{time.monotonic_ns()}\n"))
        time.sleep(0.2)
    return cluster.finish_command(process, expected_status=expected_status)


def test_merges_across_disks_leave_the_headroom(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 64 << 20, disk_count=4)
    configure_storage(cluster, groups_per_worker=1000)
    for seed in range(24):
        ingest_random_values(cluster, "t", 240_000, seed=seed)  # Together they fill 75% of each worker.
    cluster.wait_until_healthy()
    group_count = len(list_groups(cluster))
    with check_headroom(cluster, disk_count=4):
        configure_storage(cluster, groups_per_worker=16)
        wait_until(lambda: len(list_groups(cluster)) < group_count, "some groups are merged")
        ingest_random_values(cluster, "other", 240_000)
        cluster.run_command("dataset", "compact", "t")
    assert len(list_groups(cluster)) < group_count / 2
    assert count_records(cluster, "t") == 24 * 240_000


def test_a_merge_that_loses_a_rack_leaves_the_headroom(start_cluster):
    cluster = start_cluster(4, "64MiB", options=["--racks", 4])
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "32m")
    configure_storage(cluster, groups_per_worker=1000)
    ingest_count = 0
    while measure_used_share(cluster, worker_ids) < 0.74:
        ingest_rows(cluster, "t", generate_rows(300_000, seed=ingest_count))
        ingest_count += 1
        cluster.wait_until_healthy()
    barrier = FailpointBarrier(cluster, "group.before_assembly")
    configure_storage(cluster, groups_per_worker=4)
    barrier.wait_for_thread()
    with check_headroom(cluster, worker_ids[:3]):
        kill_workers(cluster, worker_ids[3:])
        replacement_count = read_log(cluster).count("groups_replaced")
        barrier.release_thread()
        # Without the lost worker, each merged group needs another copy.
        poll_until(lambda: read_log(cluster).count("groups_replaced") > replacement_count, 20)
    ingest_rows(cluster, "new", generate_rows(150_000, seed=0))
    assert count_records(cluster, "t") == ingest_count * 300_000


def ingest_customers(cluster, row_count):
    """Store records of 9 bytes, and return how many are not of customer 7. Each segment has all 100 customers."""
    random = np.random.default_rng(1)
    columns = {
        "value": random.integers(0, 2**64, row_count, np.uint64),
        "customer": random.integers(0, 100, row_count, np.uint8),
    }
    cluster.ingest_table("t", pa.table(columns), {"value": "u64", "customer": "u8"})
    cluster.wait_until_healthy()
    return np.count_nonzero(columns["customer"] != 7)


def test_a_deletion_that_exceeds_the_free_space_works_in_steps(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20)
    kept_count = ingest_customers(cluster, 3_850_000)
    with check_headroom(cluster):
        run_beside_ingests(cluster, "delete", "t", "--where", "customer = 7")
    assert count_records(cluster, "t") == kept_count


def test_a_deletion_that_does_not_fit_beside_a_held_snapshot_is_refused(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20)
    kept_count = ingest_customers(cluster, 2_900_000)
    job = {"kind": "sort", "dataset": "t", "key": ["value"], "rounds": 1}
    assert try_job(cluster, job, "--run-id", "held")["state"] == "refused"
    arguments = ["delete", "t", "--where", "customer = 7"]
    cluster.set_failpoint("separation.expire_timeout", "enable")
    with check_headroom(cluster):
        assert "`tercet batch delete`" in run_beside_ingests(cluster, *arguments, expected_status=1).stderr
        assert count_records(cluster, "t") == 2_900_000
        cluster.clear_failpoints()
        cluster.run_command("batch", "delete", "held")
        run_beside_ingests(cluster, *arguments)
    assert count_records(cluster, "t") == kept_count


def test_a_small_deletion_succeeds_beside_a_held_snapshot_within_the_headroom(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20)
    kept_count = ingest_customers(cluster, 20_000)
    assert try_job(cluster, {"kind": "sort", "dataset": "t", "key": ["value"], "rounds": 1})["state"] == "refused"
    ingest_random_values(cluster, "large", 4_000_000)
    cluster.wait_until_healthy()
    limit_free_space(cluster, 2 << 20)
    cluster.run_command("dataset", "delete", "t", "--where", "customer = 7")
    assert count_records(cluster, "t") == kept_count


@pytest.mark.parametrize(
    ("row_count", "expected_error"),
    [(1_650_000, ""), (2_150_000, "keeps free for ingests"), (3_500_000, "the stored output")],
    ids=["fits", "import_too_large", "sort_too_large"],
)
def test_a_net_compaction_leaves_the_headroom(start_cluster, row_count, expected_error):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20)
    ingest_customers(cluster, row_count)
    wait_until(lambda: are_free_sizes_reported(cluster), "the leader can plan the sort for the free space")
    with check_headroom(cluster):
        result = run_beside_ingests(cluster, "compact", "t", "--net", expected_status=1 if expected_error else 0)
    assert expected_error in result.stderr
    assert count_records(cluster, "t") == row_count


def test_a_deletion_of_a_whole_group_succeeds_on_full_disks(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 64 << 20)
    configure_storage(cluster, groups_per_worker=1)
    schema = {"time": "timestamp", "value": "u64", "customer": "u8"}
    customers = pa.array(np.arange(20_000) % 100, pa.uint8())
    for seed in range(24):
        cluster.ingest_table(
            "t", generate_rows(20_000, seed, first_day=seed // 12).append_column("customer", customers), schema
        )
    cluster.wait_until_healthy()
    cluster.run_command("dataset", "compact", "t")
    assert any(group["segment_count"] > 1 for group in list_groups(cluster))
    wait_for_collection(cluster)
    limit_free_space(cluster, (64 << 20) * 19 // 1000)
    where = "time < '1970-01-02T00:00:00Z' or customer = 7"
    cluster.run_command("dataset", "delete", "t", "--where", where)
    assert count_records(cluster, "t") == 12 * 19_800
