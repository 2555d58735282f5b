"""Open bugs of work on disks that are partly full."""

import time

import numpy as np
import pyarrow as pa
import pytest
from support.commands import count_records, ingest_random_values, try_command, try_job, write_text
from support.disks import limit_free_space, mount_small_disks
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.storage import configure_storage, generate_rows, list_groups
from test_freeing_full_disks import wait_for_collection

TOTALS_JOB = {"kind": "totals", "dataset": "t", "group_by": ["value"]}


def start_on_small_disks(start_cluster, worker_count, worker_bytes, disk_count=1, **keywords):
    """Return a cluster in which the `disk_count` disks of each worker have `worker_bytes` together."""
    cluster = start_cluster(worker_count, options=["--disks", disk_count] * (disk_count > 1), **keywords)
    names = [f"disk-{index}" for index in range(disk_count)] if disk_count > 1 else [""]
    mount_small_disks(cluster, cluster.list_process_ids("worker"), str(worker_bytes // disk_count), names)
    return cluster


def find_ingest_error(cluster, is_finished, timeout_seconds):
    """Ingest single records until one fails, `is_finished()` or the timeout. Return the error, or None."""
    deadline = time.monotonic() + timeout_seconds
    while not is_finished() and time.monotonic() < deadline:
        result = try_command(cluster, "ingest", "other", write_text(cluster, f"n\n{time.monotonic_ns()}\n"))
        if result.returncode != 0:
            return result.stderr
        time.sleep(0.2)
    return None


@mark_open_bug("a shuffle file is striped over only a few disks", is_strict=False)
@pytest.mark.parametrize(
    "job",
    [{"kind": "sort", "dataset": "t", "key": ["value"]}, TOTALS_JOB | {"order_by": "count", "limit": 1}],
    ids=["sort", "totals"],
)
def test_an_accepted_shuffle_fits_on_several_disks(start_cluster, tmp_path, job):
    cluster = start_on_small_disks(start_cluster, 2, 144 << 20, disk_count=8, memory="32MiB", thread_count=2)
    for seed in range(16):
        ingest_random_values(cluster, "t", 500_000, seed=seed)
    cluster.wait_until_healthy()
    report = try_job(cluster, job, "--output", tmp_path / "output", stall_timeout_seconds=10)
    with raise_as_bug():
        assert report["state"] in ("succeeded", "refused"), report["error"]


@mark_open_bug("the space check omits the spills of a grouped job that keeps summaries")
def test_an_incremental_grouped_job_that_cannot_fit_is_refused(start_cluster, tmp_path):
    cluster = start_on_small_disks(start_cluster, 2, 96 << 20, memory="32MiB")
    ingest_random_values(cluster, "t", 900_000)  # A job with over a million groups keeps no summaries.
    cluster.wait_until_healthy()
    limit_free_space(cluster, 7_700_000)  # Enough for the shuffle, but not for its spills.
    report = try_job(
        cluster,
        TOTALS_JOB | {"order_by": "count", "limit": 1},
        "--output",
        tmp_path / "output",
        incremental=True,
        stall_timeout_seconds=5,
    )
    with raise_as_bug():
        assert report["state"] in ("succeeded", "refused"), report["error"]


@mark_open_bug("a merge of groups copies members between disks without a space check", is_strict=False)
def test_a_merge_of_groups_leaves_space_for_ingests(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 64 << 20, disk_count=4)
    configure_storage(cluster, groups_per_worker=1000)
    for seed in range(25):
        ingest_random_values(cluster, "t", 240_000, seed=seed)  # Together they fill 80% of each worker.
    cluster.wait_until_healthy()
    group_count = len(list_groups(cluster))
    configure_storage(cluster, groups_per_worker=8)

    def are_disks_full():
        return all(
            worker["free_disk_bytes"] < 2.5 * 2**20 for worker in cluster.run_json("storage", "status")["workers"]
        )

    poll_until(lambda: len(list_groups(cluster)) < group_count / 2 or are_disks_full(), 20)
    path = cluster.write_table(pa.table({"value": np.random.default_rng(1).integers(0, 2**63, 240_000)}))
    result = try_command(cluster, "ingest", "other", path)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


def ingest_customers(cluster, row_count):
    """Store records of 9 bytes. Each segment has all 100 customers."""
    random = np.random.default_rng(1)
    columns = {
        "value": random.integers(0, 2**64, row_count, np.uint64),
        "customer": random.integers(0, 100, row_count, np.uint8),
    }
    cluster.ingest_table("t", pa.table(columns), {"value": "u64", "customer": "u8"})
    cluster.wait_until_healthy()


@pytest.mark.parametrize(
    ("row_count", "arguments"),
    [
        pytest.param(
            3_850_000,
            ["delete", "t", "--where", "customer = 7"],
            marks=mark_open_bug("a deletion books no space, and fills the disks for 5 s", is_strict=False),
        ),
        pytest.param(2_800_000, ["compact", "t", "--net"], marks=mark_open_bug("a net compaction books no space")),
    ],
    ids=["delete", "net"],
)
def test_a_rewrite_leaves_space_for_ingests(start_cluster, row_count, arguments):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20)
    ingest_customers(cluster, row_count)
    process = cluster.start_command("dataset", *arguments)
    error = find_ingest_error(cluster, lambda: process.poll() is not None, 200)
    with raise_as_bug():
        assert error is None


@mark_open_bug("a deletion books no space for the files that a snapshot keeps")
def test_a_deletion_beside_a_held_snapshot_leaves_space_for_ingests(start_cluster):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20)
    ingest_customers(cluster, 2_900_000)
    assert try_job(cluster, {"kind": "sort", "dataset": "t", "key": ["value"], "rounds": 1})["state"] == "refused"
    try_command(cluster, "dataset", "delete", "t", "--where", "customer = 7")
    error = find_ingest_error(cluster, lambda: False, 15)
    with raise_as_bug():
        assert error is None


@mark_open_bug("a separation fails if the filter matches a whole group")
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
    result = try_command(cluster, "dataset", "delete", "t", "--where", where)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
    assert count_records(cluster, "t") == 12 * 19_800
