"""Open bugs in the detection of rows that a dataset already has."""

import pytest
import test_upgrade_registry
from support.commands import sum_column, try_command, write_text
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_misreads import format_lines
from test_ingest_readings import make_google_entry
from test_ingest_version_history import store_file

registry_cluster = test_upgrade_registry.cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


def try_ingest(cluster, *arguments):
    """Run an ingest that either succeeds or refuses its input."""
    result = try_command(cluster, "ingest", *arguments)
    assert result.returncode in (0, 2), result.stderr
    return result


@mark_open_bug("check_connection returns if any row of the connection is a retraction")
def test_a_retracted_entry_does_not_hide_the_second_reporter(cluster):
    dataset = cluster.create_path().name
    entries = [("SRC", 1000, 1), ("DEST", 1000, 1), ("SRC", 5, 1), ("SRC", 5, -1)]
    rows = [make_google_entry(name, 1, size, is_wrapped=True) | {"sign": sign} for name, size, sign in entries]
    result = try_ingest(cluster, dataset, write_text(cluster, format_lines(*rows), ".log"))
    byte_count = sum_column(cluster, dataset, "bytes") if result.returncode == 0 else None
    with raise_as_bug():
        assert byte_count in (None, 1000)


@mark_open_bug("the check of a log in parts does not relate the first-record entry to replaced_id")
def test_another_batch_is_replaced_by_a_file_with_the_first_row_of_an_old_log(registry_cluster):
    """Release 0.4.0 stored the log of the dataset `grown` in two batches. Its first row is 1."""
    cluster = registry_cluster
    cluster.run_command("cluster", "finalize")
    cluster.run_command("ingest", "grown", write_text(cluster, "n\n7\n8\n"), "--batch-id", "other")
    result = try_ingest(cluster, "grown", write_text(cluster, "n\n1\n7\n8\n"), "--replace", "other")
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


@mark_open_bug("only the first-record entry of release 0.4.0 shows that a log was stored in parts")
@pytest.mark.parametrize("case", ["first_row", "later_growth"])
def test_the_replacement_of_the_first_part_of_an_old_log_repeats_no_rows(registry_cluster, case):
    """In the dataset `grown`, batch 0 has the log's rows 1 and 2, and batch 1 has row 3."""
    cluster, spool = registry_cluster, test_upgrade_registry.make_spool(registry_cluster, "grown")
    cluster.run_command("cluster", "finalize")
    if case == "later_growth":
        store_file(spool, "log.csv", [1, 2, 3, 4])
    path = write_text(cluster, "n\n9\n2\n3\n" if case == "first_row" else "n\n1\n9\n3\n")
    try_ingest(cluster, spool.dataset, path, "--replace", "0")
    values = spool.read_values()
    with raise_as_bug():
        assert values.count(3) == 1, values
