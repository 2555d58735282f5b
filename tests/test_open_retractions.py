"""Open bugs: a retraction of another file or version refuses a live log. The unmarked cases lack the trigger."""
# ruff: noqa: F811

import pytest
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import store_file, try_store_file
from test_upgrade_registry import cluster, make_spool  # noqa: F401

OTHER_FILE_REASON = "the exact retraction of another file counts as that of the log"


@pytest.mark.parametrize(
    "shared_value",
    [pytest.param(2, marks=mark_open_bug(OTHER_FILE_REASON), id="shared"), pytest.param(6, id="control")],
)
def test_a_log_grows_after_the_retraction_of_another_file(cluster, shared_value):
    cluster.run_command("cluster", "finalize")
    spool = Spool(cluster)
    store_file(spool, "log.csv", [1, 2, 3])
    store_file(spool, "other.csv", [7, shared_value, 8])
    retract_files(spool, {"x": [7, shared_value, 8]})
    status, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    with raise_as_bug():
        assert (status, read_net_values(spool)) == (0, [1, 2, 3, 4]), output


@pytest.mark.parametrize(
    ("correction_count", "index"),
    [pytest.param(2, 0, marks=mark_open_bug("the successor entry lacks earlier retractions")), (1, 0), (2, 200)],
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
    with raise_as_bug():
        assert (status, read_net_values(spool)) == (0, sorted([*values, 2000])), output


@pytest.mark.parametrize(
    ("index", "is_retracted_first"),
    [pytest.param(0, False, marks=mark_open_bug(OTHER_FILE_REASON)), (0, True), (200, False)],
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
    with raise_as_bug():
        assert (status, read_net_values(spool)) == (0, sorted([*values, 2000])), output


@pytest.mark.parametrize(
    "dataset",
    [
        pytest.param(name, marks=mark_open_bug("each correction after a version of 0.4.0 suspects a duplicate"))
        for name in ("stored", "undone")
    ]
    + ["generated_id"],
)
def test_a_later_row_of_a_log_of_the_previous_release_is_corrected(cluster, dataset):
    cluster.run_command("cluster", "finalize")
    spool = make_spool(cluster, dataset)
    spool.write_file("log.csv", [1, 2, 3, 4])
    spool.run_ingest(*["--skip-stored"] if dataset == "stored" else ["--batch-id", "whole"])
    retract_files(spool, {"x": [1, 2, 3, 4]})
    spool.write_file("log.csv", [1, 2, 3, 9])
    result = cluster.finish_command(spool.start_ingest(), expected_status=None)
    with raise_as_bug():
        assert (result.returncode, read_net_values(spool)) == (0, [1, 2, 3, 9]), result.stdout
