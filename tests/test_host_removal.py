"""Processes that were removed from a host of a deployment, or moved to another, stay stopped there."""

import json
import shutil

from support.cluster import read_process_state, wait_until
from support.http_api import send_request
from support.removed_workers import list_members
from support.storage import assert_dataset_equals, generate_rows, ingest_rows

OPTIONS = ["--memory", "64MiB", "--threads", 1]


def start_hosts(deployment, numbers):
    for number in numbers:
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")


def list_started_processes(host):
    return {path.stem: int(path.read_text().split()[0]) for path in host.cluster_directory.glob("run/*.pid")}


def move_control_host(deployment, lines, old_number, new_number, expected_status=0):
    hosts = [f"{deployment.network}.{number}" for number in (old_number, new_number)]
    return deployment.run_init(lines, "--move-control", *hosts, expected_status=expected_status)


def test_directories_of_removed_hosts_stop_their_processes(deployment):
    deployment.run_init("12345", *OPTIONS, "--coordinators", 1)
    start_hosts(deployment, range(1, 6))
    table = generate_rows(500, 0)
    ingest_rows(deployment, "t", table)
    numbers = [1, 4, 5]
    worker_ids = [f"worker-{number - 1}" for number in numbers]
    pids = [list_started_processes(deployment.hosts[number])[f"exporter-{number - 1}"] for number in numbers]
    deployment.run_command("cluster", "decommission", *worker_ids)
    for number in numbers:
        deployment.hosts[number].run_command("cluster", "stop", f"worker-{number - 1}")
    wait_until(lambda: deployment.run_json("cluster", "decommission", *worker_ids)["is_removed"], "the removal")
    for number in (1, 4):
        deployment.copy_host(number).run_command("cluster", "down")
    deployment.start_host(5)
    assert list_started_processes(deployment.hosts[5]) == {}
    assert [pid for pid in pids if read_process_state(pid)] == []
    start_hosts(deployment, [1])
    assert list_members(deployment) == ["worker-1", "worker-2"]
    assert_dataset_equals(deployment, "t", [table])


def test_workers_that_rejoined_under_a_release_are_drained_before_their_removal(deployment):
    deployment.run_init(["1 workers=0", "2", "3"], *OPTIONS, "--coordinators", 1)
    start_hosts(deployment, range(1, 4))
    table = generate_rows(500, 0)
    ingest_rows(deployment, "t", table)
    deployment.hosts[1].stop_cluster()
    # As 0.2.0 left it: the layout lacks two members that hold all copies, and the catalog has no removal.
    path = deployment.cluster_directory / "cluster.json"
    layout = json.loads(path.read_text())
    layout["processes"] = [process for process in layout["processes"] if process["machine"].endswith(".1")]
    path.write_text(json.dumps(layout))
    deployment.run_init(["1 workers=0", "4", "5"], *OPTIONS)
    start_hosts(deployment, [1, 4, 5])
    wait_until(lambda: list_members(deployment) == ["worker-2", "worker-3"], "the leader removes the workers", 60)
    for number in (2, 3):
        deployment.hosts[number].stop_cluster()
        shutil.rmtree(deployment.hosts[number].cluster_directory / "data")
    assert_dataset_equals(deployment, "t", [table])


def test_former_control_host_does_not_displace_its_successor(deployment):
    deployment.run_init(["1", "2 workers=0", "3"], *OPTIONS)
    start_hosts(deployment, range(1, 4))
    table = generate_rows(500, 0)
    ingest_rows(deployment, "t", table)
    for host in deployment.hosts.values():
        host.stop_cluster()
    move_control_host(deployment, ["1", "3", "4 workers=0"], 2, 4)
    start_hosts(deployment, [1, 3, 4])
    old_host, new_host = deployment.hosts[2], deployment.hosts[4]

    def count_events(host, event):
        return sum(path.read_text().count(f"event={event}") for path in host.cluster_directory.glob("logs/*.log"))

    exit_count = count_events(new_host, "etcd_exited")
    old_host.run_command("cluster", "up")  # With its old configuration.
    wait_until(
        lambda: count_events(old_host, "process_replaced") == 2 or count_events(new_host, "etcd_exited") > exit_count,
        "the former control host contacts the others",
    )
    assert count_events(new_host, "etcd_exited") == exit_count
    assert_dataset_equals(deployment, "t", [table])
    deployment.start_host(2)
    assert list_started_processes(old_host) == {}


def test_control_host_does_not_move_into_the_rack_of_another(deployment):
    lines = ["1 rack=a", "2 rack=b", "3 rack=c", "4 rack=a", "5 rack=b"]
    deployment.run_init(lines, *OPTIONS)
    assert "rack=a" in move_control_host(deployment, lines, 2, 4, expected_status=2)["error"]["message"]
    move_control_host(deployment, lines, 2, 5)


def test_control_hosts_leave_a_shared_rack_one_at_a_time(deployment):
    deployment.run_init("12345", *OPTIONS)
    lines = ["1 rack=a", "2 rack=a", "3 rack=a", "4 rack=b", "5 rack=c"]
    move_control_host(deployment, lines, 2, 4)
    deployment.run_init(lines, expected_status=2)
    move_control_host(deployment, lines, 3, 5)
    deployment.run_init(lines)


def test_the_leader_omits_the_exporter_of_a_removed_machine(start_cluster, tmp_path):
    (export_root := tmp_path / "exports").mkdir()
    cluster = start_cluster(options=["--export-root", export_root])
    ingest_rows(cluster, "events", generate_rows(100, 0))
    cluster.run_command("cluster", "decommission", "worker-1")
    exporters = json.loads(send_request(cluster, "get", "/v1/cluster")[1])["exporters"]
    assert [exporter["machine"] for exporter in exporters] == ["worker-0", "worker-2"]
