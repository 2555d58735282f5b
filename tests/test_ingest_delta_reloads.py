"""The statistics of a dropped column do not exempt the reloaded rows of a skipped Delta Lake file."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.commands import try_command
from test_ingest_delta_history import DeltaTable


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
