"""A leader that keeps its lease or sends its heartbeats, but cannot serve, is replaced."""

import subprocess

import pytest
from faults.network import TOOL_ENVIRONMENT, IsolatedCluster, has_network_namespaces
from support.cluster import wait_until
from support.failpoint_gate import FailpointGate
from support.storage import assert_dataset_equals, finish_ingest, generate_rows, ingest_rows, start_ingest

TABLES = [generate_rows(1000, seed, day_count=20) for seed in range(2)]


@pytest.fixture
def isolated_cluster(tmp_path):
    if not has_network_namespaces():
        pytest.skip("needs unshare, ip, nft and user namespaces")
    cluster = IsolatedCluster(tmp_path)
    try:
        command = [*cluster.command_prefix, "ip", "link", "set", "lo", "mtu", "9000"]
        subprocess.run(command, env=TOOL_ENVIRONMENT, check=True)
        cluster.start_cluster(3, "64MiB", 1, "--coordinators", 3)
        ingest_rows(cluster, "t", TABLES[0])
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.close_cluster()


def drop_large_packets(cluster, process_id):
    host = cluster.get_host(process_id)
    return cluster.drop_packets([f"ip {field} {host} meta length > 1400" for field in ("saddr", "daddr")])


def check_failover(cluster, role, old_leader_id):
    def has_new_leader():
        return any(process["is_leader"] and process["id"] != old_leader_id for process in cluster.list_processes(role))

    command = start_ingest(cluster, "t", TABLES[1])
    wait_until(has_new_leader, f"{old_leader_id} is replaced")
    finish_ingest(cluster, command)
    assert_dataset_equals(cluster, "t", TABLES)


def test_a_leader_with_a_hung_disk_is_replaced(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    ingest_rows(cluster, "t", TABLES[0])
    leader_id = cluster.wait_for_leader()
    FailpointGate(cluster, f"file.write@{cluster.get_pid(leader_id)}")
    check_failover(cluster, "coordinator", leader_id)


@pytest.mark.parametrize("role", ["coordinator", "metadata"])
def test_a_leader_that_loses_large_packets_is_replaced(isolated_cluster, role):
    leader_id = isolated_cluster.wait_for_leader(role)
    with drop_large_packets(isolated_cluster, leader_id):
        check_failover(isolated_cluster, role, leader_id)


def test_a_leader_that_accepts_no_connection_is_replaced(isolated_cluster):
    cluster = isolated_cluster
    leader_id = cluster.wait_for_leader()
    cluster.wait_for_failpoint(cluster.set_failpoint("leader.after_probe", "once enable"))
    with cluster.drop_packets([f"ip daddr {cluster.get_host(leader_id)} tcp flags & (syn | ack) == syn"]):
        check_failover(cluster, "coordinator", leader_id)
