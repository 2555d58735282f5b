"""One client's waiting requests and unread output do not block another's."""

import contextlib
import http.client
import json
import subprocess

import pytest
from support.cluster import is_sanitized_build, wait_until
from support.data import build_table, generate_flows
from support.failpoint_gate import FailpointBarrier
from support.http_api import get_http_address, get_token, send_request

from bench.oracle import FLOW_SCHEMA, read_sorted_output

SCHEMA = {"value": "u64"}
QUERY = {"kind": "totals", "dataset": "values", "sum": ["value"]}


def start_request(stack, cluster, path, size, is_chunked=False, document=QUERY):
    """Send `document`, padded to `size` bytes, and return the connection."""
    connection = http.client.HTTPConnection(get_http_address(cluster, "coordinator-0"), timeout=25)
    stack.callback(connection.close)
    body = json.dumps(document).encode().ljust(size)
    chunks = (body[offset : offset + 1000] for offset in range(0, len(body), 1000))
    with contextlib.suppress(ConnectionError):  # The server may refuse the request before its end.
        connection.request(
            "POST", path, chunks if is_chunked else body, {"Authorization": f"Bearer {get_token(cluster)}"}
        )
    return connection


def start_blocked_cluster(start_cluster, *options):
    """Return a cluster whose scans wait for the returned barrier."""
    cluster = start_cluster(2, options=options)
    cluster.ingest_table("values", build_table(SCHEMA, {"value": [3, 4]}), SCHEMA)
    return cluster, FailpointBarrier(cluster, "task.scan.before_start")


def count_running_batches(cluster):
    batches = json.loads(send_request(cluster, "get", "/v1/batches")[1])["batches"]
    return sum(not batch["is_finished"] for batch in batches)


def read_plan_status(stack, cluster, size):
    document = {"manifest": {"jobs": [QUERY | {"name": "sum"}]}}
    return start_request(stack, cluster, "/v1/plan", size, document=document).getresponse().status


@pytest.mark.parametrize("size", [0, 3000, 200_000])
def test_waiting_chunked_queries_block_no_request(start_cluster, size):
    cluster, barrier = start_blocked_cluster(start_cluster)
    with contextlib.ExitStack() as stack:
        connections = [start_request(stack, cluster, "/v1/query", size, is_chunked=True) for _ in range(8)]
        barrier.wait_for_thread()
        wait_until(lambda: count_running_batches(cluster) == 8, "all queries are accepted", timeout_seconds=25)
        assert read_plan_status(stack, cluster, 10_000) == 200
        barrier.release_thread()
        for connection in connections:
            assert json.load(connection.getresponse())["result"]["rows"] == [{"count": 2, "sum_value": "7"}]


@pytest.mark.skipif(is_sanitized_build(), reason="sanitized servers have no memory cap")
def test_a_large_body_waits_for_memory_without_blocking_smaller_ones(start_cluster):
    cluster, barrier = start_blocked_cluster(start_cluster, "--coordinator-memory", "64MiB")
    with contextlib.ExitStack() as stack:
        first = start_request(stack, cluster, "/v1/query", 500_000)
        barrier.wait_for_thread()
        second = start_request(stack, cluster, "/v1/query", 400_000, is_chunked=True)
        assert read_plan_status(stack, cluster, 10_000) == 200
        failpoint_path = cluster.set_failpoint("http.expire_body_wait", "enable")
        assert read_plan_status(stack, cluster, 400_000) == 503
        failpoint_path.unlink()
        barrier.release_thread()
        assert first.getresponse().status == 200
        assert second.getresponse().status in (200, 503)  # The latter if it met the failpoint.
        assert start_request(stack, cluster, "/v1/query", 40 << 20, is_chunked=True).getresponse().status == 507


def test_a_paused_reader_does_not_hang_another_batch(start_cluster):
    cluster, flows = start_cluster(6, "32MiB"), generate_flows(3_000_000)
    cluster.ingest_files("flows", [cluster.write_table(flows)], "--schema", cluster.write_schema(FLOW_SCHEMA))
    for seed in range(6):
        output_directory = cluster.create_path()
        night = cluster.start_command(
            "sort", "flows", "--key", "src_port", "--seed", seed, "--output", output_directory
        )
        paused = cluster.start_command("sort", "flows", "--key", "bytes", "--output", "-")
        with contextlib.suppress(subprocess.TimeoutExpired):
            night.wait(timeout=55)  # The default stall timeout is 60 s.
        assert night.poll() == 0
        paused.stdout.close()
        paused.wait(timeout=60)
    (job_directory,) = output_directory.iterdir()
    assert read_sorted_output(job_directory)["src_port"].to_pylist() == flows["src_port"].sort().to_pylist()
