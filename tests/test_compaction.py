"""`dataset compact` returns only when no work is left."""

import time

from support.cluster import wait_until
from support.storage import assert_dataset_equals, configure_storage, generate_rows, ingest_rows, list_groups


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
