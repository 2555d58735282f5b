"""Faults in the orders that other tests exclude with failpoints."""

import pytest
from support.data import generate_flows
from support.disks import hide_data_directory
from support.failpoint_gate import FailpointBarrier
from test_retry_charges import SORT, run_until_round
from test_several_disks import FOUR_DISKS, read_if_present

from bench.oracle import FLOW_SCHEMA


def test_a_reader_notices_a_failed_disk_before_its_worker_does(start_cluster):
    cluster = start_cluster(2, "32MiB", options=FOUR_DISKS)
    cluster.ingest_table("flows", generate_flows(1_000_000), FLOW_SCHEMA)
    process, round_gate = run_until_round(cluster, SORT, 1)
    gate = FailpointBarrier(cluster, "task.round.before_start")
    round_gate.release_thread()
    gate.wait_for_thread()
    paths = cluster.get_data_directory("worker-0").parent.glob("worker-*/disk-*/scratch/*.chunks")
    disk_directory = max(paths, key=lambda path: len(read_if_present(path) or b"")).parent.parent
    with hide_data_directory(cluster, disk_directory.parent.name, disk_directory.name):
        gate.release_thread()
        report = cluster.finish_batch(process)
        output_directory = cluster.create_path()
        cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / SORT["name"])
    cluster.oracle.check_batch([SORT], report, output_directory)


@pytest.mark.parametrize("lost_id", ["worker-0", "worker-1"], ids=["donor", "recipient"])
def test_a_worker_is_lost_after_scan_units_have_moved(start_cluster, lost_id):
    cluster = start_cluster(3)
    flows = generate_flows(300_000)
    for offset in range(0, len(flows), 20_000):
        cluster.ingest_table("flows", flows.slice(offset, 20_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    process, round_gate = run_until_round(cluster, SORT, 1)
    # The round can start only after the other workers have taken over the units of worker-0.
    cluster.set_failpoint("task.scan.before_start", "sleep 600000", "worker-0")
    gate = FailpointBarrier(cluster, "task.round.before_start")
    round_gate.release_thread()
    gate.wait_for_thread()
    cluster.kill_process(lost_id)
    gate.release_thread()
    cluster.clear_failpoints()
    cluster.start_process(lost_id)
    report = cluster.finish_batch(process)
    output_directory = cluster.create_path()
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / SORT["name"])
    cluster.oracle.check_batch([SORT], report, output_directory)
