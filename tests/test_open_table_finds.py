"""Open bugs in the ingest of Delta Lake tables."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.commands import try_command
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_delta_history import DeltaTable, append_values, delete_oldest_file


@pytest.fixture
def table(cluster):
    return DeltaTable(cluster)


def try_ingest(table, *options):
    """Run an ingest that may succeed or be refused."""
    result = try_command(table.cluster, "ingest", table.dataset, table.directory, *options)
    assert result.returncode in (0, 2), result.stderr
    return result


def check_values_are_unique(table):
    values = table.read_values()
    with raise_as_bug():
        assert values == sorted(set(values))


@mark_open_bug("a column that the dataset lacks exempts a reloaded file, and only a first record is then compared")
@pytest.mark.parametrize("is_partition_column", [False, True])
def test_later_rows_that_are_reloaded_with_another_load_number_are_stored_once(table, is_partition_column):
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
    write_load(2, [2, 3])
    try_ingest(table, "--skip-stored", "--drop", "load")
    check_values_are_unique(table)


@mark_open_bug("nothing describes a vacuumed file that was stored without statistics")
def test_appends_follow_the_deletion_of_a_vacuumed_file_without_statistics(table):
    delete_oldest_file(table, has_statistics=False)
    (table.directory / "a").unlink()
    append_values(table, "d", [3000], has_statistics=True)
    result = try_ingest(table, "--skip-stored")
    with raise_as_bug():
        assert result.returncode == 0


@mark_open_bug("only the log tells which stored files a partition had")
def test_a_rewritten_partition_replaces_its_batch_after_the_commit_has_expired(table):
    table.write_commit({"site=1/a": [1], "site=1/b": [2]})
    table.store_new("--batch-id", "first", "--drop", "site")
    table.write_commit({"site=2/c": [7]})
    table.write_commit({"site=1/d": [2, 3], "site=1/e": [4, 1]}, ["site=1/a", "site=1/b"])
    table.write_checkpoint()
    table.expire_commits(3)
    result = try_command(table.cluster, "ingest", table.dataset, table.directory / "site=1", "--replace", "first")
    with raise_as_bug():
        assert "the input lacks" not in result.stderr
    assert result.returncode == 0
