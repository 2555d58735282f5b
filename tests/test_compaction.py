"""`dataset compact` returns only when no work is left."""

import time

import pytest
from support.cluster import wait_until
from support.failpoint_gate import FailpointGate
from support.storage import (
    assert_dataset_equals,
    build_sort_job,
    configure_storage,
    generate_rows,
    ingest_rows,
    list_groups,
)


def start_fragmented_cluster(start_cluster):
    cluster = start_cluster(worker_count=2)
    table = generate_rows(800_000, seed=1)
    ingest_rows(cluster, "t", table, "--threads", 16)
    configure_storage(cluster, groups_per_worker=1)
    return cluster, table


def test_second_compaction_changes_nothing(start_cluster):
    cluster, table = start_fragmented_cluster(start_cluster)
    small_tables = [generate_rows(5_000, seed) for seed in range(2, 26)]
    for small_table in small_tables:
        ingest_rows(cluster, "t", small_table)
    cluster.run_command("dataset", "compact", "t")
    group_ids = [group["id"] for group in list_groups(cluster)]
    cluster.wait_until_healthy()
    cluster.run_command("dataset", "compact", "t")
    assert [group["id"] for group in list_groups(cluster)] == group_ids
    assert_dataset_equals(cluster, "t", [table, *small_tables])


def test_compaction_waits_for_a_holder_that_is_down(start_cluster):
    cluster, table = start_fragmented_cluster(start_cluster)
    cluster.run_command("dataset", "compact", "t")
    merged_count = len(list_groups(cluster))
    cluster.pause_process("worker-1")
    wait_until(lambda: not cluster.run_json("storage", "status")["workers"][1]["is_up"], "the leader notices the pause")
    configure_storage(cluster, groups_per_worker=32)
    compaction = cluster.start_command("dataset", "compact", "t")
    time.sleep(1)  # The compaction is planned meanwhile.
    cluster.resume_process("worker-1")
    cluster.finish_command(compaction)
    assert len(list_groups(cluster)) > merged_count
    assert_dataset_equals(cluster, "t", [table])


def stop_worker(cluster, index):
    cluster.kill_process(f"worker-{index}")
    wait_until(
        lambda: not cluster.run_json("storage", "status")["workers"][index]["is_up"], "the leader detects the crash"
    )


@pytest.mark.parametrize("has_returned", [False, True])
def test_compaction_does_not_wait_for_surplus_copies(start_cluster, has_returned):
    cluster = start_cluster(worker_count=3)
    # Six copysets share the rows, and a merged group is split only if it has 4 * 36,864 of them.
    table = generate_rows(1_600_000, seed=1)
    ingest_rows(cluster, "t", table, "--threads", 16, "--replicas", 2)
    ingest_rows(cluster, "other", generate_rows(100, seed=2), "--replicas", 2)
    configure_storage(cluster, groups_per_worker=1, repair_grace_seconds=1)
    cluster.run_command("dataset", "compact", "t")
    merged_count = len(list_groups(cluster))
    stop_worker(cluster, 2)
    wait_until(lambda: cluster.get_status()["under_replicated_segment_count"] == 0, "the repair finishes")
    if has_returned:
        cluster.set_failpoint("repair.keep_surplus_copies", "enable")  # As if a scan were reading each of them.
        gate = FailpointGate(cluster, "round.after_open")
        cluster.start_batch([build_sort_job("other")], cluster.create_path())
        gate.wait_for_thread()
        cluster.start_process("worker-2")
        cluster.wait_until_healthy()
        wait_until(lambda: any(len(group["workers"]) > 2 for group in list_groups(cluster)), "a copy is surplus")
    configure_storage(cluster, groups_per_worker=32)
    cluster.run_command("dataset", "compact", "t")
    if has_returned:
        gate.release_thread()
    assert len(list_groups(cluster)) > merged_count
    assert_dataset_equals(cluster, "t", [table])


def test_a_waiting_compaction_does_not_block_an_undo(start_cluster):
    cluster = start_cluster(worker_count=3)
    table = generate_rows(800_000, seed=1)
    ingest_rows(cluster, "t", table, "--threads", 16)
    ingest_rows(cluster, "t", generate_rows(20_000, seed=2), "--batch-id", "undone")
    cluster.wait_until_healthy()
    stop_worker(cluster, 2)
    configure_storage(cluster, groups_per_worker=1)
    compaction = cluster.start_command("dataset", "compact", "t")
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    wait_until(lambda: "compaction_deferred" in log_path.read_text(), "the compaction waits for the third copies")
    cluster.run_command("dataset", "undo", "t", "undone")
    assert compaction.poll() is None
    cluster.start_process("worker-2")
    cluster.finish_command(compaction)
    assert_dataset_equals(cluster, "t", [table])
