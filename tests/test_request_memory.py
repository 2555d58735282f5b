"""Concurrent requests do not exhaust a capped leader, and a request's memory failure aborts no batch."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import is_sanitized_build
from support.http_api import send_request
from support.storage import finish_ingest, generate_rows, read_parts, start_ingest

ROWS = generate_rows(1000, 1)


def submit_waiting_sort(cluster):
    """Submit a sort that runs until `batch wait` exports it."""
    finish_ingest(cluster, start_ingest(cluster, "rows", ROWS))
    jobs = [{"name": "sorted", "kind": "sort", "dataset": "rows", "key": ["value"]}]
    status, text = send_request(cluster, "put", "/v1/batches/small", {"manifest": {"jobs": jobs}, "is_streaming": True})
    assert status == 200, text


def assert_sort_succeeds(cluster):
    output_directory = cluster.create_path()
    cluster.run_command("batch", "wait", "small", "--output", output_directory)
    values = [value for part in read_parts(output_directory / "sorted") for value in part["value"].to_pylist()]
    assert values == sorted(ROWS["value"].to_pylist())


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_concurrent_large_requests_fit_the_cap(start_cluster):
    cluster = start_cluster(2, options=["--coordinator-memory", "64MiB"])
    job = {"kind": "ranks", "dataset": "rows", "column": "value", "values": [1, 5]}
    jobs = [job | {"name": f"job-{index}", "where": f"value > {index}"} for index in range(10_000)]
    body = {"manifest": {"jobs": jobs}}
    with ThreadPoolExecutor(12) as executor:
        responses = [executor.submit(send_request, cluster, "post", "/v1/plan", body) for _ in range(12)]
    for response in responses:
        status, text = response.result()
        assert status == 507 and "no room for this batch" in json.loads(text)["error"]["message"], text


def test_a_memory_failure_of_an_ingest_aborts_no_batch(start_cluster):
    cluster = start_cluster(2)
    submit_waiting_sort(cluster)
    failpoint_path = cluster.set_failpoint("catalog.after_write", "once bad_alloc")
    finish_ingest(cluster, start_ingest(cluster, "other", ROWS))
    assert not failpoint_path.exists()
    assert_sort_succeeds(cluster)
    assert "batch_resumed batch=small" in (cluster.cluster_directory / "logs/coordinator-0.log").read_text()
