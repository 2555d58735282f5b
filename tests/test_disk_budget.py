"""All running jobs share the workers' free disk space: work that does not fit waits or is refused."""

import json
import subprocess

import numpy as np
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.disks import get_mounted_directory, limit_free_space, mount_small_disks
from support.storage import read_parts

SCHEMA = {"value": "u64"}
VALUES = np.random.default_rng(1).integers(0, 2**63, 1_500_000)
SHUFFLE_BYTES = VALUES.nbytes
WORKER_COUNT = 2
DATASETS = ["a", "b", "c", "d"]


def build_sort(dataset):
    # Without a spare round, no shuffle stays in memory.
    return {"name": dataset, "kind": "sort", "dataset": dataset, "key": ["value"], "rounds": 2}


def leave_space_for_shuffles(cluster, shuffle_count):
    limit_free_space(cluster, int(shuffle_count * SHUFFLE_BYTES / WORKER_COUNT))


def list_outcomes(report):
    return [(job["state"], "of disk" in (job["error"] or "")) for job in report["jobs"]]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(WORKER_COUNT, "32MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "96m")
    path = cluster.write_table(build_table(SCHEMA, {"value": VALUES}))
    for dataset in DATASETS:
        cluster.run_command("ingest", dataset, path, "--schema", cluster.write_schema(SCHEMA))
    cluster.wait_until_healthy()
    return cluster


@pytest.mark.parametrize(
    ("fields", "is_streamed", "shuffle_count"),
    [
        (build_sort("a") | {"rank_column": True}, True, 0.5),
        ({"kind": "percentiles", "column": "value", "percentiles": [50], "rounds": 2}, True, 0.5),
        ({"kind": "totals", "group_by": ["value"]}, True, 0.5),
        ({"kind": "totals", "group_by": ["value"]}, False, 3.2),
    ],
    ids=["ranked_sort", "percentiles", "grouped_shuffle", "grouped_output"],
)
def test_a_job_that_cannot_fit_is_refused_alone(cluster, fields, is_streamed, shuffle_count):
    leave_space_for_shuffles(cluster, shuffle_count)
    job = fields | {"name": "large", "dataset": "a"}
    jobs = [job, job | {"name": "small", "where": f"value < {2**53}"}]
    report = cluster.run_batch(jobs, cluster.create_path() if is_streamed else None, expected_status=3)
    assert list_outcomes(report) == [("refused", True), ("succeeded", False)]


def test_stored_sorts_of_two_datasets_share_the_free_space(cluster):
    leave_space_for_shuffles(cluster, 3.5)
    report = cluster.run_batch([build_sort("a"), build_sort("b")], expected_status=3)
    assert list_outcomes(report) == [("succeeded", False), ("refused", True)]


def test_the_output_of_a_running_batch_is_not_free_space(cluster):
    leave_space_for_shuffles(cluster, 3.5)
    worker_ids = cluster.list_process_ids("worker")
    for worker_id in worker_ids:
        cluster.pause_process(worker_id)
    process = cluster.start_batch([build_sort("a")])
    wait_until(lambda: len(cluster.run_json("batch", "list")["batches"]) == 1, "the first batch is planned")
    second_process = cluster.start_batch([build_sort("b")])
    wait_until(lambda: len(cluster.run_json("batch", "list")["batches"]) == 2, "the second batch is planned")
    for worker_id in worker_ids:
        cluster.resume_process(worker_id)
    assert list_outcomes(cluster.finish_batch(second_process, expected_status=3)) == [("refused", True)]
    assert list_outcomes(cluster.finish_batch(process)) == [("succeeded", False)]


@pytest.mark.parametrize("batch_count", [1, 4])
def test_sorts_in_key_windows_do_not_overcommit_the_disks(cluster, batch_count):
    leave_space_for_shuffles(cluster, 0.6)
    jobs = [build_sort(dataset) for dataset in DATASETS]
    output_directory = cluster.create_path()
    processes = [cluster.start_batch(jobs[index::batch_count], output_directory) for index in range(batch_count)]
    for process in processes:
        cluster.finish_batch(process)
    for dataset in DATASETS:
        values = np.concatenate([part["value"].to_numpy() for part in read_parts(output_directory / dataset)])
        assert np.array_equal(values.astype(np.int64), np.sort(VALUES))
    assert "No space left" not in (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


def test_an_export_to_a_disk_of_the_workers_is_counted(cluster):
    leave_space_for_shuffles(cluster, 0.5)
    output_directory = get_mounted_directory(cluster, "worker-0") / "exports"
    output_directory.mkdir()
    namespace = ["nsenter", f"--target={cluster.get_pid('worker-0')}", "--user", "--mount", "--preserve-credentials"]
    options = ["--json", "--output", cluster.get_data_directory("worker-0") / "exports"]
    command = cluster.build_command("run", cluster.write_json({"jobs": [build_sort("a")]}), *options)
    result = subprocess.run(
        [*namespace, *command], env=cluster.environment, capture_output=True, timeout=120, check=False
    )
    assert list_outcomes(json.loads(result.stdout)) == [("refused", True)]
    assert not list(output_directory.rglob("part-*"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the planner does not know what a filter selects")
def test_a_filtered_job_that_cannot_fit_is_refused(cluster):
    leave_space_for_shuffles(cluster, 0.1)
    job = {"name": "median", "kind": "percentiles", "dataset": "a", "column": "value", "percentiles": [50]}
    manifest = {"stall_timeout_seconds": 5, "jobs": [job | {"rounds": 2, "where": "value > 1000"}]}
    process = cluster.start_command("run", cluster.write_json(manifest), "--json")
    report = json.loads(process.communicate(timeout=120)[0])
    assert report["jobs"][0]["state"] != "aborted"
