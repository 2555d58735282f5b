"""No valid request ends or blocks the leader."""

import json
import re
import socket
from pathlib import Path

import numpy as np
import pytest
from support.cluster import is_sanitized_build
from support.data import build_table
from support.http_api import get_http_address, get_token, send_request

SCHEMA = {"key": "u64"}
TOP_ROWS = {"group_by": ["key"], "sum": ["key"], "order_by": "sum_key", "limit": 10_000}
requires_memory_cap = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")


def start_loaded_cluster(start_cluster, cap=None, record_count=1000):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", cap] if cap else [])
    cluster.ingest_table("keys", build_table(SCHEMA, {"key": list(range(record_count))}), SCHEMA)
    return cluster


def build_jobs(job_count, **fields):
    job = {"kind": "totals", "dataset": "keys"}
    return [job | {"name": f"job-{index}", "where": f"key >= {index}"} | fields for index in range(job_count)]


def restart_with_cap(cluster, cap):
    cluster.run_command("cluster", "down")
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up", "--coordinator-memory", cap)


def parse_required_cap(message):
    return re.search(r"--coordinator-memory (\w+)", message)[1]


@requires_memory_cap
@pytest.mark.parametrize("jobs", [build_jobs(800), build_jobs(16, **TOP_ROWS)], ids=["many_jobs", "large_results"])
def test_a_refused_batch_runs_under_the_cap_that_the_refusal_names(start_cluster, jobs):
    cluster = start_loaded_cluster(start_cluster, "32MiB", 10_000)
    arguments = ["run", cluster.write_json({"jobs": jobs}), "--run-id", "large"]
    cap = parse_required_cap(cluster.run_command(*arguments, expected_status=1).stderr)
    assert cluster.run_json("batch", "list")["batches"] == []
    restart_with_cap(cluster, cap)
    counts = [sum(row["count"] for row in job["result"]["rows"]) for job in cluster.run_json(*arguments)["jobs"]]
    assert counts == [10_000 - index for index in range(len(jobs))]


@requires_memory_cap
def test_a_small_result_with_a_large_limit_is_not_refused(start_cluster):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", "128MiB"])
    schema = {"key": "u64", "protocol": "u8"}
    indexes = np.arange(1_000_000)
    cluster.ingest_table("keys", build_table(schema, {"key": indexes % 1000 << 32, "protocol": indexes % 7}), schema)
    heavy_hitters = {"name": "heavy", "kind": "heavy_hitters", "dataset": "keys", "key": ["key"], "phi": 1e-6}
    cluster.run_checked_batch([heavy_hitters])
    jobs = cluster.run_batch(build_jobs(40, **TOP_ROWS | {"group_by": ["protocol"]}))["jobs"]
    assert [len(job["result"]["rows"]) for job in jobs] == [7] * 40


def test_many_plans_run_on_few_threads_and_survive_a_restart(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    for worker_id in cluster.list_process_ids("worker"):
        cluster.set_failpoint("task.round.before_start", "once pause", worker_id)
    cluster.run_command("run", cluster.write_json({"jobs": build_jobs(400)}), "--run-id", "many", "--no-wait")
    assert len(list(Path(f"/proc/{cluster.get_pid('coordinator-0')}/task").iterdir())) < 250
    cluster.kill_process("coordinator-0")
    for worker_id in ("worker-0", "worker-1"):
        cluster.kill_process(worker_id)
    restart_with_cap(cluster, "64MiB")
    jobs = cluster.run_json("batch", "wait", "many")["jobs"]
    assert [job["result"]["rows"] for job in jobs] == [[{"count": 1000 - index}] for index in range(400)]


@requires_memory_cap
@pytest.mark.parametrize("job_count", [900, 5000], ids=["too_large_to_run", "too_large_to_load"])
def test_a_stored_batch_that_exceeds_the_cap_is_aborted(start_cluster, job_count):
    cluster = start_loaded_cluster(start_cluster)
    failpoint = cluster.set_failpoint("batch.after_submit", "once crash")
    client = cluster.start_command("run", cluster.write_json({"jobs": build_jobs(job_count)}), "--run-id", "large")
    cluster.wait_for_failpoint(failpoint)
    client.kill()
    restart_with_cap(cluster, "32MiB")
    (summary,) = cluster.run_json("batch", "list")["batches"]
    assert (summary["is_finished"], summary["state_counts"]) == (True, {"aborted": job_count})
    assert cluster.run_batch(build_jobs(1))["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    restart_with_cap(cluster, "256MiB")
    job = json.loads(send_request(cluster, "get", "/v1/jobs/large.7")[1])
    assert job["state"] == "aborted" and "--coordinator-memory" in job["error"]


def test_a_plan_that_cannot_start_aborts_only_its_job(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    cluster.set_failpoint("plan.before_start", "once bad_alloc")
    first, second = cluster.run_batch(build_jobs(2), expected_status=4)["jobs"]
    assert first["state"] == "aborted" and "out of memory" in first["error"]
    assert second["result"]["rows"] == [{"count": 999}]


@requires_memory_cap
def test_results_with_long_parameters_fit_a_small_cap(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "32MiB")
    job = {"name": "ranks", "kind": "ranks", "dataset": "keys", "column": "key", "values": list(range(2500))}
    batch_id = cluster.run_batch([job])["batch_id"]
    rows = cluster.run_json("batch", "results", batch_id)
    assert [row["less"] for row in rows] == [min(value, 1000) for value in job["values"]]
    status, text = send_request(cluster, "get", f"/v1/batches/{batch_id}/results")
    assert status == 507
    restart_with_cap(cluster, parse_required_cap(text))
    assert json.loads(send_request(cluster, "get", f"/v1/batches/{batch_id}/results")[1])["rows"] == rows


@requires_memory_cap
def test_a_refused_ingest_succeeds_under_the_cap_that_the_refusal_names(start_cluster, tmp_path):
    cluster = start_loaded_cluster(start_cluster, "32MiB")
    input_directory = tmp_path / "input"
    input_directory.mkdir()
    for index in range(21_500):
        (input_directory / f"{'router-' * 10}{index}.csv").write_text(f"key\n{index}\n")
    arguments = ["ingest", "keys", input_directory, "--batch-id", "large"]
    cap = parse_required_cap(cluster.run_command(*arguments, expected_status=1).stderr)
    assert cluster.run_batch(build_jobs(1))["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    restart_with_cap(cluster, cap)
    cluster.run_command(*arguments)
    assert cluster.run_batch(build_jobs(1))["jobs"][0]["result"]["rows"] == [{"count": 22_500}]


def test_a_request_that_still_computes_is_not_repeated(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    manifest = {"jobs": build_jobs(1)}
    busy_failpoint = cluster.set_failpoint("plan.keep_planning", "enable")
    failpoint = cluster.set_failpoint("plan.before_planning", "once enable")
    client = cluster.start_command("plan", cluster.write_json(manifest), "--json")
    cluster.wait_for_failpoint(failpoint)

    # The interim responses to a second request count the seconds for which the leader has computed.
    failpoint = cluster.set_failpoint("plan.before_planning", "once enable")
    body = json.dumps({"manifest": manifest})
    with socket.create_connection(get_http_address(cluster, "coordinator-0").split(":"), 60) as connection:
        connection.sendall(
            f"POST /v1/plan HTTP/1.1\r\nAuthorization: Bearer {get_token(cluster)}\r\nPrefer: processing\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        cluster.wait_for_failpoint(failpoint)
        failpoint = cluster.set_failpoint("plan.before_planning", "once enable")
        expected = b"HTTP/1.1 102 Processing\r\n\r\n" * 6
        with connection.makefile("rb") as stream:
            assert stream.read(len(expected)) == expected
    busy_failpoint.unlink()
    assert cluster.finish_batch(client)["jobs"][0]["state"] == "planned"
    assert failpoint.exists()
