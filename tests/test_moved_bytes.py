"""The charged rounds are compared with the bytes that the kernel has carried between the workers."""

import json
import subprocess

import pytest
from faults.network import TOOL_ENVIRONMENT, IsolatedCluster, format_set, has_network_namespaces
from support.cluster import wait_until
from support.commands import read_log
from support.data import generate_flows
from support.failpoint_gate import FailpointGate
from test_retry_charges import hold_next_round

from bench.oracle import FLOW_SCHEMA

pytestmark = pytest.mark.skipif(not has_network_namespaces(), reason="needs network namespaces and nftables")

WORKER_COUNT = 4
ROUND_BUDGET = 100
FAULT_COUNT = 12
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


def wait_for_faults(cluster):
    """Restart the crashed workers until the failpoint has ended FAULT_COUNT tasks."""

    def has_enough_faults():
        cluster.run_command("cluster", "up", expected_status=None)
        logs = [read_log(cluster, f"worker-{index}") for index in range(WORKER_COUNT)]
        return sum(log.count("name=task.round.before_report") for log in logs) >= FAULT_COUNT

    wait_until(has_enough_faults, "enough tasks have failed")


@pytest.mark.parametrize("fault", ["error", "crash"])
@pytest.mark.parametrize("kind", JOBS)
def test_the_charged_rounds_cover_the_moved_bytes(cluster, kind, fault):
    fields, stage_index = JOBS[kind]
    gate = FailpointGate(cluster, "round.after_open")
    job = fields | {"name": "job", "dataset": "flows", "rounds": ROUND_BUDGET}
    process = cluster.start_batch([job], cluster.create_path())
    gate.wait_for_thread()
    for _ in range(stage_index):
        gate = hold_next_round(cluster, gate)
    initial_bytes = read_moved_bytes(cluster)
    # Each task that has read its input fails, until enough have.
    path = cluster.set_failpoint("task.round.before_report", fault)
    gate.release_thread()
    wait_for_faults(cluster)
    path.unlink()
    cluster.run_command("cluster", "up")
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
