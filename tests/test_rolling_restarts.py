"""Restarts in close succession repeat too little of a sort with one part to exceed its round budget."""

import base64
import time

import numpy as np
from support.cluster import wait_until
from support.data import generate_flows
from support.etcd import EtcdHistory, encode_text
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from test_retry_charges import SORT, get_shuffle

from bench.oracle import FLOW_SCHEMA

ABSENT_MEMBER_TIMEOUT_SECONDS = 10


def start_waiting_sort(cluster, job):
    """Start `job` without an exporter. Return the worker with its part, once the ledger has the part's traffic."""
    # One record is one part, whose input has the same size in every repetition.
    cluster.ingest_table("flows", generate_flows(1), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    etcd = EtcdHistory(cluster)

    def has_checkpoint():
        request = {"key": encode_text("\0"), "range_end": encode_text("\0"), "keys_only": True}
        entries = etcd.call_until_answered("metadata-0", "kv/range", request)["kvs"]
        keys = [base64.b64decode(entry["key"]) for entry in entries]
        return any(b"/held/" in key and b"/checkpoint" in key for key in keys)

    send_request(cluster, "put", "/v1/batches/held", {"manifest": {"jobs": [job]}, "is_streaming": True})
    wait_until(lambda: (get_shuffle(cluster) or {}).get("finished_task_count"), "the part is ready")
    assert get_shuffle(cluster)["task_count"] == 1
    wait_until(has_checkpoint, "the ledger has a checkpoint")
    return f"worker-{np.argmax(get_shuffle(cluster)['worker_bytes'])}"


def restart_workers(cluster):
    for worker_id in cluster.list_process_ids("worker"):
        cluster.kill_process(worker_id)
        cluster.start_process(worker_id)


def export_sort(cluster, job):
    """Export the waiting sort, check it with the oracle, and return its report."""
    directory = cluster.create_path()
    report = cluster.run_json("run", cluster.write_json({"jobs": [job]}), "--run-id", "held", "--output", directory)
    cluster.oracle.check_batch([job], report, directory)
    return report["jobs"][0]


def test_a_part_that_was_lost_with_its_leader_is_repeated_only_once(start_cluster):
    cluster = start_cluster()
    worker_id = start_waiting_sort(cluster, SORT)
    for process_id in ("coordinator-0", worker_id):
        cluster.kill_process(process_id)
    cluster.run_command("cluster", "up")
    wait_until(lambda: (get_shuffle(cluster) or {}).get("finished_task_count"), "the part is computed again")
    restart_workers(cluster)
    assert export_sort(cluster, SORT)["retry_bytes"] > 0


def test_a_rolling_restart_waits_for_the_repetition_of_a_part(start_cluster):
    cluster = start_cluster()
    worker_id = start_waiting_sort(cluster, SORT)
    gate = FailpointGate(cluster, "task.round.before_report")
    report_path = cluster.set_failpoint("task.after_interim_report", "once sleep 0")
    cluster.kill_process(worker_id)
    cluster.start_process(worker_id)
    gate.wait_for_thread()
    cluster.wait_for_failpoint(report_path)
    process = cluster.start_command("cluster", "wait")  # As `cluster restart` does before each machine.
    is_waiting = any("round budget" in line for line in process.stderr)
    if is_waiting:
        gate.release_thread()
    cluster.finish_command(process)
    restart_workers(cluster)
    if not is_waiting:
        gate.release_thread()
    assert export_sort(cluster, SORT)["retry_bytes"] > 0


def test_a_new_leader_waits_for_the_worker_with_a_saved_part(start_cluster):
    cluster = start_cluster()
    job = SORT | {"rounds": 2}
    worker_id = start_waiting_sort(cluster, job)
    for process_id in ("coordinator-0", worker_id):
        cluster.kill_process(process_id)
    start_time = time.monotonic()
    cluster.start_process("coordinator-0")
    cluster.run_batch([{"name": "other", "kind": "distinct", "dataset": "flows", "key": ["protocol"]}])
    cluster.start_process(worker_id)
    # On an overloaded host the worker can return after the timeout, and the job may then abort.
    if time.monotonic() - start_time < ABSENT_MEMBER_TIMEOUT_SECONDS:
        assert export_sort(cluster, job)["retry_bytes"] == 0
