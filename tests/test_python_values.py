"""The Python client refuses values that Arrow or NumPy would silently change."""

from datetime import UTC, date, datetime, timedelta, timezone

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from tercet import Client, TercetError


@pytest.fixture
def client(cluster):
    return Client(cluster.cluster_directory, TERCET_PROGRAM)


def list_dataset_names(cluster):
    return [dataset["name"] for dataset in cluster.run_json("dataset", "list")["datasets"]]


def test_a_batch_with_another_type_than_its_stream_is_refused(cluster, client):
    batches = [pa.record_batch({"number": [1, 2]}), pa.record_batch({"number": [3.0, 4.0]})]
    with pytest.raises(ValueError, match="schema"):
        client.ingest_table("stream", pa.RecordBatchReader.from_batches(batches[0].schema, iter(batches)))
    assert "stream" not in list_dataset_names(cluster)


def make_batch(value, is_nullable, is_nested=False, name="number"):
    field = pa.field(name, pa.int64(), nullable=is_nullable)
    if is_nested:
        parent_type = pa.struct([pa.field("items", pa.list_(field), nullable=is_nullable)])
        return pa.record_batch({name: [value], "parent": pa.array([{"items": [1]}], parent_type)})
    return pa.record_batch([[value]], schema=pa.schema([field]))


def make_stream(*batches):
    return pa.RecordBatchReader.from_batches(batches[0].schema, iter(batches))


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("is_nullable", [False, True])
def test_batches_may_differ_in_nullability(client, is_nullable, is_nested):
    dataset = f"nullable_{is_nullable}_{is_nested}".lower()
    stream = make_stream(make_batch(1, is_nullable, is_nested), make_batch(2, not is_nullable, is_nested))
    client.ingest_table(dataset, stream, drop=["parent"] if is_nested else None)
    rows = client.run_query({"kind": "sort", "dataset": dataset, "key": ["number"]})["result"]["rows"]
    assert [row["number"] for row in rows] == [1, 2]


def test_a_null_or_another_name_in_a_later_batch_is_refused(cluster, client):
    with pytest.raises(TercetError, match="number"):
        client.ingest_table("later", make_stream(make_batch(1, False), make_batch(None, True)))
    with pytest.raises(ValueError, match="other: int64"):
        client.ingest_table("later", make_stream(make_batch(1, False), make_batch(2, True, name="other")))
    assert "later" not in list_dataset_names(cluster)


@pytest.mark.parametrize(
    "values",
    [
        [datetime(2026, 1, 5), datetime(2026, 1, 5, 12, tzinfo=UTC)],
        [datetime(2026, 1, 5, 12, tzinfo=UTC), datetime(2026, 1, 5)],
        [date(2026, 1, 5), datetime(2026, 1, 5, 13)],
        [datetime(2026, 1, 5), 1_767_571_200_000],
    ],
)
@pytest.mark.parametrize("dtype", ["object", "category"])
def test_time_objects_of_several_types_are_refused(client, values, dtype):
    column = pd.Series(values, dtype=object).astype(dtype)
    with pytest.raises(ValueError, match="'time' mixes"):
        client.ingest_table("mixed", pd.DataFrame({"time": column}), timezone="+01:00")


@pytest.mark.parametrize("dtype", ["object", "category"])
def test_time_objects_in_several_zones_keep_their_instants(client, dtype):
    values = [datetime(2026, 1, 5, 12, tzinfo=timezone(timedelta(hours=3))), pd.Timestamp("2026-01-05T12:00Z")]
    client.ingest_table(f"zones_{dtype}", pd.DataFrame({"time": pd.Series(values, dtype=object).astype(dtype)}))
    rows = client.run_query({"kind": "sort", "dataset": f"zones_{dtype}", "key": ["time"]})["result"]["rows"]
    assert [row["time"] for row in rows] == ["2026-01-05T09:00:00.000Z", "2026-01-05T12:00:00.000Z"]


@pytest.mark.parametrize("dtype", ["timedelta64[ns]", "datetime64[ns]"])
def test_numpy_times_do_not_lose_their_unit(client, dtype):
    client.ingest_table("durations", pa.table({"duration_ms": [1000, 2000]}), batch_id="once")
    job = {"kind": "ranks", "dataset": "durations", "column": "duration_ms"}
    for values in [np.array([2 * 10**9], dtype), list(np.array([2 * 10**9], dtype))]:
        with pytest.raises(TypeError, match="unit"):
            client.run_query(job | {"values": values})


def test_a_broken_pipe_of_the_stream_stores_nothing(cluster, client):
    def generate_batches():
        yield pa.record_batch({"number": [1, 2]})
        raise BrokenPipeError("the source has closed")

    with pytest.raises(OSError, match="the source has closed"):
        client.ingest_table(
            "cut", pa.RecordBatchReader.from_batches(pa.schema({"number": "int64"}), generate_batches())
        )
    assert "cut" not in list_dataset_names(cluster)


@pytest.mark.parametrize("default", [None, np.nan, pd.NA, pd.NaT], ids=str)
def test_a_missing_default_is_not_stored_as_text(client, default):
    dataset = f"defaults_{type(default).__name__.lower()}"
    client.ingest_table(dataset, pa.table({"number": [1]}))
    with pytest.raises(TypeError, match="no missing value"):
        client.add_column(dataset, "site", type="string(16)", default=default)
    client.add_column(dataset, "site", type="string(16)", default="None")


def test_nan_is_a_default_of_a_float_column(client):
    client.ingest_table("nan_default", pa.table({"number": [1]}))
    client.add_column("nan_default", "ratio", type="f64", default=np.nan)
    report = client.run_query({"kind": "totals", "dataset": "nan_default", "where": "ratio = 'nan'"})
    assert report["result"]["rows"] == [{"count": 1}]


def test_a_missing_constant_is_not_stored_as_text(client):
    client.ingest_table("missing_constant", pa.table({"number": [1], "site": ["a"]}))
    with pytest.raises(TypeError, match="site is None"):
        client.ingest_table("missing_constant", pa.table({"number": [2]}), set={"site": None})
