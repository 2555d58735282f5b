"""Queries beside a batch. Failpoints hold the batch and set the queries' costs; bench.query_shares has the timings."""

import json
import socket
from contextlib import closing
from http.client import HTTPConnection

import pytest
from support.cluster import wait_until
from support.data import build_table
from support.http_api import get_http_address, get_token, read_metrics
from tercet import Client

COUNT = {"kind": "totals", "dataset": "items"}
COUNT_ROWS = [{"count": 100}]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2)
    cluster.ingest_table("items", build_table({"n": "u32"}, {"n": range(100)}), {"n": "u32"})
    return cluster


def get_leader_metric(cluster, name):
    return read_metrics(cluster, "coordinator-0").get(f"tercet_{name}")


def test_queries_beyond_their_share_wait_for_a_batch(cluster):
    client = Client(cluster.cluster_directory)
    marker = cluster.set_failpoint("round.after_barrier", "once sleep 1000000")
    cluster.run_command("totals", "items", "--run-id", "night", "--no-wait")
    cluster.wait_for_failpoint(marker)
    cluster.set_failpoint("query.exhaust_share", "once enable")
    assert client.run_query(COUNT)["result"]["rows"] == COUNT_ROWS
    # A query is charged after its response.
    wait_until(lambda: "queued_seconds" in client.run_query(COUNT | {"deadline_seconds": 0.1}), "a query has waited")

    process = cluster.start_command("totals", "items", "--json")
    wait_until(lambda: get_leader_metric(cluster, "queued_queries") == 1, "the command waits")
    urgent_report = client.run_query(COUNT | {"priority": 1})
    assert urgent_report["result"]["rows"] == COUNT_ROWS
    assert "queued_seconds" not in urgent_report
    assert process.poll() is None

    cluster.run_command("batch", "cancel", "night", expected_status=None)
    assert cluster.finish_batch(process)["jobs"][0]["result"]["rows"] == COUNT_ROWS


def test_a_query_ends_when_its_client_disconnects(cluster):
    cluster.set_failpoint("round.after_barrier", "sleep 1000000")
    running_metric = 'jobs{state="running"}'
    with closing(HTTPConnection(get_http_address(cluster, "coordinator-0"))) as connection:
        connection.request("POST", "/v1/query", json.dumps(COUNT), {"Authorization": f"Bearer {get_token(cluster)}"})
        wait_until(lambda: get_leader_metric(cluster, running_metric) == 1, "the query runs")
        connection.sock.shutdown(socket.SHUT_WR)
        assert "its client closed the connection" in json.load(connection.getresponse())["error"]
    assert get_leader_metric(cluster, running_metric) == 0
