"""The outputs that a worker loses in a restart are not reported as damaged."""

import shutil

from support.cluster import wait_until
from support.data import generate_flows
from support.failpoint_gate import FailpointGate
from test_retry_charges import SORT, run_until_round

from bench.oracle import FLOW_SCHEMA


def test_a_fetch_before_the_first_session_of_a_restarted_worker_reports_no_damage(start_cluster):
    cluster = start_cluster(worker_count=4)
    cluster.ignore_host_stalls()  # worker-1 must get replicas and keep its output, and worker-0 must get a reader.
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    job = SORT | {"rounds": 5}

    def read_log(process_id):
        return (cluster.cluster_directory / f"logs/{process_id}.log").read_text()

    process, round_gate = run_until_round(cluster, job, 1)
    # This failpoint precedes the reader's first fetch, and follows the input permit, which a blocked scheduler does not
    # send. A gate does not enable its fault.
    reader_gate = FailpointGate(cluster, f"exchange.drop_delivery@{cluster.get_pid('worker-0')}")
    round_gate.release_thread()
    reader_gate.wait_for_thread()
    replacement_gate = FailpointGate(cluster, "task.scan.before_start")
    # The scheduler gets the reader's report before it abandons the outputs of the killed process.
    scheduler_gate = FailpointGate(cluster, "scheduler.before_pass")
    scheduler_gate.wait_for_thread()
    cluster.kill_process("worker-1")
    shutil.rmtree(cluster.get_data_directory("worker-1") / "scratch")
    session_gate = FailpointGate(cluster, "worker.before_first_poll")
    start_command = cluster.start_command("cluster", "start", "worker-1")
    session_gate.wait_for_thread()
    reader_gate.release_thread()
    wait_until(lambda: "has no output here" in read_log("worker-0"), "the restarted worker answers the reader")
    for _ in range(2):
        cluster.wait_for_failpoint(cluster.set_failpoint("worker.after_poll", "once sleep 0", "worker-0"))
    next_pass_gate = FailpointGate(cluster, "scheduler.before_pass")
    scheduler_gate.release_thread()
    next_pass_gate.wait_for_thread()
    next_pass_gate.release_thread()
    session_gate.release_thread()
    cluster.finish_command(start_command)
    replacement_gate.wait_for_thread()
    replacement_gate.release_thread()
    cluster.oracle.check_batch([job], cluster.finish_batch(process), None)
    assert "missing or corrupt" not in read_log("coordinator-0")
