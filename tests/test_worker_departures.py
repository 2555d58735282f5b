"""`cluster wait` and `cluster decommission` see the workers that are leaving."""

import time

from support.storage import generate_rows, ingest_rows

OPTIONS = ["--memory", "64MiB", "--threads", 1, "--coordinators", 1]


def start_hosts(deployment, numbers):
    for number in numbers:
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")


def list_serving_workers(cluster):
    return [worker for worker in cluster.list_processes("worker") if not worker["is_draining"]]


def test_wait_fails_just_after_a_remote_worker_has_stopped(deployment):
    deployment.run_init("123", *OPTIONS)
    start_hosts(deployment, [1, 2, 3])
    # Extends the 0.3 s in which the leader expects a worker to reconnect, so that the load of the host does not matter.
    control_host = deployment.hosts[1]
    control_host.wait_for_failpoint(control_host.set_failpoint("membership.extend_timeout", "once enable"))
    control_host.set_failpoint("membership.extend_timeout", "enable")
    deployment.hosts[3].run_command("cluster", "stop", "worker-2")
    assert deployment.run_command("cluster", "wait", "--timeout", 2, expected_status=None).returncode == 1


def test_concurrent_decommissions_leave_two_machines(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.wait_until_healthy()
    cluster.pause_process("metadata-0")  # The first drain waits for etcd while the second is checked.
    commands = [cluster.start_command("cluster", "decommission", f"worker-{index}") for index in range(2)]
    time.sleep(1)
    cluster.resume_process("metadata-0")
    for command in commands:
        cluster.finish_command(command, expected_status=None)
    assert len(list_serving_workers(cluster)) >= 2


def test_successive_drains_leave_three_racks(deployment):
    deployment.run_init(["1 rack=a", "2 rack=a", "3 rack=b", "4 rack=c"], *OPTIONS)
    start_hosts(deployment, [1, 2, 3, 4])
    ingest_rows(deployment, "t", generate_rows(100, 0))
    deployment.run_command("cluster", "decommission", "worker-0")
    deployment.run_command("cluster", "decommission", "worker-1", expected_status=None)
    assert {worker["rack"] for worker in list_serving_workers(deployment)} == {"a", "b", "c"}
