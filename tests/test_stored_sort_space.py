"""A stored sort is either refused or gets the disk space for its output."""

import numpy as np
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.disks import get_mounted_directory, limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.storage import read_parts

ROW_COUNT = 500_000


@pytest.mark.parametrize("round_budget", [2, 3])
def test_a_sort_whose_output_compresses_worse_than_its_input_is_refused(start_cluster, round_budget):
    cluster = start_cluster(2, "64MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "96m")
    random = np.random.default_rng(1)
    # These columns have long runs of equal values, but only in the order of the ingest.
    columns = {f"run_{index}": np.repeat(random.integers(0, 2**63, 10), ROW_COUNT // 10) for index in range(12)}
    columns["key"] = random.integers(0, 2**24, ROW_COUNT)
    schema = dict.fromkeys(columns, "u64")
    cluster.ingest_table("runs", build_table(schema, columns), schema)
    cluster.wait_until_healthy()
    job = {"name": "sorted", "kind": "sort", "dataset": "runs", "key": ["key"], "rounds": round_budget}
    limit_free_space(cluster, 8_000_000)
    manifest_path = cluster.write_json({"stall_timeout_seconds": 5, "jobs": [job]})
    (report,) = cluster.run_json("run", manifest_path, expected_status=None)["jobs"]
    assert report["state"] == "refused", report["error"]
    assert "`run --output` stores no output" in report["error"]
    output_directory = cluster.create_path()
    cluster.run_batch([job], output_directory)
    keys = np.concatenate([part["key"].to_numpy() for part in read_parts(output_directory / "sorted")])
    assert np.array_equal(keys.astype(np.int64), np.sort(columns["key"]))


def test_a_sort_whose_output_compresses_better_than_its_sample_is_accepted(start_cluster):
    cluster = start_cluster(2, "64MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "96m")
    random = np.random.default_rng(1)
    # The sample has one row of every 64, so it resembles that of the previous test.
    columns = {f"run_{index}": np.repeat(random.integers(0, 2**63, 10), ROW_COUNT // 10) for index in range(12)}
    columns["key"] = np.repeat(random.integers(0, 2**24, ROW_COUNT // 64 + 1), 64)[:ROW_COUNT]
    schema = dict.fromkeys(columns, "u64")
    cluster.ingest_table("runs", build_table(schema, columns), schema)
    cluster.wait_until_healthy()
    limit_free_space(cluster, 8_000_000)
    (report,) = cluster.run_batch([{"name": "sorted", "kind": "sort", "dataset": "runs", "key": ["key"]}])["jobs"]
    assert report["result"]["record_count"] == ROW_COUNT


def test_the_third_copy_of_another_output_leaves_space_for_an_accepted_sort(start_cluster):
    cluster = start_cluster(3, "64MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "64m")
    random = np.random.default_rng(1)
    columns = {f"key_{index}": random.integers(0, 2**64, ROW_COUNT, np.uint64) for index in range(4)}
    schema = dict.fromkeys(columns, "u64")
    cluster.ingest_table("random", build_table(schema, columns), schema)
    cluster.wait_until_healthy()
    limit_free_space(cluster, 26_000_000)  # The disks hold four copies of an output of 16 MB, but not five.
    job = {"name": "sorted", "kind": "sort", "dataset": "random", "key": ["key_0"]}
    gate = FailpointGate(cluster, "round.before_open")
    client = cluster.start_command("run", cluster.write_json({"stall_timeout_seconds": 5, "jobs": [job]}), "--json")
    gate.wait_for_thread()
    cluster.run_batch([job | {"priority": 1}])
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    wait_until(
        lambda: (
            "output_copies_deferred" in log_path.read_text()
            or cluster.get_status()["under_replicated_segment_count"] == 0
        ),
        "the third copy is deferred or complete",
    )
    gate.release_thread()
    (report,) = cluster.finish_batch(client, expected_status=None)["jobs"]
    assert report["state"] == "succeeded", report["error"]
    for worker_id in cluster.list_process_ids("worker"):
        (get_mounted_directory(cluster, worker_id) / "filler").unlink()
    cluster.wait_until_healthy()
