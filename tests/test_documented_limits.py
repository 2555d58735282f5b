"""Requests at and past each documented limit restart no server under the smallest caps."""

import contextlib
import http.client
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import get_comparable_results, is_sanitized_build
from support.data import generate_flows, generate_links, load_nightly_jobs
from support.http_api import get_token
from support.roles import get_address

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")

NIGHT_COUNT = int(os.environ.get("TERCET_LIMIT_NIGHT_COUNT", "2"))
COUNT_JOB = {"name": "job", "kind": "totals", "dataset": "flows"}
ORDER_JOB = COUNT_JOB | {"column": "bytes"}
MEMORY_STATUSES = {503, 507}


def build_bin_job(bin_count):
    bounds = {"from": "1970-01-01T00:00:00Z", "to": f"1970-01-12T13:46:{bin_count - 999_960}Z"}
    fields = {
        "kind": "percentiles",
        "percentiles": [95],
        "group_by": ["protocol"],
        "sum_per": {"bin": "start_time/1s"} | bounds,
    }
    return ORDER_JOB | fields


# Each limit, and the function from a size to the jobs of that size.
JOB_LIMITS = {
    "jobs": (10_000, lambda size: [COUNT_JOB | {"name": f"job-{index}"} for index in range(size)]),
    "name": (200, lambda size: [COUNT_JOB | {"name": "n" * size}]),
    "priority": (1000, lambda size: [COUNT_JOB | {"priority": size}]),
    "filter text": (128 << 10, lambda size: [COUNT_JOB | {"where": "bytes > 0".ljust(size)}]),
    "conditions": (1024, lambda size: [COUNT_JOB | {"where": " or ".join(f"bytes > {n}" for n in range(size))}]),
    "nesting": (64, lambda size: [COUNT_JOB | {"where": "(" * size + "bytes > 0" + ")" * size}]),
    "ranks": (10_000, lambda size: [ORDER_JOB | {"kind": "ranks", "values": list(range(size))}]),
    "percentiles": (
        10_000,
        lambda size: [ORDER_JOB | {"kind": "percentiles", "percentiles": [n / 100 for n in range(size)]}],
    ),
    "rows": (10_000, lambda size: [COUNT_JOB | {"group_by": ["src_addr"], "order_by": "count", "limit": size}]),
    "bins": (1_000_000, lambda size: [build_bin_job(size)]),
}


def send_raw_request(cluster, method, path, body=b"", headers=None):
    headers = {"Authorization": f"Bearer {get_token(cluster)}"} | (headers or {})
    address = get_address(cluster, "coordinator-0", "http_address")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=cluster.timeout_seconds)) as connection:
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # A refusal can precede the body.
            connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def check_job_limit(cluster, name, excess, batch_id):
    """A batch at the limit succeeds, or is refused for memory. One past the limit never succeeds."""
    limit, build_jobs = JOB_LIMITS[name]
    path = f"/v1/batches/{batch_id}?wait_ms=30000"
    status, text = send_raw_request(
        cluster, "PUT", path, json.dumps({"manifest": {"jobs": build_jobs(limit + excess)}})
    )
    if status != 200:
        assert status in MEMORY_STATUSES or (excess and status == 400), (name, text)
        return
    while status != 200 or not json.loads(text)["is_finished"]:
        status, text = send_raw_request(cluster, "GET", path)
        assert status in {200, 503}, (name, text)
    for job in json.loads(text)["jobs"]:
        if excess:
            assert job["state"] == "failed", (name, job["state"])
        else:
            assert job["state"] == "succeeded" or (job["state"] == "refused" and "memory" in job["error"]), (
                name,
                job["error"],
            )
    assert send_raw_request(cluster, "DELETE", path.partition("?")[0])[0] == 200


def check_header_limit(cluster, excess, _):
    status, text = send_raw_request(cluster, "GET", "/v1/batches", headers={"X-Padding": "x" * (16_000 + 400 * excess)})
    assert status in ({400, 413, 431} if excess else {200}), text


def check_body_limit(cluster, excess, _):
    status, text = send_raw_request(cluster, "POST", "/v1/plan", headers={"Content-Length": str((64 << 20) + excess)})
    assert status in ({413} if excess else MEMORY_STATUSES), text


def list_checks(cluster):
    checks = [lambda *arguments, name=name: check_job_limit(cluster, name, *arguments) for name in JOB_LIMITS]
    checks += [
        lambda *arguments, check=check: check(cluster, *arguments) for check in (check_header_limit, check_body_limit)
    ]
    return [(check, excess) for check in checks for excess in (0, 1)]


def count_process_starts(cluster):
    return {path.name: path.read_text().count("event=started") for path in cluster.cluster_directory.glob("logs/*.log")}


# The whole nightly batch needs the second cap.
@pytest.mark.parametrize(("cap", "job_step"), [("32MiB", 3), ("64MiB", 1)])
def test_requests_at_and_past_the_limits_restart_no_server(start_cluster, cap, job_step):
    cluster = start_cluster(3, "32MiB", options=["--coordinator-memory", cap])
    cluster.ingest_table("flows", generate_flows(50_000), FLOW_SCHEMA)
    cluster.ingest_table("links", generate_links(10_000), EDGE_SCHEMA)
    start_counts = count_process_starts(cluster)
    assert start_counts["coordinator-0.log"] == 1

    checks = list_checks(cluster)
    for index, (check, excess) in enumerate(checks):
        check(excess, f"alone-{index}")
    checks *= 8
    random.Random(1).shuffle(checks)
    with ThreadPoolExecutor(48) as executor:
        futures = [executor.submit(check, excess, f"burst-{index}") for index, (check, excess) in enumerate(checks)]
    assert count_process_starts(cluster) == start_counts
    for future in futures:
        future.result()

    jobs = load_nightly_jobs()[::job_step]
    expected_results = get_comparable_results(cluster.run_checked_batch(jobs, seed=7))
    for _ in range(NIGHT_COUNT - 1):
        assert get_comparable_results(cluster.run_batch(jobs, cluster.create_path(), seed=7)) == expected_results
    assert count_process_starts(cluster) == start_counts
