"""Retention follows the time that has passed, whatever the leader's wall clock says."""

import pytest
from support.clocks import restart_with_adjustable_clock
from support.cluster import wait_until
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows, list_segment_files

OFFSET_SECONDS = 36 * 86_400


def wait_for_retention_passes(cluster):
    """Wait until the leader has purged the catalog and expired a batch."""
    old_names = {path.name for path in list_segment_files(cluster)}
    ingest_rows(cluster, "dropped", generate_rows(1, seed=0))
    cluster.run_command("dataset", "drop", "dropped")
    wait_until(lambda: {path.name for path in list_segment_files(cluster)} <= old_names, "the dataset is purged")
    manifest_path = cluster.write_json({"retention_seconds": 1, "jobs": [build_sort_job("t")]})
    cluster.run_command("run", manifest_path, "--run-id", "short", "--no-wait")
    wait_until(lambda: "short" not in list_batch_ids(cluster), "the batch expires")


def list_batch_ids(cluster):
    return [batch["batch_id"] for batch in cluster.run_json("batch", "list")["batches"]]


@pytest.mark.parametrize("offsets", [(0, OFFSET_SECONDS), (-OFFSET_SECONDS, 0)], ids=["ahead", "behind"])
def test_a_wrong_clock_erases_neither_batch_ids_nor_results(start_cluster, offsets):
    cluster = start_cluster(2)
    set_offset = restart_with_adjustable_clock(cluster, "coordinator-0")
    set_offset(offsets[0])
    rows = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", rows, "--batch-id", "first")
    cluster.run_command("totals", "t", "--run-id", "nightly")
    set_offset(offsets[1])
    for is_leader_replaced in (False, True):
        if is_leader_replaced:
            cluster.kill_process("coordinator-0")
            cluster.start_process("coordinator-0")
        wait_for_retention_passes(cluster)
        is_duplicate = ingest_rows(cluster, "t", rows, "--batch-id", "first")["duplicate"]
        assert (is_duplicate, list_batch_ids(cluster)) == (True, ["nightly"])
    assert_dataset_equals(cluster, "t", [rows])
