"""Incremental jobs move no summaries over a link that the leader has found slow."""

import itertools

import pytest
from faults.network import IsolatedCluster, has_traffic_control
from support.cluster import wait_until
from support.commands import try_jobs
from support.daily_log import DailyLog

pytestmark = pytest.mark.skipif(not has_traffic_control(), reason="needs network namespaces, nftables and tc")

JOBS = [{"name": f"job{seed}", "kind": "distinct", "dataset": "t", "key": ["flow"], "seed": seed} for seed in range(4)]


@pytest.fixture
def cluster(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    yield cluster
    cluster.close_cluster()


@pytest.mark.parametrize("has_summaries", [False, True])
def test_jobs_avoid_a_rack_with_a_slow_uplink(cluster, has_summaries):
    cluster.start_cluster(6, "128MiB", 1, "--racks", 3, "--coordinators", 1)
    log = DailyLog(cluster, "t")
    for day in range(20):
        log.ingest_days([day], 50_000)
    cluster.wait_until_healthy()
    expected = try_jobs(cluster, JOBS, incremental=True)
    if not has_summaries:
        cluster.run_command("summary", "clear")
    slow_ids = {worker["id"] for worker in cluster.list_processes("worker") if worker["rack"] == "rack-1"}
    inner_hosts = set(map(cluster.get_host, slow_ids))
    outer_hosts = {"127.0.0.1", *map(cluster.get_host, cluster.known_processes)} - inner_hosts
    directions = itertools.starmap(itertools.product, [(inner_hosts, outer_hosts), (outer_hosts, inner_hosts)])
    # A third of the summaries' 44 MB would take two minutes at this rate.
    with cluster.limit_rates(directions, 1_000_000, 30_000):
        wait_until(lambda: "link_slow rack=rack-1" in cluster.read_leader_log(), "the uplink is found slow")
        reports = try_jobs(cluster, JOBS, incremental=True, deadline_seconds=60)
    assert {report["error"] for report in reports.values()} == {None}
    assert [report["result"] for report in reports.values()] == [report["result"] for report in expected.values()]
