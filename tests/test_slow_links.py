"""Links that are slow or lose packets, shaped in each cluster's network namespace. The oracle checks every result."""

import itertools

import pytest
from faults.network import IsolatedCluster, format_set, has_traffic_control
from support.cluster import wait_until
from support.data import generate_flows

from bench.oracle import FLOW_SCHEMA

pytestmark = pytest.mark.skipif(not has_traffic_control(), reason="needs network namespaces, nftables and tc")

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}


@pytest.fixture
def cluster(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    yield cluster
    cluster.close_cluster()


def degrade_uplink(cluster, worker_ids, fault):
    inner_hosts = set(map(cluster.get_host, worker_ids))
    outer_hosts = {"127.0.0.1", *map(cluster.get_host, cluster.known_processes)} - inner_hosts
    directions = [(inner_hosts, outer_hosts), (outer_hosts, inner_hosts)]
    if fault == "rate":
        return cluster.limit_rates(itertools.starmap(itertools.product, directions), 2_000_000, 30_000)
    return cluster.drop_packets(
        f"ip saddr {format_set(sources)} ip daddr {format_set(targets)} numgen random mod 100 < 25"
        for sources, targets in directions
    )


@pytest.mark.parametrize("fault", ["rate", "loss"])
def test_a_rack_with_a_degraded_uplink_is_named_and_avoided_until_it_recovers(cluster, fault):
    cluster.start_cluster(6, "32MiB", 1, "--racks", 3, "--coordinators", 1)
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    slow_ids = {worker["id"] for worker in cluster.list_processes("worker") if worker["rack"] == "rack-1"}
    assert "link_slow" not in cluster.read_leader_log()
    with degrade_uplink(cluster, slow_ids, fault):
        wait_until(lambda: "link_slow rack=rack-1" in cluster.read_leader_log(), "the uplink is found slow")
        cluster.ingest_table("flows", generate_flows(50_000, seed=1), FLOW_SCHEMA)
        report = cluster.run_checked_batch([SORT])
    named_racks = {machine["worker"]: machine["rack"] for machine in report["slow_machines"] if machine["rack"]}
    assert named_racks == dict.fromkeys(slow_ids, "rack-1")
    worker_bytes = report["jobs"][0]["round_details"][-1]["worker_bytes"]
    assert sum(size > 0 for size in worker_bytes) <= 4
    wait_until(lambda: not cluster.list_isolated_workers(), "no worker is isolated")


def test_a_sort_finishes_while_all_workers_share_a_slow_link_with_an_unlimited_queue(cluster):
    cluster.start_cluster(4, "32MiB", 1, "--coordinators", 1)
    for seed in range(4):
        cluster.ingest_table("flows", generate_flows(5_000, seed=seed), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    cluster.run_checked_batch([SORT])  # Leaves pooled connections with large congestion windows.
    hosts = map(cluster.get_host, cluster.list_process_ids("worker"))
    with cluster.limit_rates([itertools.permutations(hosts, 2)], 200_000, 100_000_000):
        cluster.run_checked_batch([SORT])
    assert "cannot reach" not in cluster.read_leader_log()
