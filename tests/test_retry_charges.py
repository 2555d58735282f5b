"""Every repeated byte of a full shuffle is charged, and ordinary faults repeat too few to abort a job."""

import functools
import json
import shutil

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build, wait_until
from support.data import generate_flows, generate_links
from support.disks import fill_disk, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from support.open_bugs import mark_open_bug, raise_as_bug

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"]}
ONE_PART_FILTER = "src_port = 443 and bytes < 100"
CONTRACTION = {"name": "graph", "kind": "components", "dataset": "links", "plan": "contraction"}
KEY_SCHEMA = {"key": "u64", "item": "u64"}


def start_loaded_cluster(start_cluster, dataset, worker_count=3):
    cluster = start_cluster(worker_count=worker_count)
    if dataset == "flows":
        cluster.ingest_table(dataset, generate_flows(200_000), FLOW_SCHEMA)
    elif dataset == "links":
        cluster.ingest_table(dataset, generate_links(10_000), EDGE_SCHEMA)
    else:
        keys = np.random.default_rng(0).integers(2**63, size=400_000, dtype=np.uint64)
        cluster.ingest_table(dataset, pa.table({"key": keys, "item": keys % 1000}), KEY_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def hold_next_round(cluster, gate):
    """Let the round at `gate` run, and return a gate at which the next round has arrived."""
    next_gate = FailpointGate(cluster, "round.after_open")
    gate.release_thread()
    next_gate.wait_for_thread()
    return next_gate


def run_until_round(cluster, job, round_index):
    """Return the process of batch "held", and the gate that keeps the round from starting."""
    gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_command("run", cluster.write_json({"jobs": [job]}), "--json", "--run-id", "held")
    gate.wait_for_thread()
    for _ in range(round_index):
        gate = hold_next_round(cluster, gate)
    return process, gate


def get_shuffle(cluster):
    rounds = cluster.run_json("job", "show", "held.0", expected_status=None)["round_details"]
    return next((entry for entry in rounds if entry["is_full_shuffle"]), None)


def test_a_retry_that_reads_a_larger_replacement_is_one_repetition(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "flows", worker_count=4)
    # Two quarantined workers leave the scan to few outputs, and the pieces that replace one have more chunk headers.
    for worker_id in ("worker-0", "worker-2"):
        cluster.set_failpoint("task.scan.before_start", "once error", worker_id)
    cluster.run_checked_batch([SORT])
    cluster.set_failpoint("part.before_serve", "once crash")
    (report,) = cluster.run_checked_batch([SORT | {"where": ONE_PART_FILTER}])["jobs"]
    assert report["retry_bytes"] > 0


def test_one_crash_repeats_only_a_share_of_a_small_graph(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "links")
    process, gate = run_until_round(cluster, CONTRACTION, 1)
    cluster.kill_process(f"worker-{np.argmax(get_shuffle(cluster)['worker_bytes'])}")
    gate.release_thread()
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([CONTRACTION], report, None)
    shuffle = report["jobs"][0]["round_details"][0]
    assert 0 < shuffle["retry_bytes"] < shuffle["bytes_sent"]


def test_an_abort_before_a_round_names_the_retries(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "links", worker_count=2)
    cluster.set_failpoint("task.round.before_report", "once error")
    process, gate = run_until_round(cluster, CONTRACTION, 1)
    wait_until(lambda: cluster.run_json("job", "show", "held.0")["rounds"]["used"] == 2, "the retry is charged")
    gate.release_thread()
    (report,) = cluster.finish_batch(process, expected_status=4)["jobs"]
    assert 'retries repeated its full shuffle 1 times, so round "merge" would be round 4' in report["error"]


@pytest.mark.parametrize("fields", [{"rounds": 2}, {"where": ONE_PART_FILTER}], ids=["no_spare_round", "one_part"])
def test_waiting_parts_survive_rolling_restarts(start_cluster, fields):
    cluster = start_loaded_cluster(start_cluster, "flows")
    manifest = {"jobs": [SORT | fields]}
    # Without an exporter, the parts wait on their workers.
    send_request(cluster, "put", "/v1/batches/held", {"manifest": manifest, "is_streaming": True})
    wait_until(lambda: (get_shuffle(cluster) or {}).get("finished_task_count"), "a part is ready")
    for _ in range(2):
        cluster.run_command("cluster", "restart")
    output_directory = cluster.create_path()
    report = cluster.run_json("run", cluster.write_json(manifest), "--run-id", "held", "--output", output_directory)
    cluster.oracle.check_batch(manifest["jobs"], report, output_directory)


def test_the_input_of_a_task_is_charged_after_its_worker_dies(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "links")
    job = CONTRACTION | {"plan": "single"}
    failpoint_paths = {
        worker_id: cluster.set_failpoint("task.round.before_report", "once sleep 600000", worker_id)
        for worker_id in cluster.list_process_ids("worker")
    }
    report_path = cluster.set_failpoint("task.after_interim_report", "once sleep 0")
    process = cluster.start_batch([job])
    (worker_id,) = wait_until(
        lambda: [name for name, path in failpoint_paths.items() if not path.exists()], "the task has read its input"
    )
    cluster.wait_for_failpoint(report_path)
    cluster.clear_failpoints()
    cluster.kill_process(worker_id)
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([job], report, None)
    assert report["jobs"][0]["retry_bytes"] > 0


@pytest.mark.parametrize("kind", ["f2", "distinct"])
def test_netting_every_key_is_a_full_shuffle(start_cluster, kind):
    cluster = start_loaded_cluster(start_cluster, "keys")
    for epsilon, expected_count in ((0.001, 1), (0.2, 0)):
        job = {"name": kind, "kind": kind, "dataset": "keys", "key": ["key"], "epsilon": epsilon}
        (report,) = cluster.run_checked_batch([job])["jobs"]
        large_rounds = [entry for entry in report["round_details"] if entry["bytes_sent"] > 4 * 400_000]
        assert report["rounds"]["full_shuffles"] == len(large_rounds) == expected_count
        (plan,) = cluster.run_json("plan", cluster.write_json({"jobs": [job]}))["jobs"]
        assert plan["rounds"]["full_shuffles"] >= expected_count


@pytest.mark.parametrize(
    "fields",
    [{"kind": "totals", "group_by": ["key"], "distinct": ["item"]}, {"kind": "sort", "key": ["key"], "rounds": 2}],
    ids=["totals", "sort"],
)
def test_a_repair_of_every_part_is_no_retry(start_cluster, fields):
    cluster = start_loaded_cluster(start_cluster, "keys")
    manifest_path = cluster.write_json({"jobs": [{"name": "job", "dataset": "keys"} | fields]})
    output_directory = cluster.create_path()
    cluster.run_command("run", manifest_path, "--run-id", "night", "--output", output_directory)

    def read_parts():
        return [path.read_bytes() for path in sorted(output_directory.rglob("part-*"))]

    expected_parts = read_parts()
    for path in list(output_directory.rglob("part-*")):
        path.unlink()
    # The scheduler runs before the client can report a missing part.
    cluster.set_failpoint("round.after_add_stage", "sleep 200")
    (report,) = cluster.run_json("batch", "repair", "night", "--output", output_directory)["jobs"]
    assert expected_parts and read_parts() == expected_parts
    shuffles = [entry for entry in report["round_details"] if entry["is_full_shuffle"]]
    assert shuffles and all(entry["retry_bytes"] < entry["bytes_sent"] for entry in shuffles)


def test_stored_parts_avoid_full_disks(start_cluster):
    cluster = start_cluster(worker_count=4)
    full_ids = ["worker-0", "worker-1"]
    mount_small_disks(cluster, full_ids, "32m")
    cluster.ingest_table("flows", generate_flows(20_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    for worker_id in full_ids:
        fill_disk(cluster, worker_id, 500_000)

    def count_full_disks():
        return sum(worker["free_disk_bytes"] < 2**20 for worker in cluster.run_json("storage", "status")["workers"])

    wait_until(lambda: count_full_disks() == len(full_ids), "the workers report their full disks")
    # The worker of a sort's only task depends on the hash of its parameters.
    for index in range(12):
        job = SORT | {"rounds": 2, "where": f"src_port between {40_000 + index} and {41_000 + index}"}
        (report,) = cluster.run_batch([job])["jobs"]
        shuffle = report["round_details"][1]
        assert shuffle["bytes_sent"] > 0 and not any(shuffle["worker_bytes"][: len(full_ids)])


@pytest.mark.parametrize("extends_timeout", [False, True])
def test_many_workers_retry_nothing_without_a_fault(start_cluster, request, extends_timeout):
    worker_count = 8 if is_sanitized_build() else 64
    cluster = start_loaded_cluster(start_cluster, "flows", worker_count)
    if extends_timeout:
        cluster.set_failpoint("membership.extend_timeout", "enable")
    (report,) = cluster.run_batch([SORT])["jobs"]
    if not extends_timeout and "attempts_lost" in (cluster.cluster_directory / "logs/coordinator-0.log").read_text():
        reason = "an overloaded host delays heartbeats, which looks like a pause"
        request.applymarker(mark_open_bug(reason, is_strict=False))
    with raise_as_bug():
        assert sum(entry["retry_count"] for entry in report["round_details"]) == 0


def test_a_retry_is_charged_if_the_leader_dies_before_its_next_checkpoint(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "flows")
    # The invalid job's outcome blocks the thread that writes the checkpoints.
    outcome_gate = FailpointGate(cluster, "job.before_store_outcome")
    round_gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_batch([SORT, SORT | {"name": "invalid", "dataset": "absent"}])
    outcome_gate.wait_for_thread()
    round_gate.wait_for_thread()
    round_gate = hold_next_round(cluster, round_gate)
    error_path = cluster.set_failpoint("task.round.before_report", "once error")
    barrier_path = cluster.set_failpoint("round.after_barrier", "once sleep 0")
    round_gate.release_thread()
    cluster.wait_for_failpoint(error_path)
    cluster.wait_for_failpoint(barrier_path)
    cluster.kill_process("coordinator-0")
    outcome_gate.release_thread()
    cluster.start_process("coordinator-0")
    assert cluster.finish_batch(process, expected_status=None)["jobs"][0]["retry_bytes"] > 0


def wait_for_blocked_worker(failpoint_paths):
    """Return the ID of the worker that has reached its failpoint."""
    return wait_until(
        lambda: next((name for name, path in failpoint_paths.items() if not path.exists()), None), "a task is blocked"
    )


def block_only_shuffle_task(cluster, job, failpoint_name):
    """Start a sort with one part, and return its process and the worker whose task is at the failpoint."""
    process, gate = run_until_round(cluster, job, 1)
    failpoint_paths = {
        worker_id: cluster.set_failpoint(failpoint_name, "once sleep 600000", worker_id)
        for worker_id in cluster.list_process_ids("worker")
    }
    gate.release_thread()
    worker_id = wait_for_blocked_worker(failpoint_paths)
    cluster.clear_failpoints()
    return process, worker_id


@pytest.mark.parametrize("kills_leader", [False, True])
@pytest.mark.parametrize("has_read_input", [False, True])
def test_a_lost_task_is_charged_once_if_it_had_started(start_cluster, has_read_input, kills_leader):
    cluster = start_loaded_cluster(start_cluster, "flows")
    job = SORT | {"where": ONE_PART_FILTER, "rounds": 2 + has_read_input}
    failpoint_name = "task.round.before_report" if has_read_input else "task.round.before_start"
    process, worker_id = block_only_shuffle_task(cluster, job, failpoint_name)
    for process_id in [cluster.wait_for_leader()] * kills_leader + [worker_id]:
        cluster.kill_process(process_id)
    cluster.run_command("cluster", "up")
    batch = cluster.finish_batch(process)
    cluster.oracle.check_batch([job], batch, None)
    (report,) = batch["jobs"]
    assert report["rounds"]["used"] == job["rounds"]
    assert report["retry_bytes"] // report["round_details"][1]["bytes_sent"] == has_read_input


@pytest.mark.parametrize("failpoint_name", ["round.before_checkpoint", "round.after_checkpoint"])
def test_a_failover_before_the_input_permits_charges_nothing(start_cluster, failpoint_name):
    cluster = start_loaded_cluster(start_cluster, "flows")
    job = SORT | {"rounds": 2}
    gate = FailpointGate(cluster, failpoint_name)
    process = cluster.start_batch([job])
    gate.wait_for_thread()
    cluster.kill_process(cluster.wait_for_leader())
    gate.release_thread()
    cluster.run_command("cluster", "up")
    batch = cluster.finish_batch(process)
    cluster.oracle.check_batch([job], batch, None)
    assert batch["jobs"][0]["round_details"][1]["retry_bytes"] == 0


def test_no_restart_lowers_the_reported_retry_bytes(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "flows")
    manifest = {"jobs": [SORT | {"rounds": 20, "where": ONE_PART_FILTER}]}
    send_request(cluster, "put", "/v1/batches/held", {"manifest": manifest, "is_streaming": True})
    reported_sizes = []

    def has_repeated_shuffle(expected_count):
        shuffle = wait_until(lambda: get_shuffle(cluster), "the shuffle has started")
        reported_sizes.append(shuffle["retry_bytes"])
        return shuffle["finished_task_count"] and len(set(reported_sizes)) > expected_count

    for restart_count in range(4):
        wait_until(functools.partial(has_repeated_shuffle, restart_count), "the part is computed")
        cluster.run_command("cluster", "down")
        for directory in list(cluster.cluster_directory.rglob("scratch")):
            shutil.rmtree(directory)
        cluster.run_command("cluster", "up")
    assert reported_sizes == sorted(reported_sizes)


def test_a_sort_without_a_spare_round_survives_a_decommission(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "flows", worker_count=4)
    manifest = {"jobs": [SORT | {"rounds": 2, "where": ONE_PART_FILTER}]}
    # Without an exporter, the part waits on its worker.
    send_request(cluster, "put", "/v1/batches/held", {"manifest": manifest, "is_streaming": True})
    wait_until(lambda: (get_shuffle(cluster) or {}).get("finished_task_count"), "the part is ready")
    wait_until(lambda: any(get_shuffle(cluster)["worker_bytes"]), "the report names the part's worker")
    worker_index = np.argmax(get_shuffle(cluster)["worker_bytes"])
    decommission = cluster.start_command("cluster", "decommission", f"worker-{worker_index}")

    def get_drain_state():
        state = json.loads(send_request(cluster, "post", f"/v1/workers/{worker_index}/drain")[1])
        return state["remaining_segment_count"] == 0 and state

    state = wait_until(get_drain_state, "the worker's segments have moved")
    assert state["is_needed_by_jobs"] and not state["is_finished"]
    arguments = ["--run-id", "held", "--output", cluster.create_path()]
    (report,) = cluster.run_json("run", cluster.write_json(manifest), *arguments, expected_status=None)["jobs"]
    assert report["state"] == "succeeded", report["error"]
    cluster.finish_command(decommission)
