"""Open bugs of the Python package, and of what commands, reports and metrics say."""

import contextlib
import http.client

import pytest
from support.commands import ingest_values
from support.http_api import get_http_address, get_token, read_metrics
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.roles import call_http, create_role_client

COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "t"}
SUM_JOB = COUNT_JOB | {"sum": ["value"]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    ingest_values(cluster, "t", range(10))
    return cluster


@mark_open_bug("only the 100 newest series are kept")
def test_newer_batches_remove_no_metrics_of_a_retained_batch(cluster):
    series = 'tercet_batch_last_success_timestamp_seconds{batch="nightly"}'
    manifest_path = cluster.write_json({"jobs": [COUNT_JOB]})
    cluster.run_command("run", manifest_path, "--run-id", "nightly-2026-01-05")
    assert series in read_metrics(cluster, "coordinator-0")
    for index in range(100):
        cluster.run_command("run", manifest_path, "--run-id", f"invoice-customer{index}-2026-01-05")
    cluster.run_command("batch", "show", "nightly-2026-01-05")
    names = list(read_metrics(cluster, "coordinator-0"))
    with raise_as_bug():
        assert series in names


@mark_open_bug("only a leader verifies role tokens")
def test_a_role_token_reads_the_metrics_while_no_leader_serves(start_cluster):
    cluster = start_cluster(2, coordinator_count=3)
    monitor = create_role_client(cluster, "read")
    leader_id = cluster.wait_for_leader()
    assert call_http(monitor, "GET", "/metrics", process_id=leader_id)[0] == 200
    for process_id in ("metadata-0", "metadata-1", leader_id):
        cluster.kill_process(process_id)
    address = get_http_address(
        cluster, min(set(cluster.known_processes) & {f"coordinator-{index}" for index in range(3)} - {leader_id})
    )

    def read_status():
        with contextlib.closing(http.client.HTTPConnection(address, timeout=cluster.timeout_seconds)) as connection:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {get_token(monitor)}"})
            return connection.getresponse().status

    poll_until(lambda: read_status() == 200, 5)
    with raise_as_bug():
        assert read_status() == 200
