"""`batch results` has the rows of grouped jobs, names what it lacks, and gives numbers their types."""

import csv
import io
import json
import random
from collections import Counter
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM
from support.data import build_table
from support.http_api import send_request
from tercet import Client

SCHEMA = {"n": "u32", "label": "string(8)", "addr": "ipv4", "bytes": "u64", "share": "f64"}
GENERATOR = random.Random(1)
RECORD_COUNT = 10_500
RECORDS = {
    "n": GENERATOR.sample(range(RECORD_COUNT), RECORD_COUNT),
    "label": GENERATOR.choices(["007", "1e3", "12"], [100, 10, 1], k=RECORD_COUNT),
    "addr": [0x0A000000 + GENERATOR.randrange(1024) for _ in range(RECORD_COUNT)],
    "bytes": [GENERATOR.getrandbits(64) for _ in range(RECORD_COUNT)],
    "share": [0.1] * RECORD_COUNT,
}
BY_LABEL = {"kind": "totals", "group_by": ["label"], "sum": ["bytes"]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("items", build_table(SCHEMA, RECORDS), SCHEMA)
    return cluster


def sum_by_label():
    sums = Counter()
    for label, size in zip(RECORDS["label"], RECORDS["bytes"], strict=True):
        sums[label] += size
    return dict(sorted(sums.items()))


def run_jobs(cluster, jobs, output_directory=None):
    jobs = [{"name": name, "dataset": "items"} | job for name, job in jobs.items()]
    return cluster.run_batch(jobs, output_directory)["batch_id"]


def read_rows(cluster, batch_id, expected_status=0):
    result = cluster.run_command("batch", "results", batch_id, "--json", expected_status=expected_status)
    return json.loads(result.stdout), result.stderr.splitlines()


def read_parquet(cluster, batch_id):
    path = cluster.create_path(".parquet")
    cluster.run_command("batch", "results", batch_id, "--format", "parquet", "--output", path)
    return pq.read_table(path)


def select_cells(rows, job, *columns):
    return [tuple(row[column] for column in columns) for row in rows if row["job"] == job]


def test_stored_rows_have_the_form_of_result_rows(cluster):
    job = BY_LABEL | {"group_by": ["label", "addr/24"]}
    percentiles = {"kind": "percentiles", "group_by": ["label"], "column": "n", "percentiles": [100]}
    batch_id = run_jobs(cluster, {"1": job, "0": job | {"order_by": "count", "limit": 100}, "last": percentiles})
    rows, messages = read_rows(cluster, batch_id)
    columns = ("label", "addr", "count", "sum_bytes")
    assert select_cells(rows, "1", *columns) == sorted(select_cells(rows, "0", *columns))
    assert select_cells(rows, "1", "addr") == [(f"10.0.{index}.0/24",) for index in range(4)] * 3
    maxima = dict(sorted(zip(RECORDS["label"], RECORDS["n"], strict=True)))
    assert select_cells(rows, "last", "label", "p100") == list(maxima.items())
    assert ({row["batch_id"] for row in rows}, messages) == ({batch_id}, [])


def test_each_job_whose_rows_are_cut_or_omitted_is_named(cluster):
    by_n = {"kind": "totals", "group_by": ["n"]}
    jobs = {
        "whole": by_n | {"where": "n < 10000"},
        "cut": by_n,
        "deleted": by_n,
        "sorted": {"kind": "sort", "key": ["n"]},
    }
    batch_id = run_jobs(cluster, jobs)
    cluster.run_command("job", "delete-output", f"{batch_id}.deleted")
    rows, messages = read_rows(cluster, batch_id, expected_status=1)
    assert select_cells(rows, "whole", "n") == select_cells(rows, "cut", "n") == [(n,) for n in range(10_000)]
    assert [message.split('"')[1] for message in messages] == ["deleted", "sorted", "cut"]
    assert select_cells(rows, "deleted", "record_count") == [(RECORD_COUNT,)]

    remedy = messages[2].split("`")[1].split()[1:]
    assert cluster.run_command(*remedy).stdout.split() == ["n,count", *(f"{n},1" for n in range(RECORD_COUNT))]
    document = json.loads(send_request(cluster, "get", f"/v1/batches/{batch_id}/results")[1])
    assert [job["name"] for job in document["truncated_jobs"]] == ["cut", "deleted", "sorted"]
    assert document["rows"] == rows


@pytest.mark.parametrize("job", [BY_LABEL, {"kind": "sort", "key": ["n"]}], ids=["totals", "sort"])
def test_deleted_output_alone_has_exit_status_0(cluster, job):
    batch_id = run_jobs(cluster, {"deleted": job})
    cluster.run_command("job", "delete-output", f"{batch_id}.deleted")
    rows, messages = read_rows(cluster, batch_id, expected_status=0)
    assert [row["job"] for row in rows] == [message.split('"')[1] for message in messages] == ["deleted"]


def test_results_accept_a_null_preview(cluster):
    batch_id = run_jobs(cluster, {"first": {"kind": "sort", "key": ["n"], "limit": 3, "preview": None}})
    status, body = send_request(cluster, "get", f"/v1/batches/{batch_id}/results")[:2]
    assert status == 200
    assert select_cells(json.loads(body)["rows"], "first", "n") == [(0,), (1,), (2,)]


def test_an_exported_job_is_named(cluster, tmp_path):
    _, (message,) = read_rows(cluster, run_jobs(cluster, {"usage": BY_LABEL}, tmp_path))
    assert 'omits the rows of job "usage"' in message


def test_python_reads_the_table_and_warns_of_omitted_rows(cluster):
    batch_id = run_jobs(cluster, {"usage": BY_LABEL, "sorted": {"kind": "sort", "key": ["n"]}})
    with pytest.warns(UserWarning, match='omits the rows of job "sorted"'):
        table = Client(cluster.cluster_directory, TERCET_PROGRAM).read_results(batch_id)
    assert dict(select_cells(table.to_pylist(), "usage", "label", "sum_bytes")) == sum_by_label()


def test_unreadable_rows_are_an_error(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("items", build_table(SCHEMA, RECORDS), SCHEMA)
    batch_id = run_jobs(cluster, {"usage": BY_LABEL, "all": {"kind": "totals"}})
    cluster.set_failpoint("export.shorten_stall_timeout", "enable")
    for process_id in cluster.list_process_ids("worker"):
        cluster.kill_process(process_id)
    rows, messages = read_rows(cluster, batch_id, expected_status=1)
    assert 'lacks the rows of job "usage"' in messages[-1]
    assert select_cells(rows, "all", "count") == [(RECORD_COUNT,)]


def test_parquet_has_exact_numbers_and_keeps_text(cluster):
    weighted = {"key": ["label"], "weight": "bytes"}
    jobs = {
        "stored": BY_LABEL,
        "limited": BY_LABEL | {"order_by": "sum_bytes", "limit": 3},
        "heavy": {"kind": "heavy_hitters", "phi": 0.001} | weighted,
        "f2": {"kind": "f2"} | weighted,
        "distinct": {"kind": "distinct", "key": ["label"]},
    }
    batch_id = run_jobs(cluster, jobs)
    table, sums = read_parquet(cluster, batch_id), sum_by_label()
    rows = table.to_pylist()
    for job in ("stored", "limited"):
        assert dict(select_cells(rows, job, "label", "sum_bytes")) == sums
    assert table["sum_bytes"].type == table["weight"].type == pa.decimal128(38, 0)
    assert duckdb.from_arrow(table.select(["weight"])).max("weight").fetchone() == (max(sums.values()),)
    ((f2_text,),) = select_cells(read_rows(cluster, batch_id)[0], "f2", "estimate")
    assert len(f2_text) > 38
    assert table["estimate"].drop_null().to_pylist() == [int(f2_text), 3]


def test_a_rank_has_its_value(cluster):
    values = ["-1", "0.1", "64", str(2**64 - 1), str(2**64 + 1)]
    batch_id = cluster.run_json("ranks", "items", "--column", "n", f"--values={','.join(values)}")["batch_id"]
    cells = select_cells(read_parquet(cluster, batch_id).to_pylist(), "ranks", "value", "less")
    assert cells == list(zip(map(Decimal, values), [0, 1, 64, RECORD_COUNT, RECORD_COUNT], strict=True))
    text = cluster.run_command("batch", "results", batch_id, "--output", "-").stdout
    assert [row["value"] for row in csv.DictReader(io.StringIO(text))] == values


def test_the_numbers_of_a_mixed_column_have_their_own(cluster):
    jobs = {
        name: {"kind": "percentiles", "column": name, "percentiles": ["100"]} for name in ("bytes", "share", "label")
    }
    table = read_parquet(
        cluster, run_jobs(cluster, jobs | {"rank": {"kind": "ranks", "column": "label", "values": ["12"]}})
    )
    assert table["value"].to_pylist() == [str(max(RECORDS["bytes"])), "0.1", "1e3", "12"]
    assert table["value_number"].to_pylist() == [max(RECORDS["bytes"]), Decimal("0.1"), None, None]
    assert table["percentile"].to_pylist() == [100, 100, 100, None]


@pytest.mark.parametrize(
    ("job", "field"),
    [
        ({"kind": "percentiles", "column": "rate", "percentiles": [20, 40, 60, 80, 100]}, "value"),
        ({"kind": "ranks", "column": "rate", "values": ["-inf", 9.5, 10.5, "inf", "nan"]}, "value"),
        ({"kind": "percentiles", "group_by": ["n", "label"], "column": "rate", "percentiles": [50]}, "p50"),
        ({"kind": "totals", "group_by": ["rate", "label"]}, "rate"),
        ({"kind": "totals", "group_by": ["rate", "label"], "order_by": "count", "limit": 5}, "rate"),
    ],
)
def test_infinities_and_nan_are_numbers_in_parquet(cluster, job, field):
    dataset, schema = cluster.create_path().name, {"n": "u8", "rate": "f64", "label": "string(16)"}
    labels = ["-Infinity", "9.5", "10.5", "Infinity", "NaN"]
    rates = list(map(float, labels))
    cluster.ingest_table(dataset, build_table(schema, {"n": range(5), "rate": rates, "label": labels}), schema)
    table = read_parquet(cluster, run_jobs(cluster, {"rates": job | {"dataset": dataset}}))
    assert repr(table[field].to_pylist()) == repr(rates)
    assert "group_by" not in job or table["label"].to_pylist() == labels


def test_a_field_named_batch_id_keeps_its_values(cluster):
    cluster.ingest_table("ids", build_table({"batch_id": "u8"}, {"batch_id": [7]}), {"batch_id": "u8"})
    batch_id = run_jobs(cluster, {"ids": {"kind": "totals", "dataset": "ids", "group_by": ["batch_id"]}})
    assert select_cells(read_rows(cluster, batch_id)[0], "ids", "batch_id", "result_batch_id") == [(batch_id, 7)]


def test_a_table_without_rows_has_its_fixed_columns(cluster):
    batch_id = run_jobs(cluster, {"none": BY_LABEL | {"where": "label = 'x'"}})
    assert read_rows(cluster, batch_id) == ([], [])
    assert read_parquet(cluster, batch_id).to_pydict() == {"job": [], "parameters": [], "batch_id": []}
