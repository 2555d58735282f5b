"""A large manifest, or a job on unusual data, exhausts no server's memory or time."""

import concurrent.futures
import contextlib
import http.client
import json
import os

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build, read_stat_fields, wait_until
from support.commands import (
    FIRST_DAY_MS,
    try_job,
    try_jobs,
)
from support.data import MAX_TIMESTAMP_MS, build_table
from support.http_api import get_http_address, get_token
from support.storage import SCHEMA
from test_small_leader import F2_JOB

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")


def try_post(cluster, path, document):
    """Return the response's status, or None if there is none."""
    connection = http.client.HTTPConnection(get_http_address(cluster, "coordinator-0"), timeout=cluster.timeout_seconds)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # A refusal can precede the body's end.
            connection.request(
                "POST",
                path,
                json.dumps(document, separators=(",", ":")),
                {"Authorization": f"Bearer {get_token(cluster)}"},
            )
        return connection.getresponse().status


def test_a_manifest_with_too_many_jobs_is_refused_quickly(start_cluster):
    cluster = start_cluster(2)
    pid = cluster.get_pid("coordinator-0")

    def read_cpu_seconds():
        return sum(map(int, read_stat_fields(pid)[11:13])) / os.sysconf("SC_CLK_TCK")

    jobs = [F2_JOB | {"name": f"job-{index}"} for index in range(400_000)]
    max_cpu_seconds = read_cpu_seconds() + 8
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(try_post, cluster, "/v1/plan", {"manifest": {"jobs": jobs}})
        wait_until(
            lambda: future.done() or read_cpu_seconds() > max_cpu_seconds, "the leader answers, or uses 8 s", 300
        )
        is_answered = future.done()
        cluster.kill_process("coordinator-0")
    assert is_answered
    assert future.result() == 400


def test_too_many_heavy_hitters_fail_no_other_job_on_a_capped_leader(start_cluster):
    cluster = start_cluster(memory="256MiB", thread_count=2, options=["--coordinator-memory", "64MiB"])
    path = cluster.write_table(pa.table({"host": [f"host-{index}" for index in range(400_000)]}))
    cluster.ingest_files("t", [path], "--schema", cluster.write_schema({"host": "string(1024)"}))
    phi = 1e-6
    jobs = [{"name": "talkers", "kind": "heavy_hitters", "phi": phi}, {"name": "f2", "kind": "f2"}]
    reports = try_jobs(cluster, [job | {"dataset": "t", "key": ["host"]} for job in jobs], seed=1)
    assert reports["f2"]["state"] == "succeeded", reports["f2"]["error"]
    assert "raise phi" in reports["talkers"]["error"]


def test_an_incremental_f2_with_many_heavy_keys_fits_the_leaders_cap(start_cluster):
    cluster = start_cluster(memory="256MiB", options=["--coordinator-memory", "64MiB"])
    row_count = 10_000_000
    weights = np.ones(row_count, np.uint32)
    weights[::5625] = 10**9  # The nine ingests have 16,000 heavy keys.
    for index in range(9):
        sites = np.arange(index * row_count, (index + 1) * row_count, dtype=np.uint32)
        path = cluster.write_table(pa.table({"site": sites, "bytes": weights}))
        cluster.ingest_files("t", [path], "--schema", cluster.write_schema({"site": "u32", "bytes": "u32"}))
        path.unlink()
    job = {"kind": "f2", "dataset": "t", "key": ["site"], "weight": "bytes", "epsilon": 0.003}
    report = try_job(cluster, job, seed=1, incremental=True)
    assert report["state"] == "succeeded", report["error"]


def test_an_incremental_job_succeeds_with_times_on_very_many_days(start_cluster):
    cluster = start_cluster(2, "32MiB")
    times = np.random.default_rng(1).integers(0, MAX_TIMESTAMP_MS, 400_000)
    times[:150_000] = FIRST_DAY_MS
    cluster.ingest_table(
        "t",
        build_table(SCHEMA, {"time": np.random.default_rng(1).permutation(times), "value": np.arange(400_000) % 1000}),
        SCHEMA,
    )
    jobs = [
        {"name": "distinct", "kind": "distinct", "dataset": "t", "key": ["value"]},
        {"name": "totals", "kind": "totals", "dataset": "t"},
    ]
    reports = try_jobs(cluster, jobs, incremental=True, stall_timeout_seconds=10)
    assert {report["error"] for report in reports.values()} == {None}
    assert reports["distinct"]["result"]["estimate"] == 1000
    assert reports["totals"]["result"]["rows"] == [{"count": 400_000}]
