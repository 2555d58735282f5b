"""`run_query` waits for a leader for a bounded time, which excludes the time that a leader works on the query."""

import concurrent.futures
import time
import types

import pytest
import tercet
from support.cluster import TERCET_PROGRAM
from support.commands import ingest_values
from support.failpoint_gate import FailpointGate
from support.http_api import get_http_address

SUM_JOB = {"name": "sum", "kind": "totals", "dataset": "t", "sum": ["value"]}


def test_a_long_query_follows_a_failover(start_cluster, monkeypatch):
    cluster = start_cluster(2, coordinator_count=3)
    ingest_values(cluster, "t", range(10))
    leader_id = cluster.wait_for_leader()
    process_ids = sorted(cluster.list_process_ids("coordinator"), key=lambda name: name == leader_id)
    monkeypatch.setenv("TERCET_CREDENTIALS", str(cluster.cluster_directory / "credentials"))
    client = tercet.Client(
        ",".join(f"http://{get_http_address(cluster, name)}" for name in process_ids), TERCET_PROGRAM
    )
    gate = FailpointGate(cluster, f"round.before_open@{cluster.get_pid(leader_id)}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(client.run_query, SUM_JOB)
        gate.wait_for_thread()
        # For the client, the query has now run for 100 s.
        monkeypatch.setattr(
            "tercet._connection.time", types.SimpleNamespace(monotonic=lambda: time.monotonic() + 100, sleep=time.sleep)
        )
        cluster.kill_process(leader_id)
        gate.release_thread()
    assert future.exception() is None
    assert future.result()["state"] == "succeeded"


def test_a_query_fails_after_the_leader_timeout(start_cluster, monkeypatch):
    cluster = start_cluster(2)
    client = tercet.Client(cluster.cluster_directory, TERCET_PROGRAM)
    cluster.kill_process("coordinator-0")
    monkeypatch.setattr("tercet._connection.LEADER_TIMEOUT_SECONDS", 1)
    with pytest.raises(tercet.TercetError, match="no coordinator served"):
        client.run_query(SUM_JOB)
