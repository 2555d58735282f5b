"""A standby replaces a leader that renews its lease exactly if most live members cannot reach it."""

import contextlib
import shutil
import time

import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import wait_until
from support.removed_workers import run_server
from support.storage import assert_dataset_equals, generate_rows, ingest_rows

pytestmark = pytest.mark.skipif(not has_network_namespaces(), reason="needs unshare, ip, nft and user namespaces")

# A takeover needs 3 s of silence, and a poll of the standby.
OBSERVATION_SECONDS = 10


@pytest.fixture
def cluster(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    yield cluster
    cluster.close_cluster()


def start_with_standbys(cluster, worker_count):
    """Return the leader's ID."""
    cluster.start_cluster(worker_count, "64MiB", 1, "--coordinators", 3)
    cluster.wait_until_healthy()
    return cluster.wait_for_leader()


def list_worker_ids(*indexes):
    return [f"worker-{index}" for index in indexes]


def copy_configs(cluster):
    return shutil.copytree(cluster.cluster_directory / "config", cluster.cluster_directory / "old-config")


def restore_standby_configs(cluster, old_directory, leader_id):
    for path in old_directory.glob("coordinator-*.json"):
        if path.stem != leader_id:
            shutil.copy(path, cluster.cluster_directory / "config")


def check_takeover(cluster, leader_id):
    wait_until(lambda: cluster.wait_for_leader() != leader_id, "a standby takes over", 90)
    ingest_rows(cluster, "t", table := generate_rows(500, 0))
    assert_dataset_equals(cluster, "t", [table])


def check_no_takeover(cluster, leader_id):
    time.sleep(OBSERVATION_SECONDS)
    assert cluster.wait_for_leader() == leader_id


def test_restarted_workers_cause_a_takeover(cluster):
    leader_id = start_with_standbys(cluster, 3)
    with cluster.partition_process(leader_id, list_worker_ids(0, 1), "both"):
        for worker_id in list_worker_ids(0, 1):
            cluster.kill_process(worker_id)
        for worker_id in list_worker_ids(0, 1):
            cluster.start_command("cluster", "start", worker_id)
        check_takeover(cluster, leader_id)


def test_only_live_workers_count_toward_the_majority(cluster):
    leader_id = start_with_standbys(cluster, 6)
    for worker_id in list_worker_ids(3, 4, 5):
        cluster.kill_process(worker_id)
    with cluster.partition_process(leader_id, list_worker_ids(0), "both"):
        check_no_takeover(cluster, leader_id)
        with cluster.partition_process(leader_id, list_worker_ids(1), "both"):
            wait_until(lambda: cluster.wait_for_leader() != leader_id, "a standby takes over", 90)


def test_removed_workers_cause_no_takeover(cluster):
    leader_id = start_with_standbys(cluster, 5)
    old_directory = copy_configs(cluster)
    removed_ids = list_worker_ids(3, 4)
    with contextlib.ExitStack() as stack:
        # As on other hosts, the decommission cannot stop these processes.
        for worker_id in removed_ids:
            cluster.run_command("cluster", "stop", worker_id)
            stack.enter_context(run_server(cluster, old_directory / f"{worker_id}.json"))
        wait_until(
            lambda: [worker["is_up"] for worker in cluster.run_json("storage", "status")["workers"]] == [True] * 5,
            "every worker is up",
        )
        ingest_rows(cluster, "t", generate_rows(500, 0))
        stack.enter_context(cluster.partition_process(leader_id, removed_ids, "both"))
        cluster.run_command("cluster", "decommission", *removed_ids)
        stack.enter_context(cluster.partition_process(leader_id, list_worker_ids(0), "both"))
        check_no_takeover(cluster, leader_id)


def test_an_outdated_worker_count_causes_no_takeover(cluster):
    leader_id = start_with_standbys(cluster, 3)
    cluster.pause_processes(list_worker_ids(1))
    with cluster.partition_process(leader_id, list_worker_ids(0, 1), "both"):
        cluster.start_command("cluster", "up", "--workers", 6)
        wait_until(
            lambda: [worker["state"] for worker in cluster.list_processes("worker")][2:] == ["up"] * 4,
            "the added workers are up",
        )
        ingest_rows(cluster, "t", generate_rows(500, 0))
        cluster.resume_process("worker-1")
        check_no_takeover(cluster, leader_id)


def test_an_outdated_configuration_causes_no_takeover(cluster):
    start_with_standbys(cluster, 5)
    cluster.run_command("cluster", "decommission", "worker-3", "worker-4")
    old_directory = copy_configs(cluster)
    cluster.run_command("cluster", "up", "--workers", 5)
    cluster.wait_until_healthy()
    assert len(cluster.list_process_ids("worker")) == 5
    leader_id = cluster.wait_for_leader()
    restore_standby_configs(cluster, old_directory, leader_id)
    with cluster.partition_process(leader_id, list_worker_ids(0, 1), "both"):
        check_no_takeover(cluster, leader_id)
