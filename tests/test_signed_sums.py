"""Signed columns can be summed, such as the counts that an export, pandas or DuckDB writes."""

import random

import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from tercet import Client


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def ingest_columns(cluster, columns):
    path = cluster.write_table(pa.table(columns))
    cluster.run_command("ingest", path.stem, path)
    return path.stem


def compute_totals(cluster, dataset, **fields):
    (job,) = cluster.run_batch([{"name": "totals", "kind": "totals", "dataset": dataset, **fields}])["jobs"]
    return job["result"]["rows"]


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_the_count_of_an_ingested_totals_export_can_be_summed(cluster, tmp_path, file_format):
    dataset = ingest_columns(cluster, {"port": [1, 1, 1, 2, 3], "sign": [1, 1, 1, 1, -1]})
    cluster.run_command("totals", dataset, "--group-by", "port", "--output", tmp_path, "--format", file_format)
    cluster.run_command("ingest", f"rollup_{file_format}", tmp_path)
    assert compute_totals(cluster, f"rollup_{file_format}", sum=["count"]) == [{"count": 3, "sum_count": "3"}]


@pytest.mark.parametrize("record_count", [1, 3, 4095])
def test_signed_sums_are_exact(cluster, record_count):
    generator = random.Random(record_count)
    ranges = {
        "wide": (pa.int64(), -(2**63), 2**63 - 1),
        "minimum": (pa.int64(), -(2**63), -(2**63)),
        "positive": (pa.int64(), 0, 2**63 - 1),
        "small": (pa.int64(), -1, 0),
        "narrow": (pa.int32(), -(2**31), 2**31 - 1),
        "unsigned": (pa.uint64(), 0, 2**64 - 1),
    }
    ports = [generator.randrange(3) for _ in range(record_count)]
    signs = generator.choices([1, -1], [9, 1], k=record_count)
    values = {
        name: [generator.choice([low, high, generator.randint(low, high)]) for _ in ports]
        for name, (_, low, high) in ranges.items()
    }
    arrays = {name: pa.array(values[name], ranges[name][0]) for name in ranges}
    dataset = ingest_columns(cluster, arrays | {"port": ports, "sign": signs})
    rows = compute_totals(cluster, dataset, group_by=["port"], sum=list(ranges), order_by="sum_wide", limit=3)
    expected = {port: dict.fromkeys(ranges, 0) for port in ports}
    for name in ranges:
        for port, sign, value in zip(ports, signs, values[name], strict=True):
            expected[port][name] += sign * value
    assert {row["port"]: {name: int(row[f"sum_{name}"]) for name in ranges} for row in rows} == expected
    assert [int(row["sum_wide"]) for row in rows] == sorted((sums["wide"] for sums in expected.values()), reverse=True)


def test_percentiles_rank_signed_sums_per_bin(cluster):
    times = pa.array([0, 1, 60, 120], pa.timestamp("s", "UTC"))
    dataset = ingest_columns(cluster, {"time": times, "port": [1] * 4, "delta": [-9, 2, 5, -1]})
    bins = {"bin": "time/1m", "from": "1970-01-01T00:00:00Z", "to": "1970-01-01T00:03:00Z"}
    job = {"name": "p", "kind": "percentiles", "dataset": dataset, "column": "delta", "group_by": ["port"]}
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    (report,) = client.run_batch({"jobs": [job | {"percentiles": [0, 50, 100], "sum_per": bins}]})["jobs"]
    (row,) = pa.Table.from_batches(client.read_output(report["job_id"])).to_pylist()
    assert [row["p0"], row["p50"], row["p100"]] == [-7, -1, 5]
