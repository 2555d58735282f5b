"""Open bugs in the detection of rows that a dataset already has."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_ingest_before_finalize
import test_upgrade_registry
from support.cluster import wait_until
from support.commands import read_csv_rows, sum_column, try_command, write_text
from support.http_api import read_metrics
from support.open_bugs import mark_open_bug, raise_as_bug
from test_add_column import add_column, ingest_text
from test_ingest_changed_readings import FLOW
from test_ingest_delta_history import DeltaTable
from test_ingest_follow import stop_follower
from test_ingest_misreads import format_lines
from test_ingest_readings import make_google_entry
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import store_file, try_store_file, undo_batch

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster
registry_cluster = test_upgrade_registry.cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


def try_ingest(cluster, *arguments):
    """Run an ingest that either succeeds or refuses its input."""
    result = try_command(cluster, "ingest", *arguments)
    assert result.returncode in (0, 2), result.stderr
    return result


def store_whole_log(spool, batch_id):
    spool.cluster.run_command("ingest", spool.dataset, spool.directory / "log.csv", "--batch-id", batch_id)


@mark_open_bug("check_connection returns if any row of the connection is a retraction")
def test_a_retracted_entry_does_not_hide_the_second_reporter(cluster):
    dataset = cluster.create_path().name
    entries = [("SRC", 1000, 1), ("DEST", 1000, 1), ("SRC", 5, 1), ("SRC", 5, -1)]
    rows = [make_google_entry(name, 1, size, is_wrapped=True) | {"sign": sign} for name, size, sign in entries]
    result = try_ingest(cluster, dataset, write_text(cluster, format_lines(*rows), ".log"))
    byte_count = sum_column(cluster, dataset, "bytes") if result.returncode == 0 else None
    with raise_as_bug():
        assert byte_count in (None, 1000)


@mark_open_bug("find_reloaded_files marks only the file with the first record, and not the others of its commit")
def test_a_follower_stores_no_file_of_a_refused_reload(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a": [1, 2, 3, 4]}, partitionValues={"load": "1"})
    table.store_new("--drop", "load")
    table.write_commit(removed=["a"])
    table.write_commit({"b": [2, 1], "c": [4, 3]}, partitionValues={"load": "2"})

    def has_processed_reload():
        metrics, labels = read_metrics(cluster, cluster.wait_for_leader()), f'{{dataset="{table.dataset}"}}'
        bad_file_count = metrics.get(f"tercet_follower_bad_files{labels}", 0)
        return bad_file_count > 0 and metrics[f"tercet_follower_backlog_files{labels}"] == 0

    follower = table.start_ingest("--follow", "--interval", 0.2)
    try:
        wait_until(has_processed_reload, "the follower has a bad file and no backlog")
    finally:
        stop_follower(table, follower)
    values = table.read_values()
    with raise_as_bug():
        assert values == [1, 2, 3, 4]


@mark_open_bug("remove_recurring_sources does not catch the errors of the table's other files")
def test_an_append_ignores_an_unreadable_file_outside_its_input(cluster):
    table = DeltaTable(cluster)

    def write_partition(name, **columns):
        pq.write_table(pa.table(columns), table.directory / name)
        table.write_commit({name: []}, partitionValues={"day": name})

    def append_partition(name, values):
        write_partition(name, n=values, m=[0, 0])
        return try_ingest(cluster, table.dataset, table.directory / name, "--skip-stored", "--drop", "day")

    write_partition("unstored", n=[9])
    append_partition("0", [5, 1]).check_returncode()
    append_partition("1", [2, 5]).check_returncode()
    table.write_commit(removed=["0"])
    result = append_partition("2", [3, 5])
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
    assert table.read_values() == [1, 2, 3, 5, 5, 5]


@mark_open_bug("has_enough_records compares a retraction with the record count of the last version")
def test_a_grown_log_omits_no_rows_that_an_undo_has_removed(cluster):
    spool = Spool(cluster)
    store_file(spool, "other.csv", [7])
    store_file(spool, "log.csv", [1, 2], "--batch-id", "first")
    retract_files(spool, {"x": [1, 7, 2]})
    store_whole_log(spool, "second")
    store_file(spool, "log.csv", [1, 2, 3, 4])
    undo_batch(spool, "first")
    status, _ = try_store_file(spool, "log.csv", [1, 2, 3, 4, 5])
    values = read_net_values(spool)
    with raise_as_bug():
        assert status == 2 or values == [1, 2, 3, 4, 5]


@mark_open_bug("list_retraction_entries overwrites the entry with one that has no version and no ingest ID")
def test_a_defaulted_prefix_outlasts_an_undone_ingest_in_full(cluster):
    spool, text = Spool(cluster), "n,rack\n1,7\n2,7\n"
    ingest_text(spool, "log.csv", "n,rack\n1,7\n", "--drop", "rack")
    add_column(spool, "rack", "i32", 0)
    ingest_text(spool, "log.csv", text, "--skip-stored")
    store_whole_log(spool, "whole")
    undo_batch(spool, "whole")
    try_ingest(cluster, spool.dataset, write_text(cluster, text), "--retract")
    counts = [int(row["count"]) for row in read_csv_rows(cluster, "totals", spool.dataset, "--group-by=n,rack")]
    with raise_as_bug():
        assert min(counts, default=0) >= 0


@mark_open_bug("check_readings_unchanged is skipped if the ingest has any --set")
def test_a_rotated_file_with_an_unchanged_constant_is_not_stored_again(unfinalized_cluster):
    cluster, spool, options = unfinalized_cluster, Spool(unfinalized_cluster), ["--set", "exporter_id=4"]
    path = spool.directory / "log.json"
    path.write_text(format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 10}))
    # Gives the records and the registry entry of release 0.4.0.
    spool.run_ingest("--keep", "out_bytes", "--no-scale-column", "out_bytes", *options)
    cluster.run_command("cluster", "finalize")
    path.rename(path.with_name("log-1.json"))
    path.write_text(format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 20}))
    result = try_ingest(cluster, spool.dataset, spool.directory, "--skip-stored", *options)
    record_count = cluster.run_json("dataset", "describe", spool.dataset)["record_count"]
    with raise_as_bug():
        assert record_count == (2 if result.returncode == 0 else 1)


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
