"""Short delays and waits for shared CPUs repeat no work."""

import contextlib
import os
import subprocess
from pathlib import Path

import numpy as np
from support.cluster import wait_until
from support.data import build_table, generate_flows
from support.failpoint_gate import FailpointGate
from support.http_api import read_metrics

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

F2 = {"name": "skew", "kind": "f2", "dataset": "flows", "key": ["src_addr"]}
SKETCHES = {"name": "graph", "kind": "components", "dataset": "links", "plan": "sketches", "rounds": 1}
BUSY_PROCESS_COUNT = 32
STARVATION_SECONDS = 6


def start_graph_cluster(start_cluster, worker_count, device_count):
    cluster = start_cluster(worker_count, "256MiB")
    links = np.random.default_rng(0).integers(device_count, size=(2, 600_000), dtype=np.uint64)
    table = build_table(EDGE_SCHEMA, dict(zip(EDGE_SCHEMA, links, strict=True)), np.ones(links.shape[1], int))
    cluster.ingest_table("links", table, EDGE_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def read_leader_log(cluster):
    return (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


def count_retries(report):
    return sum(entry["retry_count"] for job in report["jobs"] for entry in job["round_details"])


@contextlib.contextmanager
def overload_cpu():
    """Yield the affinity mask of a CPU that runs busy loops."""
    cpus = {max(os.sched_getaffinity(0))}
    with contextlib.ExitStack() as stack:
        for _ in range(BUSY_PROCESS_COUNT):
            # The kernel can divide a CPU by session. The loop also ends with its parent.
            process = subprocess.Popen(["sh", "-c", "while kill -0 $PPID; do :; done"], start_new_session=True)
            stack.callback(process.wait)
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, cpus)
        yield cpus


def list_thread_ids(pid):
    return {int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()}


def test_a_scan_that_waits_for_shared_cpus_is_not_slow(start_cluster):
    cluster = start_graph_cluster(start_cluster, 4, 600)
    cluster.set_failpoint("membership.extend_timeout", "enable")  # worker-0 must get a scan despite a late heartbeat.
    job = SKETCHES | {"delta": 1e-15}
    pid = cluster.get_pid("worker-0")
    earlier_thread_ids = list_thread_ids(pid)
    gate = FailpointGate(cluster, f"task.scan.after_claim@{pid}")
    with overload_cpu() as cpus:  # First, because the time at the gate is no wait for a CPU.
        process = cluster.start_batch([job])
        gate.wait_for_thread()
        # The kernel could place the task's threads likewise. The process keeps its affinity mask.
        for thread_id in list_thread_ids(pid) - earlier_thread_ids:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread_id, cpus)
        gate.release_thread()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(STARVATION_SECONDS)
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([job], report, None)
    assert report["slow_machines"] == [] and "backup_started" not in read_leader_log(cluster)


def test_a_scan_that_gives_up_all_its_units_is_no_retry(start_cluster):
    cluster = start_cluster(4)
    cluster.set_failpoint("membership.extend_timeout", "enable")  # worker-0 must get a scan despite a late heartbeat.
    record_count = cluster.ingest_table("flows", generate_flows(300_000), FLOW_SCHEMA)["record_count"]
    cluster.wait_until_healthy()
    scan_gate = FailpointGate(cluster, f"task.scan.before_claim@{cluster.get_pid('worker-0')}")
    worker_ids = cluster.list_process_ids("worker")
    for worker_id in worker_ids[1:]:  # The report of worker-0 must arrive before the scan is complete.
        cluster.set_failpoint("task.before_send_report", "sleep 700", worker_id)
    process = cluster.start_batch([F2])
    scan_gate.wait_for_thread()
    wait_until(
        lambda: sum(read_metrics(cluster, name)["tercet_scanned_records_total"] for name in worker_ids) >= record_count,
        "other tasks have scanned every record",
    )
    scan_gate.release_thread()
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([F2], report, None)
    assert count_retries(report) == 0 or "backup_started" in read_leader_log(cluster)


def test_a_short_delay_adds_no_graph_sketch(start_cluster):
    cluster = start_graph_cluster(start_cluster, 3, 300)

    def measure_sent_bytes():
        return cluster.run_checked_batch([SKETCHES])["jobs"][0]["round_details"][0]["bytes_sent"]

    expected_bytes = measure_sent_bytes()
    cluster.set_failpoint("task.scan.after_claim", "sleep 300", "worker-0")
    assert measure_sent_bytes() == expected_bytes
