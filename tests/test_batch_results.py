"""Reading, repeating and monitoring a batch."""

import csv
import io
import json
import re

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.data import build_table
from support.http_api import read_metrics

SCHEMA = {"label": "string(8)", "size": "i64"}
RECORDS = {"label": ["=1+1", "=1+1", "=1+1", 'a,"b\n'], "size": [-5, 1, 2, 3]}
JOBS = [
    {"name": "sizes", "kind": "percentiles", "column": "size", "percentiles": [0, 99.9]},
    {"name": "labels", "kind": "percentiles", "column": "label", "percentiles": [0, 100]},
    {"name": "ranks.v2", "kind": "ranks", "column": "size", "values": [2]},
    {"name": "top", "kind": "heavy_hitters", "key": ["label"], "phi": 0.7},
    {"name": "count", "kind": "distinct", "key": ["size"]},
    {"name": "typo", "kind": "distinct", "key": ["absent"]},
]
JOBS = [job | {"dataset": "items"} for job in JOBS]
BATCH_ID = "nightly-2026-01-05"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("items", build_table(SCHEMA, RECORDS), SCHEMA)
    cluster.run_command("run", cluster.write_json({"jobs": JOBS}), "--run-id", BATCH_ID, expected_status=1)
    return cluster


def test_results_are_one_table_in_each_format(cluster, tmp_path):
    rows = json.loads(cluster.run_command("batch", "results", BATCH_ID, "--format", "json", expected_status=1).stdout)
    assert [
        (row["job"], row["percentile"], row["value"], row["less"], row["key"], row["estimate"]) for row in rows
    ] == [
        ("sizes", 0, -5, None, None, None),
        ("sizes", 99.9, 3, None, None, None),
        ("labels", 0, "=1+1", None, None, None),
        ("labels", 100, 'a,"b\n', None, None, None),
        ("ranks.v2", None, 2, 2, None, None),
        ("top", None, None, None, ["=1+1"], None),
        ("count", None, None, None, None, 4),
    ]
    assert json.loads(rows[0]["parameters"]) == JOBS[0]

    text = cluster.run_command("batch", "results", BATCH_ID, "--format", "csv", expected_status=1).stdout
    csv_rows = list(csv.DictReader(io.StringIO(text)))
    assert [row["value"] for row in csv_rows] == ["-5", "3", "'=1+1", 'a,"b\n', "2", "", ""]
    assert [row["parameters"] for row in csv_rows] == [row["parameters"] for row in rows]

    cluster.run_command(
        "batch", "results", BATCH_ID, "--format", "parquet", "--output", tmp_path / "results.parquet", expected_status=1
    )
    table = pq.read_table(tmp_path / "results.parquet")
    assert table.column_names == list(rows[0]) == list(csv_rows[0])
    assert table["value"].to_pylist() == ["-5", "3", "=1+1", 'a,"b\n', "2", None, None]
    assert (table["percentile"].type, table["less"].type) == (pa.float64(), pa.int64())


def test_failed_and_named_jobs_can_be_shown_alone(cluster):
    assert [job["name"] for job in cluster.run_json("batch", "show", BATCH_ID, "--failed")["jobs"]] == ["typo"]
    assert "sizes" not in cluster.run_command("batch", "show", BATCH_ID, "--failed").stdout
    assert "p0=-5, p99.9=3" in cluster.run_command("batch", "show", BATCH_ID).stdout
    assert cluster.run_json("job", "show", f"{BATCH_ID}.ranks.v2")["job_id"] == f"{BATCH_ID}.2"


def test_chosen_jobs_rerun_on_the_current_data(cluster):
    cluster.ingest_table("growing", build_table(SCHEMA, RECORDS), SCHEMA)
    batch_id = cluster.run_batch([job | {"dataset": "growing"} for job in JOBS[:3]])["batch_id"]
    cluster.ingest_table("growing", build_table(SCHEMA, {"label": ["late"], "size": [9]}), SCHEMA)
    (job,) = cluster.run_json("batch", "rerun", batch_id, "--only", "sizes", "--current-data")["jobs"]
    assert (job["name"], job["result"]["values"]) == ("sizes", [-5, 9])
    jobs = cluster.run_json("batch", "rerun", batch_id, "--all", "--current-data")["jobs"]
    assert [job["result"]["count"] for job in jobs] == [5, 5, 5]
    assert "no job named" in cluster.run_command("batch", "rerun", batch_id, "--only", "x", expected_status=2).stderr


def test_metrics_report_the_last_success_of_a_series(cluster):
    def read_series():
        metrics = read_metrics(cluster, "coordinator-0")
        return [
            metrics[f'tercet_batch_last_{name}{{batch="nightly"}}']
            for name in ("success_timestamp_seconds", "unsuccessful_jobs")
        ]

    assert read_series() == [0, 1]
    report = cluster.run_json("run", cluster.write_json({"jobs": JOBS[:1]}), "--run-id", "nightly-2026-01-06")
    end_time = report["submit_unix_ms"] / 1000 + report["elapsed_seconds"]
    assert read_series() == pytest.approx([end_time, 0], abs=0.01)


def test_progress_lines_are_printed_without_a_terminal(cluster):
    cluster.set_failpoint("task.round.before_start", "sleep 6000")
    try:
        errors = cluster.run_command("run", cluster.write_json({"jobs": JOBS[2:3]})).stderr
    finally:
        cluster.clear_failpoints()
    assert re.search(r"^\d+ s: 0 of 1 jobs ended, .* 50% done, about \d+ s left$", errors, re.MULTILINE)


def test_a_manifest_with_reordered_keys_reattaches(cluster):
    jobs = [JOBS[0] | {"name": name} for name in ("first", "second")]

    def run_manifest(manifest, expected_status=0):
        return cluster.run_json(
            "run", cluster.write_json(manifest), "--run-id", "reordered", expected_status=expected_status
        )

    run_manifest({"seed": 1, "jobs": jobs})
    assert run_manifest({"jobs": [dict(reversed(job.items())) for job in jobs], "seed": 1})["is_replayed"]
    for manifest in ({"jobs": jobs, "seed": 2}, {"seed": 1, "jobs": jobs[::-1]}, {"jobs": jobs}):
        assert run_manifest(manifest, expected_status=None)["error"]["code"] == "conflict"
