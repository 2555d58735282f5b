"""The values in a job's fields and results mean what they do in filters and ingests."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

SCHEMA = {"time": "timestamp", "address": "ip", "protocol": "u8", "rate": "f64"}
START_SECONDS = 1_767_600_000
RATES = [-(2.0**53), 0.0, 0.1, 2.0**53, 1e23]
TABLE_FORMS = {
    "carriage_returns": "prefix,label\r10.0.0.0/31,Acme\r",
    "letter_case": "Prefix,Label\n10.0.0.0/31,Acme\n",
    "semicolons": '"prefix";"label"\r\n"10.0.0.0/31";"Acme"\r\n;\r\n',
    "tabs": "prefix\tlabel\n10.0.0.0/31\tAcme\n",
    "padding": "prefix, label\n10.0.0.0/31, Acme\n",
    "title": "Customers, January\n\nprefix,label\n10.0.0.0/31,Acme\n",
    "other_fields": "label,note,prefix\nAcme,new,10.0.0.0/31\n",
}


@pytest.fixture(scope="module", autouse=True)
def dataset(cluster):
    path = cluster.create_path()
    rows = [f"{START_SECONDS}000,10.0.0.{index},{index + 5},{rate!r}\n" for index, rate in enumerate(RATES)]
    path.write_text(",".join(SCHEMA) + "\n" + "".join(rows))
    cluster.ingest_files("t", [path], "--schema", cluster.write_schema(SCHEMA))


def run_job(cluster, job, **batch_fields):
    manifest = {"jobs": [{"name": "job", "dataset": "t", **job}], **batch_fields}
    return cluster.run_json("run", cluster.write_json(manifest), expected_status=None)["jobs"][0]


def count_records(cluster, where, **batch_fields):
    return run_job(cluster, {"kind": "sort", "key": ["time"], "where": where}, **batch_fields)["result"]["record_count"]


@pytest.mark.parametrize(
    "literal",
    [2**53 + 1, -(2**53) - 1, 2**53 + 3, 10**400, -(10**400), 0.1, 1e23],
    ids=lambda literal: str(literal)[:20],
)
def test_double_compares_with_a_literal_in_exact_arithmetic(cluster, literal):
    counts = [count_records(cluster, f"rate {operator} {literal}") for operator in "<="]
    assert counts == [sum(rate < literal for rate in RATES), RATES.count(literal)]


def test_rank_values_are_written_as_in_filters(cluster):
    job = run_job(cluster, {"kind": "ranks", "column": "protocol", "values": ["tcp", "0x08"]})
    assert [(rank["less"], rank["equal"]) for rank in job["result"]["ranks"]] == [(1, 1), (3, 1)]


@pytest.mark.parametrize("convert_bound", [int, str])
def test_bin_bounds_in_unix_seconds_fail_the_job(cluster, convert_bound):
    bins = {"bin": "time/1s", "from": convert_bound(START_SECONDS), "to": convert_bound(START_SECONDS + 1000)}
    job = run_job(
        cluster,
        {"kind": "percentiles", "column": "protocol", "percentiles": [95], "group_by": ["address"], "sum_per": bins},
    )
    assert job["state"] == "failed"
    assert "Unix seconds" in job["error"]


def test_unmatched_example_has_only_values_of_its_record(cluster):
    cluster.ingest_table(
        "retracted", pa.table({"a": [1], "b": [2], "c": [3]}), dict.fromkeys("abc", "i64"), "--retract"
    )
    fields = {"key": ["b"], "columns": ["b"], "net": True, "net_by": "columns", "on_unmatched": "keep"}
    job = run_job(cluster, {"kind": "sort", "dataset": "retracted", **fields})
    assert job["result"]["unmatched_examples"] == [{"b": 2}]


@pytest.mark.parametrize("form", TABLE_FORMS)
def test_prefix_table_is_read_as_users_save_it(cluster, form):
    tables = {"customer": {"content": TABLE_FORMS[form]}}
    assert count_records(cluster, "customer(address) = 'Acme'", tables=tables) == 2


def test_rounds_of_a_job_do_not_overlap(cluster):
    values = np.random.default_rng(1).integers(0, 2**40, 1_000_000)
    cluster.ingest_table("values", pa.table({"value": values}), {"value": "i64"})
    rounds = run_job(cluster, {"kind": "percentiles", "dataset": "values", "column": "value", "percentiles": [50]})[
        "round_details"
    ]
    assert len(rounds) == 3
    for earlier, later in itertools.pairwise(rounds):
        assert later["start_seconds"] >= earlier["start_seconds"] + earlier["duration_seconds"] - 1e-6
