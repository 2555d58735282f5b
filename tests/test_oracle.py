"""The oracle gives answers worked out by hand, and rejects each kind of wrong answer."""

import ipaddress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.data import ALL_TYPES_SCHEMA, build_table, generate_table

from bench.oracle import EDGE_SCHEMA, MismatchError, Oracle

SCHEMA = {"address": "ip", "size": "u64", "time": "timestamp", "name": "string(8)"}
ADDRESSES = ["::ffff:10.0.0.1", "::ffff:10.0.0.2", "::ffff:10.0.1.1", "2001:db8::1", "2001:db8::1", "8000::"]
COLUMNS = {
    "address": [ipaddress.ip_address(text).packed for text in ADDRESSES],
    "size": [2**64 - 1, 2**64 - 1, 5, 7, 7, 1],
    "time": [0, 1000, 2000, 3000, 3000, 4000],
    "name": ["a", "it's", "size", "b", "b", "c"],
}
HEAVY_HITTERS = {"kind": "heavy_hitters", "key": ["address/24/48"], "phi": 0.4, "epsilon": 0.1}
HEAVY_ITEM = {"key": ["10.0.0.0/24"], "weight": "2"}


@pytest.fixture(scope="module")
def oracle():
    oracle = Oracle()
    oracle.set_dataset("records", SCHEMA, build_table(SCHEMA, COLUMNS, [1, 1, 1, 1, -1, 1]))
    links = {"src_device": [1, 2, 3, 4, 5, 6, 7], "dst_device": [2, 3, 2, 5, 4, 6, 8]}
    oracle.set_dataset("links", EDGE_SCHEMA, build_table(EDGE_SCHEMA, links, [1, 1, -1, 1, 1, 1, -1]))
    return oracle


@pytest.mark.parametrize(
    ("where", "record_count"),
    [
        ("address <<= '10.0.0.0/24'", 2),
        ("address <<= '::/0'", 3),
        ("not address <<= '0.0.0.0/0' and size = 7 or size = 5", 3),
        ("address > '2001:db8::1'", 1),
        ("size = 18446744073709551615", 2),
        ("time not between '1970-01-01T00:00:01Z' and '1970-01-01T01:00:03+01:00'", 2),
        ("name in ('it''s', 'size')", 2),
    ],
)
def test_where(oracle, where, record_count):
    job = {"kind": "sort", "dataset": "records", "key": ["size"], "where": where}
    assert oracle.compute_expected(job)["record_count"] == record_count


@pytest.mark.parametrize(
    ("job", "result", "wrong_fields"),
    [
        (
            {"kind": "percentiles", "column": "address", "percentiles": [0, 75, 75.1]},
            {"count": 4, "values": ["10.0.0.1", "10.0.1.1", "8000::"]},
            [{"count": 6}, {"values": ["10.0.0.1", "10.0.1.1", "2001:db8::1"]}],
        ),
        (
            {"kind": "ranks", "column": "size", "values": [7]},
            {"count": 4, "ranks": [{"less": 2, "equal": 0}]},
            [{"ranks": [{"less": 2, "equal": 2}]}],
        ),
        (
            {"kind": "f2", "key": ["address/24/48"], "weight": "size"},
            {"estimate": str(2**130)},
            [{"estimate": str(2**129)}, {"estimate": 2**130}],
        ),
        ({"kind": "distinct", "key": ["address"]}, {"estimate": 4}, [{"estimate": 5}]),
        (
            HEAVY_HITTERS,
            {"total_weight": "4", "items": [HEAVY_ITEM]},
            [
                {"total_weight": "5"},
                {"items": []},
                {"items": [HEAVY_ITEM, HEAVY_ITEM]},
                {"items": [HEAVY_ITEM | {"weight": "3"}]},
                {"items": [HEAVY_ITEM | {"key": ["10.0.0.0/48"]}]},
                {"items": [HEAVY_ITEM, {"key": ["10.0.1.0/24"], "weight": "1"}]},
            ],
        ),
        (
            {"kind": "components", "dataset": "links"},
            {"component_count": 2, "device_count": 4, "isolated_device_count": 4},
            [{"component_count": 3}, {"isolated_device_count": 3}],
        ),
    ],
)
def test_statistics(oracle, job, result, wrong_fields):
    job = {"dataset": "records"} | job
    oracle.check_result(job, result)
    for fields in wrong_fields:
        with pytest.raises(MismatchError):
            oracle.check_result(job, result | fields)


def test_unmatched_retraction_fails_a_net_sort(oracle):
    assert "error" in oracle.compute_expected({"kind": "sort", "dataset": "links", "key": ["src_device"], "net": True})


def swap_rows(rows, index):
    rows[index - 1], rows[index] = rows[index] | {"rank": rows[index - 1]["rank"]}, rows[index - 1]


@pytest.mark.parametrize(
    ("corrupt_rows", "message"),
    [
        (None, None),
        (lambda rows: swap_rows(rows, 50), "out of order"),
        (lambda rows: swap_rows(rows, 100), "out of order"),
        (lambda rows: rows.pop(), "number of exported rows"),
        (lambda rows: rows[-1].update(blob=b"\xff" * 10 + b"\x01"), "not the selected records"),
        (lambda rows: rows[100].update(rank=rows[100]["rank"] + 1), "wrong rank"),
    ],
)
def test_sorted_output(tmp_path, corrupt_rows, message):
    table = generate_table(ALL_TYPES_SCHEMA, 300, distinct_count=20, retracted_fraction=0)
    oracle = Oracle()
    oracle.set_dataset("types", ALL_TYPES_SCHEMA, table)
    rows = table.to_pylist()
    for row in rows:
        row["f64"] += 0.0

    def get_sort_key(row):
        number = (1, 0) if row["f64"] != row["f64"] else (0, row["f64"])
        return number, [value for name, value in row.items() if name not in ("f64", "rank")]

    rows.sort(key=get_sort_key)
    keys = [get_sort_key(row)[0] for row in rows]
    rows = [row | {"rank": keys.index(key) + 1} for row, key in zip(rows, keys, strict=True)]
    if corrupt_rows:
        corrupt_rows(rows)
    output = pa.Table.from_pylist(rows, table.schema.append(pa.field("rank", pa.uint64())))
    for index in range(3):
        pq.write_table(output.slice(index * 100, 100), tmp_path / f"part-{index:06d}.parquet")
    (tmp_path / "_manifest.json").touch()
    job = {"kind": "sort", "dataset": "types", "key": ["f64"], "rank_column": True}
    if message is None:
        oracle.check_result(job, {"record_count": 300, "part_count": 3}, tmp_path)
    else:
        with pytest.raises(MismatchError, match=message):
            oracle.check_result(job, {"record_count": 300, "part_count": 3}, tmp_path)


@pytest.mark.parametrize(
    "job",
    [
        HEAVY_HITTERS,
        {"kind": "f2", "key": ["address", "name"]},
        {"kind": "distinct", "key": ["name"]},
        {"kind": "percentiles", "column": "time", "percentiles": [10, 50, 100]},
        {"kind": "sort", "key": ["size"], "net": True},
    ],
)
def test_passes_over_a_large_dataset_give_the_same_values(oracle, monkeypatch, tmp_path, job):
    job = job | {"dataset": "records"}
    expected = oracle.compute_expected(job)
    monkeypatch.setattr("bench.oracle.dataset.MAX_LOADED_RECORD_COUNT", 2)
    pq.write_table(oracle.datasets["records"].source, tmp_path / "records.parquet")
    file_oracle = Oracle()
    file_oracle.set_dataset("records", SCHEMA, [tmp_path / "records.parquet"])
    assert file_oracle.compute_expected(job) == expected
