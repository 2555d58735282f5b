"""Open bugs. Each test fails on its last assertion, and the cluster's timeouts bound every wait."""

import concurrent.futures
import contextlib
import http.client
import json
import re

import pytest
from support.cluster import wait_until
from support.data import build_table, generate_flows
from support.etcd import MEMBER_IDS, EtcdHistory, encode_text
from support.exports import make_sort_job, read_manifest
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug
from test_retry_charges import CONTRACTION, start_loaded_cluster

from bench.oracle import FLOW_SCHEMA


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(options=["--export-root", tmp_path / "machines"])
    cluster.ingest_table("flows", generate_flows(2_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def make_run_command(cluster, batch_id, output_directory):
    return ["run", cluster.write_json({"jobs": [make_sort_job()]}), "--run-id", batch_id, "--output", output_directory]


def test_a_job_whose_client_dies_succeeds_only_once_its_export_is_published(cluster, tmp_path):
    cluster.run_command(*make_run_command(cluster, "old", tmp_path / "output"))
    failpoint_path = cluster.set_failpoint("export.after_commit", "once crash")
    process = cluster.start_command(*make_run_command(cluster, "new", tmp_path / "output"))
    cluster.wait_for_failpoint(failpoint_path)
    cluster.finish_command(process, expected_status=None)
    cluster.set_failpoint("job.expire_client", "enable")
    (report,) = cluster.run_json("batch", "wait", "new", expected_status=None)["jobs"]
    assert (report["state"], read_manifest(tmp_path / "output/sorted")["batch_id"]) == ("committed", "old")
    (report,) = cluster.run_json("batch", "wait", "new", "--output", tmp_path / "output")["jobs"]
    assert (report["state"], read_manifest(tmp_path / "output/sorted")["batch_id"]) == ("succeeded", "new")


def test_unreported_input_is_charged_after_its_worker_dies(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "links")
    cluster.ignore_host_stalls()  # The task must stay on its first worker.
    gates = {
        worker["id"]: FailpointGate(cluster, f"task.round.before_start@{worker['pid']}")
        for worker in cluster.list_processes("worker")
    }
    process = cluster.start_batch([CONTRACTION | {"plan": "single"}])

    def find_blocked_worker():
        for worker_id, gate in gates.items():
            gate.descriptor = gate.try_open_writer()
            if gate.descriptor:
                return worker_id
        return None

    worker_id = wait_until(find_blocked_worker, "the round's only task starts")
    for gate in gates.values():
        gate.path.unlink()
    cluster.set_failpoint("task.before_send_report", "sleep 600000", worker_id)
    failpoint_path = cluster.set_failpoint("task.round.before_report", "once sleep 600000", worker_id)
    gates[worker_id].release_thread()
    cluster.wait_for_failpoint(failpoint_path)  # The task has read its whole input.
    cluster.kill_process(worker_id)
    cluster.clear_failpoints()  # The heartbeat timeout decays again, so that the leader detects the kill.
    (report,) = cluster.finish_batch(process)["jobs"]
    assert report["retry_bytes"] > 0


@mark_open_bug("etcd compacts no raft entry for 30 s after a rejoin")
def test_etcds_leader_frees_old_raft_entries_after_a_member_rejoins(start_cluster):
    cluster = start_cluster(1, coordinator_count=3)
    cluster.wait_until_healthy()
    history, leader_id = EtcdHistory(cluster), cluster.wait_for_leader("metadata")
    follower_id = min(set(MEMBER_IDS) - {leader_id})

    def send_requests(count, method, path, body=None):
        connection = http.client.HTTPSConnection(history.addresses[leader_id], timeout=120, context=history.context)
        with contextlib.closing(connection):
            for _ in range(count):
                connection.request(method, path, body)
                response_text = connection.getresponse().read().decode()
        return response_text

    def put_values(count, value_bytes=0):
        body = json.dumps({"key": encode_text("padding"), "value": encode_text("x" * value_bytes)})
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda _: send_requests(count // 32, "POST", "/v3/kv/put", body), range(32)))

    put_values(5_760)  # The leader compacts its log, so the follower rejoins from a snapshot.
    put_values(512, 2**17)
    put_values(4_352)
    # The next puts make those 64 MiB older than the 5,500 entries that a member keeps. Each rejoin precedes only as
    # many as trigger one compaction, so that its 30 s do not expire on a slow host.
    for _ in range(4):
        cluster.kill_process(follower_id)
        cluster.start_process(follower_id)
        history.check_member(follower_id)
        put_values(512)
    metrics = send_requests(1, "GET", "/metrics")
    heap_bytes = float(re.search(r"^go_memstats_heap_alloc_bytes (.+)", metrics, re.MULTILINE)[1])
    with raise_as_bug():
        assert heap_bytes < 64 * 2**20


def test_a_sort_is_repaired_after_an_earlier_sample_round_was_cancelled(start_cluster, tmp_path):
    cluster = start_cluster(memory="128MiB")
    schema = {f"c{index}": "u64" for index in range(17)}  # One sample round serves 16 sorts.
    cluster.ingest_table("rows", build_table(schema, dict.fromkeys(schema, list(range(50_000)))), schema)
    jobs = [{"name": name, "kind": "sort", "dataset": "rows", "key": [name], "columns": [name]} for name in schema]
    gate = FailpointGate(cluster, "round.before_open")
    manifest_path = cluster.write_json({"jobs": jobs})
    client = cluster.start_command("run", manifest_path, "--run-id", "night", "--output", tmp_path / "output")
    gate.wait_for_thread()
    for index in range(16):
        cluster.run_command("job", "cancel", f"night.{index}", expected_status=None)
    gate.release_thread()
    cluster.finish_command(client, expected_status=None)
    next((tmp_path / "output/c16").glob("part-*")).unlink()
    result = cluster.run_command("batch", "repair", "night", "--output", tmp_path / "output", expected_status=None)
    assert result.returncode == 0, result.stderr
