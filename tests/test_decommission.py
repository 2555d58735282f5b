"""A removal is durable, loses nothing, and changes every majority."""

import contextlib
import json
import shutil
import time

import pytest
from faults.injection import partition_process
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import wait_until
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from support.removed_workers import list_members, run_server
from support.storage import (
    assert_dataset_equals,
    count_copies,
    finish_ingest,
    generate_rows,
    ingest_rows,
    kill_workers,
    list_segment_files,
    start_ingest,
)


def list_holders(cluster):
    return [worker_id for worker_id in cluster.list_process_ids("worker") if list_segment_files(cluster, worker_id)]


def get_route(worker_id):
    return "/v1/workers/" + worker_id.removeprefix("worker-")


def request_drain(cluster, worker_id):
    status, body = send_request(cluster, "post", get_route(worker_id) + "/drain", {})
    assert status == 200, body
    return json.loads(body)


@pytest.mark.parametrize("has_started", [False, True])
def test_no_worker_is_drained_while_ingests_need_it(start_cluster, has_started):
    cluster = start_cluster(worker_count=3)
    tables = [generate_rows(500, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.wait_until_healthy()
    if has_started:
        request_drain(cluster, "worker-1")
    kill_workers(cluster, ["worker-2"])
    if not has_started:
        status, body = send_request(cluster, "post", get_route("worker-1") + "/drain", {})
        assert status == 503 and "start the workers that are down" in body
    process = cluster.start_command("cluster", "decommission", "worker-1")
    ingest_rows(cluster, "t", tables[1])
    cluster.start_process("worker-2")
    cluster.finish_command(process)
    assert_dataset_equals(cluster, "t", tables)


def lose_and_recover_etcd(cluster, *options):
    cluster.run_command("cluster", "stop", "metadata-0")
    cluster.replace_data_directory("metadata-0")
    cluster.start_process("metadata-0")
    assert cluster.run_json("cluster", "recover", *options)["was_rebuilt"]


@pytest.mark.parametrize("is_etcd_lost", [False, True])
def test_removed_worker_is_not_admitted_again(start_cluster, is_etcd_lost):
    cluster = start_cluster(worker_count=4)
    table = generate_rows(500, 0)
    ingest_rows(cluster, "t", table)
    config_directory = cluster.cluster_directory / "config"
    old_directory = shutil.copytree(config_directory, cluster.cluster_directory / "old-config")
    cluster.run_command("cluster", "decommission", "worker-3")
    if is_etcd_lost:
        lose_and_recover_etcd(cluster)
        # The control host has not received its new configuration, so only the catalog has the removal.
        shutil.copy(old_directory / "coordinator-0.json", config_directory)
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
        cluster.wait_until_healthy()
    with run_server(cluster, old_directory / "worker-3.json") as log_path:
        wait_until(lambda: "decommissioned" in log_path.read_text() or "worker-3" in list_members(cluster), "an answer")
        assert list_members(cluster) == ["worker-0", "worker-1", "worker-2"]
        assert_dataset_equals(cluster, "t", [table])


def test_commit_does_not_count_copies_on_drained_workers(start_cluster):
    cluster = start_cluster(worker_count=5)
    table = generate_rows(500, 0)
    gate = FailpointGate(cluster, "ingest.before_commit")
    ingest = start_ingest(cluster, "t", table, "--replicas", 2)
    gate.wait_for_thread()
    holder_ids = list_holders(cluster)
    assert len(holder_ids) == 2
    for worker_id in holder_ids:
        wait_until(lambda worker_id=worker_id: request_drain(cluster, worker_id)["is_finished"], "the drain finishes")
    # A copy that starts only after the acknowledgement is too late.
    cluster.set_failpoint("repair.before_copy", "sleep 1000")
    gate.release_thread()
    finish_ingest(cluster, ingest)
    other_ids = set(cluster.list_process_ids("worker")) - set(holder_ids)
    assert list(count_copies(cluster, other_ids).values()) == [2]
    for worker_id in holder_ids:
        cluster.kill_process(worker_id)
    cluster.clear_failpoints()
    cluster.run_command("cluster", "decommission", *holder_ids)
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.parametrize("is_etcd_lost", [False, True])
def test_stopped_workers_with_the_last_copies_are_not_removed(start_cluster, is_etcd_lost):
    cluster = start_cluster(worker_count=5)
    table = generate_rows(500, 0)
    ingest_rows(cluster, "t", table, "--replicas", 2)
    holder_ids = list_holders(cluster)
    for worker_id in holder_ids:
        cluster.kill_process(worker_id)
    ingest_rows(cluster, "other", table)  # Its acknowledgement puts the commit records on running workers.
    if is_etcd_lost:
        lose_and_recover_etcd(cluster, "--force")
    assert len(list_members(cluster)) == 5

    def list_down_workers():
        return [worker["id"] for worker in cluster.run_json("storage", "status")["workers"] if not worker["is_up"]]

    wait_until(lambda: list_down_workers() == holder_ids, "the leader detects the failures")
    for worker_id in holder_ids:
        assert send_request(cluster, "delete", get_route(worker_id))[0] == 409
        assert request_drain(cluster, worker_id)["remaining_segment_count"] > 0
        assert send_request(cluster, "delete", get_route(worker_id))[0] == 409
    cluster.start_process(holder_ids[0])
    cluster.run_command("cluster", "decommission", *holder_ids)
    assert_dataset_equals(cluster, "t", [table])


def test_interrupted_decommission_is_repeated_after_a_restart(start_cluster):
    cluster = start_cluster(worker_count=3)
    table = generate_rows(500, 0)
    ingest_rows(cluster, "t", table)
    failpoint = cluster.set_failpoint("decommission.after_removal", "once crash")
    cluster.run_command("cluster", "decommission", "worker-2", expected_status=None)
    assert not failpoint.exists()
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    assert "decommissioned" in cluster.get_process("worker-2")["detail"]
    cluster.run_command("cluster", "decommission", "worker-2")
    assert cluster.list_process_ids("worker") == list_members(cluster) == ["worker-0", "worker-1"]
    assert_dataset_equals(cluster, "t", [table])


def test_new_leader_with_an_old_configuration_needs_no_removed_worker(start_cluster):
    cluster = start_cluster(worker_count=5)
    table = generate_rows(500, 0)
    ingest_rows(cluster, "t", table)
    config_path = cluster.cluster_directory / "config/coordinator-0.json"
    old_config = config_path.read_text()
    cluster.run_command("cluster", "decommission", "worker-2", "worker-3", "worker-4")
    cluster.stop_cluster()
    config_path.write_text(old_config)
    for process_id in ("metadata-0", "coordinator-0", "worker-0", "worker-1"):
        cluster.start_process(process_id)
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.skipif(not has_network_namespaces(), reason="needs unshare, ip, nft and user namespaces")
@pytest.mark.parametrize("has_new_sessions", [True, False])
def test_standby_replaces_a_leader_that_most_remaining_workers_cannot_reach(tmp_path, has_new_sessions):
    cluster = IsolatedCluster(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.close_cluster)
        cluster.start_cluster(6, "64MiB", 1, "--coordinators", 3)
        tables = [generate_rows(500, seed) for seed in range(2)]
        ingest_rows(cluster, "t", tables[0])
        leader_id = cluster.wait_for_leader()
        cluster.run_command("cluster", "decommission", "worker-3", "worker-4", "worker-5")
        # A new session gives the worker the current member count.
        for worker_id in ("worker-0", "worker-1") if has_new_sessions else ():
            cluster.kill_process(worker_id)
            cluster.start_process(worker_id)
        with partition_process(cluster, leader_id, ["worker-0", "worker-1"], "both"):
            wait_until(lambda: cluster.wait_for_leader() != leader_id, "a standby takes over", 60)
            ingest_rows(cluster, "t", tables[1])
        assert_dataset_equals(cluster, "t", tables)


@pytest.mark.skipif(not has_network_namespaces(), reason="needs unshare, ip, nft and user namespaces")
def test_a_standby_with_an_old_worker_list_does_not_take_over_for_a_minority(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.close_cluster)
        cluster.start_cluster(3, "64MiB", 1, "--coordinators", 3)
        configs = {path: path.read_text() for path in cluster.cluster_directory.glob("config/coordinator-*.json")}
        cluster.run_command("cluster", "up", "--workers", 7)
        leader_id, cut_ids = cluster.wait_for_leader(), ["worker-0", "worker-1"]
        for worker_id in cut_ids:  # A new session gives the worker the current member count.
            cluster.run_command("cluster", "stop", worker_id)
            cluster.start_process(worker_id)
        ingest_rows(cluster, "t", table := generate_rows(500, 0))
        assert_dataset_equals(cluster, "t", [table])
        cluster.wait_until_healthy()
        for path, text in configs.items():
            if path.stem != leader_id:
                path.write_text(text)
        with partition_process(cluster, leader_id, cut_ids, "both"):
            time.sleep(12)  # A takeover needs 3 s of silence, and a poll of the standby.
            assert cluster.wait_for_leader() == leader_id


@pytest.mark.parametrize("is_configured", [False, True])
def test_removing_an_unused_index_bans_it_only_on_request(start_cluster, is_configured):
    cluster = start_cluster(3)
    body = {"is_configured": True} if is_configured else None
    assert send_request(cluster, "delete", get_route("worker-3"), body)[0] == 200
    cluster.run_command("cluster", "up", "--workers", 4)
    worker = cluster.get_process("worker-3")
    assert (worker["state"] == "up", "decommissioned" in worker["detail"]) == (not is_configured, is_configured)


def test_a_running_ingest_survives_the_removal_of_its_holders(start_cluster):
    cluster = start_cluster(worker_count=5)
    table = generate_rows(500, 0)
    gate = FailpointGate(cluster, "ingest.before_commit")
    ingest = start_ingest(cluster, "t", table)
    gate.wait_for_thread()
    cluster.run_command("cluster", "decommission", *list_holders(cluster))
    gate.release_thread()
    finish_ingest(cluster, ingest)
    assert_dataset_equals(cluster, "t", [table])


def test_an_ingest_waits_for_the_copies_that_a_drain_has_started(start_cluster):
    cluster = start_cluster(worker_count=5)
    gate = FailpointGate(cluster, "ingest.before_commit")
    ingest = start_ingest(cluster, "t", generate_rows(500, 0), "--replicas", 2)
    gate.wait_for_thread()
    holder_ids = list_holders(cluster)
    other_ids = set(cluster.list_process_ids("worker")) - set(holder_ids)
    cluster.set_failpoint("repair.before_copy", "sleep 3000")
    for worker_id in holder_ids:
        request_drain(cluster, worker_id)
    gate.release_thread()
    finish_ingest(cluster, ingest)
    assert min(count_copies(cluster, other_ids).values(), default=0) >= 2
