"""All running jobs share the workers' free disk space: work that does not fit waits or is refused."""

import json
import signal
import subprocess

import numpy as np
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.disks import get_mounted_directory, limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.storage import read_parts

SCHEMA = {"value": "u64"}
VALUES = np.random.default_rng(1).integers(0, 2**63, 1_500_000)
SHUFFLE_BYTES = VALUES.nbytes
WORKER_COUNT = 2
DATASETS = ["a", "b", "c", "d"]
SELECTIVE_TOTALS = {"name": "few", "kind": "totals", "dataset": "a", "group_by": ["value"], "where": f"value < {2**50}"}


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
    "fields",
    [
        build_sort("a") | {"rank_column": True},
        {"kind": "percentiles", "column": "value", "percentiles": [50], "rounds": 2},
        {"kind": "totals", "group_by": ["value"]},
    ],
    ids=["ranked_sort", "percentiles", "grouped_shuffle"],
)
def test_a_job_that_cannot_fit_is_refused_alone(cluster, fields):
    leave_space_for_shuffles(cluster, 0.5)
    job = fields | {"name": "large", "dataset": "a"}
    jobs = [job, job | {"name": "small", "where": f"value < {2**53}"}]
    report = cluster.run_batch(jobs, cluster.create_path(), expected_status=3)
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


def test_ranked_sorts_that_fit_one_at_a_time_are_accepted(cluster):
    leave_space_for_shuffles(cluster, 3.2)
    jobs = [build_sort("a") | {"name": f"sort-{index}", "rank_column": True} for index in range(3)]
    output_directory = cluster.create_path()
    report = cluster.run_batch(jobs, output_directory, expected_status=None)
    assert list_outcomes(report) == [("succeeded", False)] * 3
    for job in jobs:
        values = np.concatenate([part["value"].to_numpy() for part in read_parts(output_directory / job["name"])])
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


def test_small_grouped_outputs_are_not_refused(cluster):
    # The columns are equal, so 1,000 of the million possible groups exist.
    schema = {"first": "u64", "second": "u64"}
    cluster.ingest_table("pairs", build_table(schema, dict.fromkeys(schema, np.tile(VALUES[:1000], 500))), schema)
    cluster.wait_until_healthy()
    leave_space_for_shuffles(cluster, 3)
    job = {"kind": "totals", "dataset": "pairs", "group_by": list(schema)}
    report = cluster.run_batch([job | {"name": f"job-{index}"} for index in range(6)], expected_status=None)
    assert list_outcomes(report) == [("succeeded", False)] * 6


@pytest.mark.parametrize("priority", [0, 10])
def test_a_paused_client_does_not_block_other_batches(cluster, priority):
    leave_space_for_shuffles(cluster, 2.5)
    failpoint_path = cluster.set_failpoint("task.round.before_start", "once sleep 1000")
    client = cluster.start_batch([build_sort("a")], cluster.create_path())
    cluster.wait_for_failpoint(failpoint_path)
    client.send_signal(signal.SIGSTOP)
    try:
        job = SELECTIVE_TOTALS | {"priority": priority, "deadline_seconds": 60}
        report = cluster.run_batch([job], cluster.create_path(), expected_status=None)
    finally:
        client.send_signal(signal.SIGCONT)
    assert list_outcomes(report) == list_outcomes(cluster.finish_batch(client)) == [("succeeded", False)]


@pytest.mark.parametrize("priority", [0, 10])
def test_a_long_batch_does_not_keep_the_scratch_space(cluster, priority):
    leave_space_for_shuffles(cluster, 2)
    cluster.set_failpoint("task.round.before_start", "sleep 500")
    manifest_path = cluster.write_json({"jobs": [SELECTIVE_TOTALS | {"name": f"job-{index}"} for index in range(40)]})
    cluster.run_command("run", manifest_path, "--run-id", "long", "--no-wait")
    cluster.run_batch([SELECTIVE_TOTALS | {"priority": priority}])
    states = [job["state"] for job in cluster.run_json("batch", "show", "long", expected_status=None)["jobs"]]
    assert states.count("succeeded") < 30


def test_ascending_priorities_neither_overcommit_the_disks_nor_block_a_small_job(cluster):
    cluster.ingest_table("small", build_table(SCHEMA, {"value": VALUES[:100]}), SCHEMA)
    cluster.wait_until_healthy()
    leave_space_for_shuffles(cluster, 2.4)
    clients, gates = [], []
    for priority, dataset in enumerate(DATASETS[:3]):
        if priority < 2:
            gates.append(FailpointGate(cluster, "round.before_open"))
        clients.append(cluster.start_batch([build_sort(dataset) | {"priority": priority}], cluster.create_path()))
        if priority < 2:
            gates[-1].wait_for_thread()
    wait_until(lambda: len(cluster.run_json("batch", "list")["batches"]) == 3, "all sorts are planned")
    last_batch_id = cluster.run_json("batch", "list")["batches"][0]["batch_id"]
    cluster.run_batch([build_sort("small") | {"deadline_seconds": 60}], cluster.create_path())
    (last_job,) = cluster.run_json("batch", "show", last_batch_id, expected_status=None)["jobs"]
    assert last_job["rounds"]["used"] == 0
    gates[-1].release_thread()
    for client in clients[1:]:
        cluster.finish_batch(client)
    gates[0].release_thread()
    cluster.finish_batch(clients[0])


def test_two_priorities_do_not_each_take_most_of_the_free_space(cluster):
    leave_space_for_shuffles(cluster, 3)
    job = {"name": "a", "kind": "percentiles", "dataset": "a", "column": "value", "percentiles": [50], "rounds": 2}
    gate = FailpointGate(cluster, "round.before_open")
    client = cluster.start_batch([job])
    gate.wait_for_thread()
    cluster.run_command("run", cluster.write_json({"jobs": [job | {"priority": 1}]}), "--run-id", "urgent", "--no-wait")
    cluster.run_batch([{"name": "count", "kind": "totals", "dataset": "a"}])  # A started plan opens a round meanwhile.
    (urgent_job,) = cluster.run_json("batch", "show", "urgent", expected_status=None)["jobs"]
    assert urgent_job["rounds"]["used"] == 0
    gate.release_thread()
    cluster.finish_batch(client)
    cluster.run_command("batch", "wait", "urgent")


def test_a_filtered_job_does_not_block_a_higher_priority(cluster):
    cluster.ingest_table("small", build_table(SCHEMA, {"value": VALUES[:20_000]}), SCHEMA)
    leave_space_for_shuffles(cluster, 1.5)
    gate = FailpointGate(cluster, "round.before_open")
    client = cluster.start_batch([SELECTIVE_TOTALS])
    gate.wait_for_thread()
    cluster.run_batch([build_sort("small") | {"priority": 10, "deadline_seconds": 60}])
    gate.release_thread()
    cluster.finish_batch(client)


def test_a_grouped_job_whose_disks_fill_after_its_probe_names_the_full_disk(cluster):
    leave_space_for_shuffles(cluster, 4)
    job = {"name": "large", "kind": "totals", "dataset": "a", "group_by": ["value"], "rounds": 2}
    gate = FailpointGate(cluster, "round.before_open")
    client = cluster.start_command("run", cluster.write_json({"stall_timeout_seconds": 10, "jobs": [job]}), "--json")
    gate.wait_for_thread()
    leave_space_for_shuffles(cluster, 2.5)
    gate.release_thread()
    (report,) = cluster.finish_batch(client, expected_status=4)["jobs"]
    assert "No space left" in report["error"] or "the disk of" in report["error"]


def test_measured_outputs_of_two_plans_share_the_free_space(cluster):
    leave_space_for_shuffles(cluster, 3.8)
    job = {"kind": "totals", "group_by": ["value"], "where": "value > 1000", "rounds": 2}
    report = cluster.run_batch([job | {"name": dataset, "dataset": dataset} for dataset in "ab"], expected_status=3)
    assert sorted(list_outcomes(report)) == [("refused", True), ("succeeded", False)]
    assert [job["result"]["record_count"] for job in report["jobs"] if "result" in job] == [len(VALUES)]


def test_filtered_totals_with_fewer_groups_than_their_sample_suggests_are_accepted(cluster):
    # The sample has one row of every 64, so all its values are distinct.
    cluster.ingest_table("runs", build_table(SCHEMA, {"value": np.repeat(VALUES[:20_000], 64)}), SCHEMA)
    cluster.wait_until_healthy()
    leave_space_for_shuffles(cluster, 0.5)
    (report,) = cluster.run_batch([SELECTIVE_TOTALS | {"dataset": "runs", "where": "value > 1000"}])["jobs"]
    assert report["result"]["record_count"] == 20_000


@pytest.mark.parametrize(
    ("fields", "shuffle_count"),
    [
        ({"kind": "percentiles", "column": "value", "percentiles": [50], "rounds": 2, "where": "value > 1000"}, 0.1),
        ({"kind": "totals", "group_by": ["value"]}, 3.2),
        ({"kind": "percentiles", "group_by": ["value"], "column": "value", "percentiles": [10, 50, 90]}, 5),
        (
            {
                "kind": "totals",
                "group_by": ["value"],
                "where": "value > 1000",
                "order_by": "count",
                "limit": 1,
                "limit_per": ["value"],
            },
            3.2,
        ),
        ({"kind": "totals", "group_by": ["value"], "where": "value > 1000"}, 0.5),
        ({"kind": "totals", "group_by": ["value"], "where": "value > 1000", "order_by": "count", "limit": 10}, 0.5),
    ],
    ids=[
        "filtered_shuffle",
        "grouped_output",
        "percentile_columns",
        "limit_per_output",
        "filtered_totals",
        "limited_totals",
    ],
)
def test_a_job_of_unknown_size_is_refused_if_it_cannot_fit(cluster, fields, shuffle_count):
    leave_space_for_shuffles(cluster, shuffle_count)
    job = fields | {"name": "large", "dataset": "a"}
    manifest = {"stall_timeout_seconds": 5, "jobs": [job, job | {"name": "small", "where": f"value < {2**53}"}]}
    result = cluster.run_command("run", cluster.write_json(manifest), "--json", expected_status=None)
    assert list_outcomes(json.loads(result.stdout)) == [("refused", True), ("succeeded", False)]
    assert result.returncode == 3


@pytest.mark.parametrize("shuffle_count", [2.7, 2.9, 3.1, 3.3, 3.5])
def test_a_grouped_output_near_the_limit_succeeds_or_is_refused(cluster, shuffle_count):
    leave_space_for_shuffles(cluster, shuffle_count)
    job = {"name": "large", "kind": "totals", "dataset": "a", "group_by": ["value"]}
    report = cluster.run_json("run", cluster.write_json({"jobs": [job]}), expected_status=None)
    assert list_outcomes(report) in ([("refused", True)], [("succeeded", False)]), report["jobs"][0]["error"]
