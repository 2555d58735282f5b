"""Accepted jobs stay within the free disk space, and retries on a full disk do not use up the round budget."""

import itertools

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import ingest_random_values, read_log, try_job
from support.disks import fill_disk, limit_free_space, mount_small_disks, start_on_small_disks
from support.storage import build_sort_job, generate_rows, ingest_rows, read_parts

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

    def try_fill_disks():  # The first disk alone is too small, and so is an equal share of each.
        for worker_id, index in itertools.product(cluster.list_process_ids("worker"), range(8)):
            fill_disk(cluster, worker_id, (5 if index else 40) << 20, f"disk-{index}")
        return all(worker["free_disk_bytes"] < 80 << 20 for worker in cluster.run_json("storage", "status")["workers"])

    if has_added_disk:
        cluster.run_command("dataset", "compact", "t")
        wait_until(try_fill_disks, "the workers report their free space")
    report = try_job(cluster, fields | {"dataset": "t"}, "--output", tmp_path / "output", stall_timeout_seconds=10)
    assert report["state"] == "succeeded", report["error"]
    assert not any("No space left" in read_log(cluster, name) for name in ("coordinator-0", "worker-0", "worker-1"))
