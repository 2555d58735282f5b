"""Open bugs in the ingest of Delta Lake tables, and of Arrow tables from Python."""

import contextlib
import json
import re

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import REPOSITORY_DIRECTORY, TERCET_PROGRAM
from support.commands import try_command
from support.open_bugs import mark_open_bug, raise_as_bug
from tercet import Client, TercetError
from test_ingest_delta_history import DeltaTable, format_statistics


@pytest.fixture
def table(cluster):
    return DeltaTable(cluster)


@pytest.fixture
def client(cluster):
    return Client(cluster.cluster_directory, TERCET_PROGRAM)


def try_ingest(table, *options):
    """Run an ingest that may succeed or be refused."""
    result = try_command(table.cluster, "ingest", table.dataset, table.directory, *options)
    assert result.returncode in (0, 2), result.stderr
    return result


def check_values_are_unique(table):
    values = table.read_values()
    with raise_as_bug():
        assert values == sorted(set(values))


@mark_open_bug("the replay ignores the removal of a file whose adding commit has expired")
def test_a_deletion_in_the_oldest_commit_is_noticed(table):
    table.write_commit({"a": [1, 2], "b": [9]})
    table.store_new()
    table.write_commit(removed=["a"])
    table.write_checkpoint()
    table.write_commit({"c": [2, 1, 3]})
    table.write_checkpoint()
    table.expire_commits(1)
    try_ingest(table, "--skip-stored")
    check_values_are_unique(table)


@mark_open_bug("a column that the dataset lacks exempts a reloaded file")
@pytest.mark.parametrize("is_partition_column", [False, True])
def test_rows_that_are_reloaded_with_another_load_number_are_stored_once(table, is_partition_column):
    def write_load(load_number, values):
        name, columns = f"{load_number}.parquet", {"n": values}
        if is_partition_column:
            fields = {"partitionValues": {"load": str(load_number)}}
        else:
            columns["load"] = [load_number] * len(values)
            bounds = {"load": load_number}
            fields = {"stats": json.dumps({"minValues": bounds, "maxValues": bounds, "nullCount": {"load": 0}})}
        pq.write_table(pa.table(columns), table.directory / name)
        table.write_commit({name: values}, **fields)

    write_load(1, [1, 2])
    table.store_new("--drop", "load")
    table.write_commit(removed=["1.parquet"])
    write_load(2, [2, 1, 3])
    try_ingest(table, "--skip-stored", "--drop", "load")
    check_values_are_unique(table)


@mark_open_bug("the path of a replaced batch exempts a restored file")
def test_a_restored_file_is_not_added_to_its_replacement(table):
    table.write_commit({"a": [1, 2]}, stats=format_statistics(1, 2))
    batch_id = table.run_ingest()["batch_id"]
    table.write_commit({"b": [2, 1, 3]}, ["a"], stats=format_statistics(1, 3))
    table.run_ingest("--replace", batch_id)
    table.write_commit({"a": [1, 2]}, ["b"], stats=format_statistics(1, 2))
    table.write_commit({"c": [4]}, stats=format_statistics(4, 4))
    try_ingest(table)
    check_values_are_unique(table)


@mark_open_bug("--replace compares the number of files, which a compaction lowers")
def test_a_compacted_table_replaces_its_batch_of_new_files(table):
    table.write_commit({"a": [1], "b": [2]})
    batch_id = table.run_ingest("--skip-stored")["batch_id"]
    table.write_commit({"c": [2, 1, 3]}, ["a", "b"])
    result = try_ingest(table, "--replace", batch_id)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
    assert table.read_values() == [1, 2, 3]


@mark_open_bug("every file with the records of one removed file is skipped")
def test_a_second_copy_of_a_reloaded_file_is_not_skipped(table):
    table.write_commit({"a": [1, 2]})
    table.store_new()
    table.write_commit(removed=["a"])
    table.write_commit({"b": [1, 2]})
    assert table.store_new() == (0, 1)
    table.write_commit({"c": [1, 2]})
    result = try_ingest(table, "--skip-stored")
    values = table.read_values()
    with raise_as_bug():
        assert result.returncode == 2 or values == [1, 1, 2, 2]


@mark_open_bug("RecordBatch.cast needs pyarrow 16")
@pytest.mark.parametrize("path", ["pyproject.toml", "python/pyproject.toml"])
def test_the_minimum_pyarrow_version_can_write_a_required_field(path):
    minimum_version = re.search(r"pyarrow>=(\d+)", (REPOSITORY_DIRECTORY / path).read_text())[1]
    source = (REPOSITORY_DIRECTORY / "python/tercet/_streams.py").read_text()
    with raise_as_bug():
        assert int(minimum_version) >= 16 or "batch.cast(" not in source


@mark_open_bug("NaN is taken for a missing value in every type")
def test_nan_is_a_default_of_a_float_column(client):
    client.ingest_table("nan_default", pa.table({"n": [1]}))
    with contextlib.suppress(TypeError):
        client.add_column("nan_default", "ratio", type="f64", default=float("nan"))
    rows = client.run_query({"kind": "sort", "dataset": "nan_default", "key": ["n"], "limit": 1})["result"]["rows"]
    with raise_as_bug():
        assert "ratio" in rows[0]


@mark_open_bug("an option's mapping formats None as text")
def test_a_missing_constant_is_not_stored_as_text(client):
    client.ingest_table("missing_constant", pa.table({"n": [1], "site": ["a"]}))
    with contextlib.suppress(TypeError, ValueError, TercetError):
        client.ingest_table("missing_constant", pa.table({"n": [2]}), set={"site": None})
    rows = client.run_query({"kind": "sort", "dataset": "missing_constant", "key": ["n"], "limit": 2})["result"]["rows"]
    with raise_as_bug():
        assert "None" not in [row["site"] for row in rows]
