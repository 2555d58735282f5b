"""Open bugs in which a valid request exhausts a server's memory or time."""

import concurrent.futures
import contextlib
import http.client
import json
import os

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build, read_process_state, read_stat_fields, wait_until
from support.commands import (
    FIRST_DAY_MS,
    try_job,
    try_jobs,
    write_text,
)
from support.data import MAX_TIMESTAMP_MS, build_table
from support.http_api import get_http_address, get_token
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import SCHEMA
from test_small_leader import F2_JOB, count_leader_starts

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")


def list_errors(reports):
    """Return the distinct errors of the jobs that have neither succeeded nor been refused."""
    return {report["error"] for report in reports if report["state"] not in ("succeeded", "refused")}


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


@mark_open_bug("no check covers the catalog's memory")
def test_ingests_into_a_wide_dataset_end_no_capped_leader(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    names = [f"counter_{index}" for index in range(400)]
    pid = cluster.get_pid("coordinator-0")

    def has_leader_failed():
        return read_process_state(pid) is None or count_leader_starts(cluster) > 1

    for index in range(200):
        path = write_text(cluster, f"time,{','.join(names)}\n2026-01-01T00:00:00Z{f',{index}' * len(names)}\n")
        process = cluster.start_command("ingest", "counters", path)
        wait_until(lambda process=process: process.poll() is not None or has_leader_failed(), "the ingest ends")
        with raise_as_bug():
            assert not has_leader_failed(), f"after {index} ingests"
        if cluster.finish_command(process, expected_status=None).returncode != 0:
            break
    cluster.run_command("dataset", "drop", "counters")


@mark_open_bug("the JSON parser's callback takes quadratic time")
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
    with raise_as_bug():
        assert is_answered
    assert future.result() == 400


@mark_open_bug("each partition of a round reports over 40 keys")
def test_too_many_heavy_hitters_fail_no_other_job_on_a_capped_leader(start_cluster):
    cluster = start_cluster(memory="256MiB", thread_count=2, options=["--coordinator-memory", "64MiB"])
    path = cluster.write_table(pa.table({"host": [f"host-{index}" for index in range(400_000)]}))
    cluster.ingest_files("t", [path], "--schema", cluster.write_schema({"host": "string(1024)"}))
    phi = 1e-6
    jobs = [{"name": "talkers", "kind": "heavy_hitters", "phi": phi}, {"name": "f2", "kind": "f2"}]
    reports = try_jobs(cluster, [job | {"dataset": "t", "key": ["host"]} for job in jobs], seed=1)
    with raise_as_bug():
        assert not list_errors([reports["f2"]])


@mark_open_bug("each partition of a round reports a weight for every heavy bucket")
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
    with raise_as_bug():
        assert not list_errors([report])


@mark_open_bug("no budget covers a scan's record counts by day")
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
    with raise_as_bug():
        assert not list_errors(reports.values())
    assert reports["totals"]["result"]["rows"] == [{"count": 400_000}]
