"""The retraction of another file or version does not refuse a live log."""
# ruff: noqa: F811

import pytest
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import forget_earlier_ingests, store_file, try_store_file
from test_upgrade_registry import cluster, make_spool  # noqa: F401


@pytest.mark.parametrize("shared_value", [2, 6], ids=["shared", "control"])
def test_a_log_grows_after_the_retraction_of_another_file(cluster, shared_value):
    cluster.run_command("cluster", "finalize")
    spool = Spool(cluster)
    store_file(spool, "log.csv", [1, 2, 3])
    store_file(spool, "other.csv", [7, shared_value, 8])
    retract_files(spool, {"x": [7, shared_value, 8]})
    status, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    assert (status, read_net_values(spool)) == (0, [1, 2, 3, 4]), output


@pytest.mark.parametrize(
    ("correction_count", "index"),
    [(2, 0), (1, 0), (2, 200)],
)
def test_a_log_that_was_corrected_repeatedly_before_finalize_grows(cluster, correction_count, index):
    spool = Spool(cluster)
    values = list(range(1, 301))
    store_file(spool, "log.csv", values)
    for correction in range(correction_count):
        retract_files(spool, {f"x{correction}": values})
        values[index] = 1000 + correction
        store_file(spool, "log.csv", values)
    cluster.run_command("cluster", "finalize")
    status, output = try_store_file(spool, "log.csv", [*values, 2000])
    assert (status, read_net_values(spool)) == (0, sorted([*values, 2000])), output


@pytest.mark.parametrize(
    ("index", "is_retracted_first"),
    [(0, False), (0, True), (200, False)],
)
def test_a_log_grows_after_the_later_retraction_of_its_earlier_version(cluster, index, is_retracted_first):
    cluster.run_command("cluster", "finalize")
    spool = Spool(cluster)
    original = list(range(1, 301))
    values = [1000 if position == index else value for position, value in enumerate(original)]
    store_file(spool, "log.csv", original)
    if is_retracted_first:
        retract_files(spool, {"x": original})
    spool.write_file("log.csv", values)
    spool.run_ingest("--batch-id", "corrected")
    if not is_retracted_first:
        retract_files(spool, {"x": original})
    status, output = try_store_file(spool, "log.csv", [*values, 2000])
    assert (status, read_net_values(spool)) == (0, sorted([*values, 2000])), output


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_later_row_of_a_log_of_the_previous_release_is_corrected(cluster, is_forgotten):
    cluster.run_command("cluster", "finalize")
    for dataset in ("stored", "undone", "generated_id"):
        spool = make_spool(cluster, dataset)
        if is_forgotten:
            forget_earlier_ingests(spool)
        spool.write_file("log.csv", [1, 2, 3, 4])
        spool.run_ingest(*["--skip-stored"] if dataset == "stored" else ["--batch-id", "whole"])
        retract_files(spool, {"x": [1, 2, 3, 4]})
        spool.write_file("log.csv", [1, 2, 3, 9])
        spool.run_ingest()
        assert read_net_values(spool) == [1, 2, 3, 9], dataset


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_plain_ingest_follows_the_undo_of_a_batch_of_the_previous_release_with_a_generated_id(cluster, is_forgotten):
    spool = make_spool(cluster, "generated_id")
    batches = cluster.run_json("dataset", "describe", spool.dataset)["batches"]
    for batch in sorted(batches, key=lambda batch: -batch["sequence"]):  # The retraction, and then the file.
        cluster.run_command("dataset", "undo", spool.dataset, batch["batch_id"])
    if is_forgotten:
        forget_earlier_ingests(spool)
    spool.write_file("log.csv", [1, 2, 3, 4])
    assert spool.run_ingest()["record_count"] == 4
    assert spool.read_values() == [1, 2, 3, 4]
