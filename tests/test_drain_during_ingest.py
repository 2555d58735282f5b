"""A drain gives a running ingest time to learn of it."""

import json
import time

import pytest
from support.cluster import wait_until
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from support.storage import assert_dataset_equals, finish_ingest, generate_rows, start_ingest
from test_decommission import get_route, list_holders, request_drain

TABLE = generate_rows(500, 0)


# The first placement can equal at most one of these sets.
@pytest.mark.parametrize("remaining_ids", [["worker-0", "worker-1"], ["worker-2", "worker-3"]], ids="+".join)
def test_an_ingest_discards_its_placements_on_draining_workers(start_cluster, remaining_ids):
    cluster = start_cluster(worker_count=4)
    placement_gate = FailpointGate(cluster, "ingest.before_placement")
    commit_gate = FailpointGate(cluster, "ingest.before_commit")
    ingest = start_ingest(cluster, "t", TABLE)
    placement_gate.wait_for_thread()
    for worker_id in set(cluster.list_process_ids("worker")) - set(remaining_ids):
        request_drain(cluster, worker_id)
    for _ in range(2):  # A whole renewal lies between the two.
        cluster.wait_for_failpoint(cluster.set_failpoint("ingest.before_renewal", "once enable"))
    placement_gate.release_thread()
    commit_gate.wait_for_thread()
    assert list_holders(cluster) == remaining_ids
    commit_gate.release_thread()
    finish_ingest(cluster, ingest)
    assert_dataset_equals(cluster, "t", [TABLE])


def test_a_leader_change_does_not_shorten_a_drain(start_cluster):
    cluster = start_cluster(worker_count=4)
    gate = FailpointGate(cluster, "ingest.before_placement")
    ingest = start_ingest(cluster, "t", TABLE)
    gate.wait_for_thread()
    start_time = time.monotonic()
    request_drain(cluster, "worker-3")
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")

    def is_drain_finished():
        status, body = send_request(cluster, "post", get_route("worker-3") + "/drain", {})
        return status == 200 and json.loads(body)["is_finished"]

    wait_until(is_drain_finished, "the drain finishes")
    assert time.monotonic() - start_time >= 6
    gate.release_thread()
    finish_ingest(cluster, ingest)
    assert_dataset_equals(cluster, "t", [TABLE])


@pytest.mark.parametrize("blocked_step", ["placement", "chunk"])
def test_an_ingest_with_a_late_renewal_survives_a_decommission(start_cluster, blocked_step):
    cluster = start_cluster(worker_count=2)
    drained_ids = cluster.list_process_ids("worker")
    steps = ("renewal", blocked_step, "commit")
    renewal_gate, placement_gate, commit_gate = (FailpointGate(cluster, f"ingest.before_{step}") for step in steps)
    ingest = start_ingest(cluster, "t", TABLE)
    placement_gate.wait_for_thread()
    renewal_gate.wait_for_thread()
    cluster.run_command("cluster", "up", "--workers", 4)
    cluster.wait_until_healthy()
    # The steps of `cluster decommission`, with the ingest's writes between the drain and the removal.
    for worker_id in drained_ids:
        request_drain(cluster, worker_id)
    wait_until(lambda: all(request_drain(cluster, name)["is_finished"] for name in drained_ids), "the drains finish")
    placement_gate.release_thread()
    commit_gate.wait_for_thread()
    for worker_id in drained_ids:
        cluster.kill_process(worker_id)
    for worker_id in drained_ids:
        assert send_request(cluster, "delete", get_route(worker_id))[0] == 200
    renewal_gate.release_thread()
    commit_gate.release_thread()
    finish_ingest(cluster, ingest)
    assert_dataset_equals(cluster, "t", [TABLE])
