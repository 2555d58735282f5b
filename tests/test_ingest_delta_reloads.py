"""The reloaded rows of a Delta Lake file are not stored again, whatever the log says about them."""

import json
import os
import re
import select

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import wait_until
from support.commands import try_command, write_text
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from test_ingest_delta_history import MODES, REFUSAL, DeltaTable
from test_ingest_file_rules import ingest_on_host, needs_namespaces
from test_ingest_follow import stop_follower, wait_for_metrics
from test_ingest_table_formats import write_log_file, write_values


def write_load(table, load_number, values, has_load_statistics=True):
    name, bounds = f"{load_number}.parquet", {"load": load_number} if has_load_statistics else {}
    pq.write_table(pa.table({"n": values, "load": [load_number] * len(values)}), table.directory / name)
    statistics = {
        "minValues": bounds | {"n": min(values)},
        "maxValues": bounds | {"n": max(values)},
        "nullCount": {"load": 0, "n": 0},
    }
    table.write_commit({name: values}, stats=json.dumps(statistics))


def reload_rows(table, has_load_statistics=True):
    """Skip the stored file, delete it in the oldest commit, and load its rows again. Return the dataset's values."""
    assert table.store_new("--drop", "load") == (0, 1)
    table.write_commit(removed=["1.parquet"])
    table.write_checkpoint()
    table.expire_commits(1)
    write_load(table, 2, [2, 1, 3], has_load_statistics)
    result = try_command(table.cluster, "ingest", table.dataset, table.directory, "--skip-stored", "--drop", "load")
    assert result.returncode in (0, 2), result.stderr
    return table.read_values()


@pytest.mark.parametrize("has_load_statistics", [True, False])
def test_reloaded_rows_of_a_moved_table_are_stored_once(cluster, has_load_statistics):
    table = DeltaTable(cluster)
    write_load(table, 1, [1, 2], has_load_statistics)
    table.store_new("--drop", "load")
    table.directory = table.directory.rename(cluster.create_path())
    values = reload_rows(table, has_load_statistics)
    assert values in ([1, 2], [1, 2, 3])


@MODES
@pytest.mark.parametrize("difference", ["statistics", "partition", "partition_columns", "expired_deletion"])
def test_a_reload_that_the_log_does_not_show_is_refused(cluster, difference, options):
    table = DeltaTable(cluster)

    def write_file(load_number, values):
        if difference == "statistics":
            return write_load(table, load_number, values)
        partitions = {
            "partition": {"load": str(load_number)},
            "partition_columns": {"load": "1"} if load_number == 1 else {},
        }
        table.write_commit({f"{load_number}.parquet": values}, partitionValues=partitions.get(difference, {}))

    write_file(1, [1, 2])
    table.store_new(*["--drop", "load"] * (difference != "expired_deletion"))
    table.write_commit(removed=["1.parquet"])
    (table.directory / "1.parquet").unlink()
    if difference == "expired_deletion":
        write_log_file(table.directory, f"{1:020}.checkpoint.json", [{"protocol": {"minReaderVersion": 1}}])
        table.expire_commits(2)
    write_file(2, [2, 1, 3])
    assert REFUSAL in table.get_error(*options)
    assert table.read_values() == [1, 2]


def test_a_table_appends_the_first_record_of_a_current_or_undone_file(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a": [1, 2]})
    table.store_new()
    table.write_commit({"b": [3, 4]})
    cluster.run_command("dataset", "undo", table.dataset, table.run_ingest("--skip-stored")["batch_id"])
    table.write_commit(removed=["b"])
    table.write_commit({"c": [5, 1, 3]})
    table.store_new()
    assert table.read_values() == [1, 1, 2, 3, 5]


def test_a_stored_directory_that_is_converted_to_a_table_is_skipped(cluster):
    table = DeltaTable(cluster)
    names = [f"year=2026/month=11/{name}.parquet" for name in "ab"]
    for name in names:
        write_values(table.directory / name, [1, 2])
    table.run_ingest("--batch-id", "both")
    table.write_commit(dict.fromkeys(names), partitionValues={"year": "2026", "month": "11"})
    assert table.store_new() == (0, 2)


@needs_namespaces
def test_a_table_at_the_same_path_of_another_host_is_skipped(cluster):
    table, copy = DeltaTable(cluster), DeltaTable(cluster)
    for instance in (table, copy):
        instance.write_commit({"a": [1, 2]})
    table.store_new()
    copy.write_commit({"b": [1, 2]})
    assert ingest_on_host(table, "other", copy.directory, "--skip-stored").returncode == 0
    assert table.read_values() == [1, 1, 2, 2]


@MODES
@pytest.mark.parametrize("is_first_run_committed_first", [False, True])
def test_overlapping_runs_across_a_reload_store_each_row_once(cluster, options, is_first_run_committed_first):
    table = DeltaTable(cluster)
    cluster.run_command("ingest", table.dataset, write_text(cluster, "n\n9\n"))
    table.write_commit({"a": [1, 2, 3]})
    runs = [table.start_blocked_ingest("ingest.after_selection", *options)]
    table.write_commit(removed=["a"])
    table.write_commit({"b": [3, 1], "c": [2]})
    runs.append(table.start_blocked_ingest("ingest.after_selection", *options))
    for process, gate in runs if is_first_run_committed_first else runs[::-1]:
        gate.release_thread()
        cluster.finish_command(process, expected_status=None)
    assert table.read_values() == [1, 2, 3, 9]


@MODES
def test_a_compacted_table_is_stored_in_several_ingests_until_it_changes(cluster, options):
    """A follower divides a table of over 16,384 files or 4 GiB in this way."""
    table = DeltaTable(cluster)
    table.write_commit({"old": [1, 2, 3]})
    table.write_commit({"a": [1], "b": [2], "c": [3]}, ["old"], is_data_change=False)
    table.write_commit({"appended": [7]})
    for name in ("appended", "a", "b"):
        cluster.run_command("ingest", table.dataset, table.directory / name, *options)
    table.write_commit({"d": [3, 2]}, ["b", "c"], is_data_change=False)
    assert REFUSAL in try_command(cluster, "ingest", table.dataset, table.directory / "d", *options).stderr
    assert table.read_values() == [1, 2, 7]


def test_appends_with_a_recurring_record_follow_the_deletion_of_a_partition(cluster):
    table = DeltaTable(cluster)
    for day, values in enumerate([[5, 1], [2, 5], [3, 5]]):
        if day == 2:
            table.write_commit(removed=["0-1.parquet", "0-2.parquet"])
        for site in "12":
            table.write_commit({f"{day}-{site}.parquet": values}, partitionValues={"day": str(day), "site": site})
        table.store_new("--drop", "day")
    assert table.read_values() == sorted([1, 2, 3, 5, 5, 5] * 2)


def test_an_append_ignores_an_unreadable_file_outside_its_input(cluster):
    table = DeltaTable(cluster)

    def write_partition(name, **columns):
        pq.write_table(pa.table(columns), table.directory / name)
        table.write_commit({name: []}, partitionValues={"day": name})

    write_partition("unstored", n=[9])
    for day, values in enumerate([[5, 1], [2, 5], [3, 5]]):
        if day == 2:
            table.write_commit(removed=["0"])
        write_partition(str(day), n=values, m=[0, 0])
        cluster.run_command("ingest", table.dataset, table.directory / str(day), "--skip-stored", "--drop", "day")
    assert table.read_values() == [1, 2, 3, 5, 5, 5]


@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_a_follower_stores_no_file_of_a_refused_reload(cluster, is_vacuumed):
    table = DeltaTable(cluster)
    table.write_commit({"a": [1, 2, 3, 4, 5]}, partitionValues={"load": "1"})
    table.store_new("--drop", "load")
    table.write_commit(removed=["a"])
    if is_vacuumed:
        (table.directory / "a").unlink()
    table.write_commit({"b": [2, 1], "c": [4, 3]}, partitionValues={"load": "2"})
    table.write_commit({"d": [9]}, partitionValues={"load": "3"})
    follower, errors = table.start_ingest("--follow", "--interval", 0.1), bytearray()

    def list_bad_files():
        if select.select([follower.stderr], [], [], 0)[0]:
            errors.extend(os.read(follower.stderr.fileno(), 65536))
        return sorted(re.findall(r"bad file: cannot verify which records of \S+/(\w) ", errors.decode()))

    def wait_for_files(names, new_values):
        expected_names, expected_values = ("".join(names), []) if is_vacuumed else (names[0], new_values)
        expected = (sorted(expected_names), [1, 2, 3, 4, 5, *expected_values])
        wait_until(lambda: (list_bad_files(), table.read_values()) == expected, f"the state {expected}")

    wait_for_files(["bc", "d"], [9])
    table.write_commit({"e": [5], "f": [10]}, partitionValues={"load": "2"})
    wait_for_files(["bce", "df"], [9, 10])
    stop_follower(table, follower)


@pytest.mark.parametrize("change", ["touch", "rewrite"])
def test_a_follower_withholds_a_reload_after_the_refused_file_changes(cluster, change):
    table, partition = DeltaTable(cluster), {"partitionValues": {"load": "2"}}
    table.write_commit({"a": [1, 2, 3, 4], "z": [50]}, partitionValues={"load": "1"})
    table.store_new("--drop", "load")
    table.write_commit(removed=["a"])
    table.write_commit({"b": [2, 1], "c": [4, 3]}, **partition)
    follower = table.start_ingest("--follow", "--interval", 0.5)
    wait_for_metrics(table, follower_bad_files=2)
    if change == "touch":
        os.utime(table.directory / "b")
    else:
        table.write_commit({"d": [1]}, ["b"], **partition)
    assert poll_until(lambda: table.read_values() != [1, 2, 3, 4, 50], 4) is None
    stop_follower(table, follower)


def follow_table_and_store_refused_file(cluster):
    """Return a table and its follower, which has withheld the file with the value 31."""
    table = DeltaTable(cluster)
    table.write_commit({"a": [1, 2]}, partitionValues={"day": "1"})
    table.store_new("--drop", "day")
    table.write_commit(removed=["a"])
    (table.directory / "a").unlink()
    table.write_commit({"b": [21, 1], "c": [31]}, partitionValues={"day": "2"})
    follower = table.start_ingest("--follow", "--interval", 0.1)
    wait_for_metrics(table, follower_bad_files=2)
    cluster.run_command("ingest", table.dataset, table.directory / "b", "--batch-id", "remedy")
    return table, follower


@mark_open_bug("a follower tries the refused file again only with a new file of its table")
def test_a_follower_stores_the_withheld_files_of_an_idle_table(cluster):
    table, follower = follow_table_and_store_refused_file(cluster)
    is_stored = poll_until(lambda: 31 in table.read_values(), 5)
    stop_follower(table, follower)
    with raise_as_bug():
        assert is_stored


def test_a_follower_stores_the_withheld_files_once_the_refused_one_is_stored(cluster):
    table, follower = follow_table_and_store_refused_file(cluster)
    table.write_commit({"d": [41]}, partitionValues={"day": "3"})
    wait_until(lambda: table.read_values() == [1, 1, 2, 21, 31, 41], "the files c and d are stored")
    stop_follower(table, follower)
