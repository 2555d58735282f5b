"""A batch's outcomes and its table of results say what happened."""

import json
import time

from support.cluster import wait_until
from support.data import build_table
from support.failpoint_gate import FailpointGate
from support.http_api import send_request


def test_results_keep_columns_that_are_named_like_the_tables_own(cluster):
    schema = {"job": "u64", "parameters": "u64", "result_job": "u64"}
    cluster.ingest_table("usage", build_table(schema, {"job": [1], "parameters": [2], "result_job": [3]}), schema)
    job = {
        "name": "top",
        "kind": "totals",
        "dataset": "usage",
        "group_by": list(schema),
        "order_by": "count",
        "limit": 5,
    }
    batch_id = cluster.run_batch([job])["batch_id"]
    (row,) = cluster.run_json("batch", "results", batch_id)
    assert json.loads(send_request(cluster, "get", f"/v1/batches/{batch_id}/results")[1]) == {"rows": [row]}
    assert json.loads(row.pop("parameters")) == job
    assert row.pop("batch_id") == batch_id
    assert row == {"job": "top", "result_result_job": 1, "result_parameters": 2, "result_job": 3, "count": 1}


def test_results_report_a_job_that_has_none(cluster):
    cluster.ingest_table("few", build_table({"key": "u64"}, {"key": [1, 2]}), {"key": "u64"})
    job = {"kind": "totals", "dataset": "few"}
    jobs = [job | {"name": "first"}, job | {"name": "second", "min_record_count": 3}]
    batch_id = cluster.run_batch(jobs, expected_status=1)["batch_id"]
    result = cluster.run_command("batch", "results", batch_id, "--format", "json", expected_status=1)
    assert [(row["job"], row["count"]) for row in json.loads(result.stdout)] == [("first", 2)]
    assert 'job "second"' in result.stderr


def test_a_deadline_holds_while_another_outcome_is_being_stored(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("keys", build_table({"key": "u64"}, {"key": [1, 2]}), {"key": "u64"})
    supervisor_gate = FailpointGate(cluster, "job.before_store_outcome")
    plan_gate = FailpointGate(cluster, "round.after_barrier")
    job = {"kind": "totals", "dataset": "keys"}
    client = cluster.start_batch(
        [job | {"name": "invalid", "sum": ["absent"]}, job | {"name": "late", "deadline_seconds": 5}]
    )
    supervisor_gate.wait_for_thread()
    deadline = time.monotonic() + 5.1
    plan_gate.wait_for_thread()
    wait_until(lambda: time.monotonic() > deadline, "deadline_seconds=5 has passed")
    plan_gate.release_thread()
    time.sleep(1)  # Lets the plan decide first. The expected outcome is the same in either order.
    supervisor_gate.release_thread()
    report = cluster.finish_batch(client, expected_status=4)["jobs"][1]
    assert report["state"] == "aborted" and "deadline_seconds=5" in report["error"] and "result" not in report


def test_http_results_name_the_jobs_that_they_omit(cluster):
    cluster.ingest_table("pair", build_table({"key": "u64"}, {"key": [1, 2]}), {"key": "u64"})
    job = {"kind": "totals", "dataset": "pair"}
    jobs = [job | {"name": "first"}, job | {"name": "second", "min_record_count": 3}]
    report = cluster.run_batch(jobs, expected_status=1)
    document = json.loads(send_request(cluster, "get", f"/v1/batches/{report['batch_id']}/results")[1])
    assert [row["job"] for row in document["rows"]] == ["first"]
    assert [(job["name"], job["state"]) for job in document.get("omitted_jobs", [])] == [
        ("second", report["jobs"][1]["state"])
    ]
