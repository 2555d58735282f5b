"""Accepted jobs stay within the free disk space, and retries on a full disk do not use up the round budget."""

import itertools
import shutil

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import ingest_random_values, read_log, try_job
from support.data import build_table
from support.disks import fill_disk, get_mounted_directory, limit_free_space, mount_small_disks, start_on_small_disks
from support.storage import DAY_MS, SCHEMA, build_sort_job, generate_rows, ingest_rows, read_parts
from test_freeing_full_disks import wait_for_collection

TABLE = generate_rows(1_000_000, seed=2)
VALUES = TABLE["value"].to_numpy()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2)
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "40m")
    ingest_rows(cluster, "t", TABLE)
    cluster.wait_until_healthy()
    return cluster


def read_leader_log(cluster):
    return (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


def assert_exported_values(directory, expected_values):
    values = np.concatenate([part["value"].to_numpy() for part in read_parts(directory)])
    assert np.array_equal(np.sort(values), np.sort(expected_values))


@pytest.mark.parametrize("has_filters", [False, True], ids=["saved_parts", "filtered_samples"])
def test_accepted_sorts_never_fill_a_disk(cluster, has_filters):
    limit_free_space(cluster, 3 << 20)
    # The jobs share one shuffle, so their parts take four times its size.
    jobs = [build_sort_job("t") | {"name": f"sort-{index}", "rounds": 2} for index in range(4)]
    if has_filters:
        jobs = [job | {"rounds": 3, "where": f"value != {index}"} for index, job in enumerate(jobs)]
    output_directory = cluster.create_path()
    manifest_path = cluster.write_json({"stall_timeout_seconds": 20, "jobs": jobs})
    cluster.run_command("run", manifest_path, "--output", output_directory, expected_status=None)
    assert "No space left" not in read_leader_log(cluster)
    for job in jobs:
        assert_exported_values(output_directory / job["name"], VALUES)


def test_retries_on_full_disks_do_not_use_up_the_round_budget(cluster):
    # The shuffle stays in memory, and its one task writes a part to disk because of the ranks.
    job = build_sort_job("t") | {"where": f"value < {2**53}", "rank_column": True, "rounds": 3}
    output_directory = cluster.create_path()
    cluster.set_failpoint("task.round.before_start", "error")
    process = cluster.start_batch([job], output_directory)
    wait_until(lambda: "attempt_failed" in read_leader_log(cluster), "the batch is planned")
    filler_paths = [fill_disk(cluster, worker_id) for worker_id in cluster.list_process_ids("worker")]
    cluster.clear_failpoints()
    wait_until(
        lambda: process.poll() is not None or read_leader_log(cluster).count("No space left") >= 5,
        "five attempts find a full disk",
    )
    for path in filler_paths:
        path.unlink()
    (report,) = cluster.finish_batch(process, expected_status=None)["jobs"]
    assert report["state"] == "succeeded", report["error"]
    assert report["retry_bytes"] == report["round_details"][-1]["bytes_sent"]
    assert report["rounds"]["used"] == 3
    assert_exported_values(output_directory / "all", VALUES[VALUES < 2**53])


@pytest.mark.parametrize("free_bytes", [600_000, 24_000_000], ids=["too_large", "fits"])
def test_filtered_percentiles_are_checked_after_their_sample(cluster, free_bytes):
    limit_free_space(cluster, free_bytes)
    job = {"kind": "percentiles", "dataset": "t", "column": "value", "percentiles": [100], "rounds": 2}
    jobs = [job | {"name": "large", "where": "value > 1000"}, job | {"name": "small", "where": f"value < {2**53}"}]
    manifest_path = cluster.write_json({"stall_timeout_seconds": 20, "jobs": jobs})
    large, small = cluster.run_json("run", manifest_path, expected_status=None)["jobs"]
    assert "No space left" not in read_leader_log(cluster)
    assert int(small["result"]["values"][0]) == int(VALUES[VALUES < 2**53].max())
    if free_bytes < VALUES.nbytes:
        assert (large["state"], large["rounds"]["used"]) == ("refused", 1)
        assert "of disk" in large["error"]
    else:
        assert int(large["result"]["values"][0]) == int(VALUES.max())


def keep_free_space(cluster, free_sizes):
    """Leave `free_sizes`, by subdirectory, on each worker's disks, also if earlier files are still being deleted."""

    def is_reported():
        is_filled = True
        for worker_id, (name, size) in itertools.product(cluster.list_process_ids("worker"), free_sizes.items()):
            directory = get_mounted_directory(cluster, worker_id) / name
            excess_bytes = shutil.disk_usage(directory).free - size
            if excess_bytes > 32 << 10:
                with (directory / "filler").open("ab") as file:  # A new file would let the worker report an empty disk.
                    file.write(bytes(excess_bytes))
                is_filled = False
        workers = cluster.run_json("storage", "status")["workers"]
        return is_filled and all(
            abs(worker["free_disk_bytes"] - sum(free_sizes.values())) < 300_000 for worker in workers
        )

    wait_until(is_reported, "the workers report their free space")
    # For a second after a batch, the leader takes newly used space for scratch files that are being deleted.
    manifest_path = cluster.write_json({"jobs": [{"name": "count", "kind": "totals", "dataset": "t"}]})
    wait_until(
        lambda: (
            cluster.run_json("plan", manifest_path)["cluster"]["free_disk_bytes"] < sum(free_sizes.values()) + 300_000
        ),
        "the leader plans with the reported free space",
    )


@pytest.mark.parametrize("has_added_disk", [False, True], ids=["equal_disks", "added_disk"])
@pytest.mark.parametrize(
    "fields",
    [{"kind": "sort", "key": ["value"]}, {"kind": "totals", "group_by": ["value"], "order_by": "count", "limit": 1}],
    ids=["sort", "totals"],
)
def test_an_accepted_shuffle_fits_on_several_disks(start_cluster, tmp_path, fields, has_added_disk):
    disk_bytes = (72 if has_added_disk else 18) << 20
    cluster = start_on_small_disks(start_cluster, 2, 8 * disk_bytes, disk_count=8, memory="32MiB", thread_count=2)
    for seed in range(16):
        ingest_random_values(cluster, "t", 500_000, seed=seed)
    cluster.wait_until_healthy()

    if has_added_disk:  # The first disk alone is too small, and so is an equal share of each.
        cluster.run_command("dataset", "compact", "t")
        keep_free_space(cluster, {f"disk-{index}": (5 if index else 40) << 20 for index in range(8)})
    report = try_job(cluster, fields | {"dataset": "t"}, "--output", tmp_path / "output", stall_timeout_seconds=10)
    assert report["state"] == "succeeded", report["error"]
    assert not any("No space left" in read_log(cluster, name) for name in ("coordinator-0", "worker-0", "worker-1"))


@pytest.mark.parametrize(
    ("has_summaries", "free_bytes", "expected_state"),
    [
        (False, 7_700_000, "refused"),  # The shuffle fits, but not the spills.
        (False, 16 << 20, "succeeded"),
        (True, 2_200_000, "refused"),  # The summaries need no shuffle, but their rows spill.
        (True, 7_700_000, "succeeded"),
    ],
)
def test_an_incremental_grouped_job_succeeds_or_is_refused(start_cluster, has_summaries, free_bytes, expected_state):
    cluster = start_on_small_disks(start_cluster, 2, 96 << 20, memory="32MiB")
    random = np.random.default_rng(1)
    values = []

    def ingest_day(row_count):
        values.append(random.integers(0, 2**63, row_count))
        table = build_table(SCHEMA, {"time": np.full(row_count, len(values) * DAY_MS), "value": values[-1]})
        ingest_rows(cluster, "t", table)
        cluster.wait_until_healthy()

    job = {"kind": "totals", "dataset": "t", "group_by": ["value"], "order_by": "count", "limit": 1}
    job["where"] = "value > 1000"  # Without a filter, the worst case of the shuffle refuses it first.
    ingest_day(900_000)  # A job with over a million groups keeps no summaries.
    cluster.run_command("dataset", "compact", "t")
    wait_for_collection(cluster)
    if has_summaries:
        assert try_job(cluster, job, incremental=True)["state"] == "succeeded"
        ingest_day(1000)
    keep_free_space(cluster, {"": free_bytes})
    report = try_job(cluster, job, incremental=True, stall_timeout_seconds=10)
    assert report["state"] == expected_state, report["error"]
    if expected_state == "succeeded":
        assert report["reuse"]["reused_record_count"] == (900_000 if has_summaries else 0)
        assert report["result"]["rows"] == [{"value": np.concatenate(values).min(), "count": 1}]
