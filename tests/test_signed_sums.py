"""Signed columns can be sums and weights, such as the counts that an export, pandas or DuckDB writes."""

import random
from collections import Counter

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
    (job,) = cluster.run_json("f2", f"rollup_{file_format}", "--key", "port", "--weight", "count")["jobs"]
    assert (job["result"]["estimate"], job["has_negative_keys"]) == ("11", True)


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


@pytest.mark.parametrize("record_count", [999, 400_000])
def test_signed_weights_give_the_results_of_their_magnitudes_with_inverted_signs(cluster, record_count):
    generator = random.Random(record_count)
    keys = [generator.choice([generator.randrange(5), generator.getrandbits(40)]) for _ in range(record_count)]
    signs = generator.choices([1, -1], [9, 1], k=record_count)
    narrow = [generator.randint(-500, 1000) for _ in keys]
    weights = {"narrow": pa.array(narrow, pa.int32()), "wide": pa.array([value << 53 for value in narrow])}
    magnitudes = {name: pa.array(map(abs, array.to_pylist()), pa.uint64()) for name, array in weights.items()}
    inverted_signs = [-sign if value < 0 else sign for sign, value in zip(signs, narrow, strict=True)]
    jobs = [
        {"name": f"{fields['kind']}_{weight}_{rounds}", "key": ["key"], "weight": weight, "rounds": rounds, "seed": 1}
        | fields
        for weight in weights
        for rounds in (1, 3)
        for fields in ({"kind": "f2"}, {"kind": "heavy_hitters", "phi": 0.05})
    ]
    results = []
    for columns in (weights | {"sign": signs}, magnitudes | {"sign": inverted_signs}):
        dataset = ingest_columns(cluster, columns | {"key": keys})
        results.append(
            [job["result"] for job in cluster.run_batch([job | {"dataset": dataset} for job in jobs])["jobs"]]
        )
    assert results[0] == results[1]
    totals = Counter()
    for key, sign, value in zip(keys, signs, narrow, strict=True):
        totals[key] += sign * value
    square_sum = sum(total**2 for total in totals.values())
    for job, result in zip(jobs, results[0], strict=True):
        shift = 53 if job["weight"] == "wide" else 0
        if job["kind"] == "f2":
            assert int(result["lower_bound"]) <= square_sum << 2 * shift <= int(result["upper_bound"])
        else:
            assert [int(item["weight"]) for item in result["items"]] == [
                total << shift for _, total in totals.most_common(5)
            ]


def test_the_help_of_totals_allows_signed_columns(cluster):
    assert "Integer columns to add up" in cluster.run_command("totals", "--help").stdout
