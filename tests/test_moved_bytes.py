"""The charged rounds are compared with the bytes that the kernel has carried between the workers."""

import contextlib
import json
import subprocess
from pathlib import Path

import pytest
from faults.network import TOOL_ENVIRONMENT, IsolatedCluster, format_set, has_network_namespaces
from support.cluster import wait_until
from support.commands import read_log
from support.data import generate_flows
from support.failpoint_gate import FailpointBarrier, FailpointGate
from test_retry_charges import hold_next_round

from bench.oracle import FLOW_SCHEMA

pytestmark = pytest.mark.skipif(not has_network_namespaces(), reason="needs network namespaces and nftables")

WORKER_COUNT = 4
ROUND_BUDGET = 100
MIN_FAULT_COUNT = 12
MIN_MOVED_SHUFFLE_COUNT = 3  # At most one of them is the input of the tasks that succeed.
MAX_PROTOCOL_SHARE = 0.1  # Of the traffic: headers, requests, probes and retransmissions.
# Each job with the index of its full shuffle.
JOBS = {
    "sort": ({"kind": "sort", "key": ["bytes"]}, 1),
    "totals": ({"kind": "totals", "group_by": ["src_addr", "dst_addr", "start_time"], "sum": ["bytes"]}, 1),
    "components": ({"kind": "components", "columns": ["src_addr", "dst_addr"], "plan": "forests"}, 0),
}


@pytest.fixture
def cluster(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    try:
        cluster.start_cluster(WORKER_COUNT, "64MiB", 1)
        cluster.ingest_table("flows", generate_flows(600_000), FLOW_SCHEMA)
        cluster.wait_until_healthy()
        hosts = format_set(map(cluster.get_host, cluster.list_process_ids("worker")))
        cluster.run_nft(
            "table ip traffic {\nchain input {\ntype filter hook input priority 0;\n"
            f"ip saddr {hosts} ip daddr {hosts} counter\n}}\n}}\n"
        )
        yield cluster
    finally:
        cluster.close_cluster()


def read_moved_bytes(cluster):
    command = [*cluster.command_prefix, "nft", "--json", "list", "table", "ip", "traffic"]
    document = json.loads(subprocess.run(command, env=TOOL_ENVIRONMENT, capture_output=True, check=True).stdout)
    return document["nftables"][-1]["rule"]["expr"][-1]["counter"]["bytes"]


def fail_tasks(cluster, round_gate, is_sufficient):
    """Start the round, and fail the tasks that have read their input until `is_sufficient(fault_count)`."""
    path = cluster.set_failpoint("task.round.before_report", "error")
    round_gate.release_thread()

    def count_faults():
        return sum(read_log(cluster, f"worker-{index}").count(f"name={path.name}") for index in range(WORKER_COUNT))

    wait_until(lambda: is_sufficient(count_faults()), "enough tasks have failed")
    path.unlink()


def has_open_file(pid, path):
    with contextlib.suppress(FileNotFoundError):
        return any(link.readlink() == path for link in Path(f"/proc/{pid}/fd").iterdir())


def kill_workers(cluster, round_gate, is_sufficient):
    """Start the round, and restart a worker whose task has read its input until `is_sufficient(fault_count)`."""
    barrier = FailpointBarrier(cluster, "task.round.before_report")
    round_gate.release_thread()
    barrier.wait_for_thread()

    def list_blocked_workers():
        worker_ids = (f"worker-{index}" for index in range(WORKER_COUNT))
        return [name for name in worker_ids if has_open_file(cluster.get_pid(name), barrier.path)]

    fault_count = 0
    while not is_sufficient(fault_count):
        worker_id = wait_until(list_blocked_workers, "a task is blocked")[0]
        cluster.kill_process(worker_id)
        cluster.start_process(worker_id)
        fault_count += 1
    barrier.release_thread()


@pytest.mark.parametrize("inject_faults", [fail_tasks, kill_workers])
@pytest.mark.parametrize("kind", JOBS)
def test_the_charged_rounds_cover_the_moved_bytes(cluster, kind, inject_faults):
    fields, stage_index = JOBS[kind]
    job = fields | {"name": "job", "dataset": "flows", "rounds": ROUND_BUDGET}
    (control_report,) = cluster.run_batch([job], cluster.create_path())["jobs"]
    min_moved_bytes = MIN_MOVED_SHUFFLE_COUNT * control_report["round_details"][stage_index]["bytes_sent"]
    gate = FailpointGate(cluster, "round.after_open")
    manifest_path = cluster.write_json({"jobs": [job], "stall_timeout_seconds": 600})
    process = cluster.start_command("run", manifest_path, "--json", "--output", cluster.create_path())
    gate.wait_for_thread()
    for _ in range(stage_index):
        gate = hold_next_round(cluster, gate)
    initial_bytes = read_moved_bytes(cluster)

    def is_sufficient(fault_count):
        return fault_count >= MIN_FAULT_COUNT and read_moved_bytes(cluster) - initial_bytes >= min_moved_bytes

    inject_faults(cluster, gate, is_sufficient)
    (report,) = cluster.finish_batch(process)["jobs"]
    moved_bytes = (1 - MAX_PROTOCOL_SHARE) * (read_moved_bytes(cluster) - initial_bytes)

    details = report["round_details"][stage_index:]
    shuffle_bytes = details[0]["bytes_sent"]
    assert details[0]["is_full_shuffle"]
    repeated_bytes = moved_bytes - sum(entry["network_bytes"] for entry in details)
    charged_count = report["rounds"]["used"] - len(report["round_details"])
    assert 1 <= repeated_bytes // shuffle_bytes <= charged_count, report
    # A reader has some of its input locally, and a lost task is charged its whole input.
    assert charged_count <= 3 * repeated_bytes / shuffle_bytes, report
