"""A dataset command applies once, to the dataset that it started on, and reports its own result."""

import json
import signal

import pytest
from support.cluster import read_process_state, wait_until
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from support.storage import assert_dataset_equals, generate_rows, ingest_rows, wait_for_copies

WORKER_COUNT = 2  # A rewrite cannot move away from a blocked worker.
UNDO = ["undo", "t", "day-0"]
EXPIRE = ["expire", "t", "--before", "1970-01-02"]


def load_days(cluster, seed):
    """Create dataset "t" with two days in one segment, so that the removal of one needs a rewrite."""
    tables = [generate_rows(100, seed + day, first_day=day) for day in range(2)]
    for day, table in enumerate(tables):
        ingest_rows(cluster, "t", table, "--batch-id", f"day-{day}")

    def merge_segments():
        cluster.run_command("dataset", "compact", "t")
        return cluster.run_json("dataset", "describe", "t")["segment_count"] == 1

    wait_until(merge_segments, "the segments are merged")
    wait_for_copies(cluster, WORKER_COUNT)
    return tables


def recreate_dataset(cluster):
    cluster.run_command("dataset", "drop", "t")
    return load_days(cluster, seed=10)


def post_operation(cluster, verb, **body):
    status, text = send_request(cluster, "post", f"/v1/datasets/t/{verb}", body)
    return status, json.loads(text)


def finish_operation(cluster, verb, **body):
    wait_until(lambda: post_operation(cluster, verb, **body)[1]["is_finished"], f"{verb} finishes")


def wait_for_record_count(cluster, count):
    wait_until(lambda: cluster.run_json("dataset", "describe", "t")["record_count"] == count, f"record_count={count}")


def interrupt_command(cluster, arguments, signal_number, failpoint="segment.before_sync"):
    """Signal a command whose operation is blocked. Return it and the gate once it has no request in progress."""
    gate = FailpointGate(cluster, failpoint)
    command = cluster.start_command("dataset", *arguments, "--json")
    gate.wait_for_thread()
    command.send_signal(signal_number)
    # A request for the busy dataset starts nothing, and waits as long as the command's earlier one.
    assert post_operation(cluster, "undo", batch_id="absent") == (200, {"is_finished": False})
    return command, gate


@pytest.mark.parametrize("is_committed", [True, False], ids=["committed", "uncommitted"])
@pytest.mark.parametrize("arguments", [UNDO, EXPIRE], ids=["undo", "expire"])
def test_paused_command_spares_a_recreated_dataset(start_cluster, arguments, is_committed):
    cluster = start_cluster(WORKER_COUNT)
    load_days(cluster, seed=0)
    command, gate = interrupt_command(cluster, arguments, signal.SIGSTOP)
    if is_committed:
        gate.release_thread()
        wait_for_record_count(cluster, 100)
    cluster.kill_process("coordinator-0")
    if not is_committed:
        gate.release_thread()
    cluster.start_process("coordinator-0")
    cluster.run_command("dataset", "drop", "t")
    tables = [generate_rows(30, 10 + day, first_day=day) for day in range(2)]
    for day, table in enumerate(tables):
        ingest_rows(cluster, "t", table, "--batch-id", f"day-{day}")
    command.send_signal(signal.SIGCONT)
    response = json.loads(cluster.finish_command(command, expected_status=None).stdout)
    assert_dataset_equals(cluster, "t", tables)
    if is_committed:
        assert response["removed_record_count"] == 100
    else:
        assert "was dropped" in response["error"]["message"]


def test_undo_ignores_the_result_of_an_interrupted_one(start_cluster):
    cluster = start_cluster(WORKER_COUNT)
    load_days(cluster, seed=0)
    interrupt_command(cluster, UNDO, signal.SIGKILL)[1].release_thread()
    wait_for_record_count(cluster, 100)
    tables = recreate_dataset(cluster)
    assert cluster.run_json("dataset", *UNDO)["removed_record_count"] == 100
    assert_dataset_equals(cluster, "t", tables[1:])


def test_request_without_ids_fails_once_if_it_may_mean_a_dropped_dataset(start_cluster):
    cluster = start_cluster(WORKER_COUNT)
    load_days(cluster, seed=0)
    gate = FailpointGate(cluster, "segment.before_sync")
    assert post_operation(cluster, "undo", batch_id="day-0") == (200, {"is_finished": False})
    gate.wait_for_thread()
    gate.release_thread()
    wait_for_record_count(cluster, 100)
    tables = recreate_dataset(cluster)
    assert post_operation(cluster, "undo", batch_id="day-0")[0] == 409
    assert_dataset_equals(cluster, "t", tables)
    finish_operation(cluster, "undo", batch_id="day-0")
    assert_dataset_equals(cluster, "t", tables[1:])


@pytest.mark.parametrize("client", ["cli", "http"])
def test_net_compaction_ignores_the_result_of_an_interrupted_one(start_cluster, client):
    cluster = start_cluster()
    table = generate_rows(100, 0)
    ingest_rows(cluster, "t", table)
    ingest_rows(cluster, "t", table[:10], "--retract")
    if client == "cli":
        _, gate = interrupt_command(cluster, ["compact", "t", "--net"], signal.SIGKILL, "round.before_open")
    else:
        gate = FailpointGate(cluster, "round.before_open")
        assert post_operation(cluster, "compact", net=True) == (200, {"is_finished": False})
        gate.wait_for_thread()
    gate.release_thread()
    wait_until(lambda: post_operation(cluster, "undo", batch_id="absent")[0] == 404, "the compaction finishes")
    ingest_rows(cluster, "t", table[10:60], "--retract")
    if client == "cli":
        assert cluster.run_json("dataset", "compact", "t", "--net")["removed_record_count"] == 100
    else:
        finish_operation(cluster, "compact", net=True)
    assert_dataset_equals(cluster, "t", [table[60:]])


@pytest.mark.parametrize(
    ("arguments", "removed_count"), [(UNDO, 100), (EXPIRE, 100), (["drop", "t"], 200)], ids=["undo", "expire", "drop"]
)
def test_command_reports_its_removal_after_a_leader_crash(start_cluster, arguments, removed_count):
    cluster = start_cluster()
    for day in range(2):
        receipt = ingest_rows(cluster, "t", generate_rows(100, day, first_day=day), "--batch-id", f"day-{day}")
    pid = cluster.get_pid("coordinator-0")
    cluster.set_failpoint("catalog.after_write", "once crash")
    command = cluster.start_command("dataset", *arguments, "--json")
    wait_until(lambda: read_process_state(pid) is None, "the leader crashes")
    cluster.start_process("coordinator-0")
    response = json.loads(cluster.finish_command(command).stdout)
    assert response == {"sequence": receipt["sequence"] + 1, "removed_record_count": removed_count}
