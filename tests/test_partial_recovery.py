"""A repeated scan omits the partitions of exported parts, and further faults during it change no row."""

import pytest
from support.cluster import wait_until
from support.data import generate_flows
from support.failpoint_gate import FailpointGate
from test_retry_charges import hold_next_round

from bench.oracle import FLOW_SCHEMA

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"]}
SEGMENT_COUNT = 15
SEGMENT_ROW_COUNT = 20_000


@pytest.mark.parametrize("second_fault", ["none", "worker", "leader"])
def test_export_is_complete_after_a_partial_recovery(start_cluster, second_fault):
    cluster = start_cluster(worker_count=5)
    flows = generate_flows(SEGMENT_COUNT * SEGMENT_ROW_COUNT)
    for index in range(SEGMENT_COUNT):
        cluster.ingest_table("flows", flows.slice(index * SEGMENT_ROW_COUNT, SEGMENT_ROW_COUNT), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    cluster.set_failpoint("scan.skip_rebalancing", "enable")  # Every worker then has a scan output.
    round_gate = FailpointGate(cluster, "round.after_open")
    fetch_gate = FailpointGate(cluster, "export.before_fetch")
    output_directory = cluster.create_path()
    process = cluster.start_batch([SORT], output_directory)
    round_gate.wait_for_thread()
    round_gate = hold_next_round(cluster, round_gate)
    barrier_path = cluster.set_failpoint("round.after_barrier", "once sleep 0")
    round_gate.release_thread()
    cluster.wait_for_failpoint(barrier_path)
    fetch_gate.wait_for_thread()

    # One worker is lost with its parts. Its scan fails to be repeated until another part is exported.
    error_path = cluster.set_failpoint("task.scan.before_start", "error")
    omission_path = cluster.set_failpoint(
        "task.before_partial_scan", "once crash" if second_fault == "worker" else "once sleep 0"
    )
    cluster.set_failpoint("part.before_serve", "once crash")
    fetch_gate.release_thread()
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    wait_until(lambda: "partitions_omitted" in log_path.read_text(), "a partial scan is assigned")
    error_path.unlink()
    cluster.wait_for_failpoint(omission_path)
    if second_fault == "leader":
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
    cluster.oracle.check_batch([SORT], cluster.finish_batch(process), output_directory)
