"""Partitions between workers that all reach the leader. The oracle checks every result."""

import itertools
import re

import pytest
from faults.network import IsolatedCluster, format_set, has_network_namespaces
from support.cluster import wait_until
from support.data import generate_flows
from support.storage import list_segment_files

from bench.oracle import FLOW_SCHEMA

pytestmark = pytest.mark.skipif(not has_network_namespaces(), reason="needs network namespaces and nftables")

F2 = {"name": "skew", "kind": "f2", "dataset": "flows", "key": ["src_addr"], "epsilon": 0.05}
SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}


@pytest.fixture
def cluster(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    yield cluster
    cluster.close_cluster()


def load_cluster(cluster, worker_count, ingest_count, *options):
    cluster.start_cluster(worker_count, "32MiB", 1, *options)
    for seed in range(ingest_count):
        cluster.ingest_table("flows", generate_flows(600_000 // ingest_count, seed=seed), FLOW_SCHEMA)
    cluster.wait_until_healthy()


def list_rack_workers(cluster):
    workers = cluster.list_processes("worker")
    return [[worker["id"] for worker in workers if worker["rack"] == f"rack-{index}"] for index in range(3)]


def partition_workers(cluster, *sides):
    hosts = [format_set(map(cluster.get_host, side)) for side in sides]
    return cluster.drop_packets(
        f"ip saddr {source} ip daddr {destination}" for source, destination in itertools.permutations(hosts, 2)
    )


def test_jobs_finish_while_a_rack_is_cut_off_and_use_it_again_afterwards(cluster):
    load_cluster(cluster, 24, 24, "--racks", 3)
    racks = list_rack_workers(cluster)
    with partition_workers(cluster, racks[0], racks[1] + racks[2]):
        cluster.run_checked_batch([F2])  # Its round has one task, whose own fetches reveal few links.
        wait_until(lambda: cluster.list_isolated_workers() == set(racks[0]), "exactly the cut-off rack is isolated")
        cluster.run_checked_batch([SORT])
    wait_until(lambda: not cluster.list_isolated_workers(), "no worker is isolated")


def test_jobs_finish_while_two_racks_reach_only_the_third(cluster):
    load_cluster(cluster, 24, 24, "--racks", 3)
    racks = list_rack_workers(cluster)
    with partition_workers(cluster, racks[0], racks[1]):
        # The seed selects the worker of the round's only task, and those of the third rack need no broken link.
        for seed in range(6):
            cluster.run_checked_batch([F2], seed)
        wait_until(lambda: cluster.list_isolated_workers() in map(set, racks[:2]), "one of the two racks is isolated")
        cluster.run_checked_batch([SORT])


def test_an_export_finishes_while_its_client_reaches_only_the_smaller_side(cluster):
    load_cluster(cluster, 3, 6)
    cluster.run_command("cluster", "up", "--workers", 7)
    wait_until(lambda: all(list_segment_files(cluster, f"worker-{index}") for index in range(3, 7)), "data has moved")
    hosts = [worker["address"].rpartition(":")[0] for worker in cluster.list_processes("worker")]
    condition = f"ip saddr != {format_set(hosts[3:])} ip daddr {format_set(hosts[3:])} tcp flags & (syn | ack) == syn"
    # Connections fail at once, as they do to a host name that does not resolve.
    cluster.run_nft(f"table ip hosts {{ chain input {{ type filter hook input priority 0; {condition} reject; }}; }}\n")
    cluster.run_checked_batch([SORT])


def test_job_aborts_if_only_the_smaller_side_holds_a_segment(cluster):
    load_cluster(cluster, 8, 1)
    worker_ids = cluster.list_process_ids("worker")
    names = {worker_id: {path.name for path in list_segment_files(cluster, worker_id)} for worker_id in worker_ids}
    holders = [
        [worker_id for worker_id in worker_ids if name in names[worker_id]] for name in set().union(*names.values())
    ]
    smaller_side = min(holders, key=len)
    job = {"name": "top", "kind": "totals", "dataset": "flows", "group_by": ["src_addr", "dst_addr", "src_port"]}
    job |= {"order_by": "count", "limit": 10, "deadline_seconds": 200}
    manifest_path = cluster.write_json({"stall_timeout_seconds": 15, "jobs": [job]})
    with partition_workers(cluster, smaller_side, set(worker_ids) - set(smaller_side)):
        report = cluster.run_json("run", manifest_path, expected_status=4)
    assert re.search(r"stall_timeout_seconds=15: worker-\d cannot reach worker-\d", report["jobs"][0]["error"])
