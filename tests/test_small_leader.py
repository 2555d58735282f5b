"""A leader under the smallest cap finishes what it accepts, and names a sufficient cap for what it refuses."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import is_sanitized_build, wait_until
from support.data import build_table
from support.http_api import read_metrics, send_request

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")

SCHEMA = {"key": "u64"}
COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "keys"}


def start_loaded_cluster(start_cluster, cap="32MiB"):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", cap])
    cluster.ingest_table("keys", build_table(SCHEMA, {"key": list(range(1000))}), SCHEMA)
    return cluster


def restart_with_cap(cluster, cap):
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up", "--coordinator-memory", cap)


def parse_required_cap(message):
    match = re.search(r"--coordinator-memory (\d+MiB)", message)
    assert match, message
    return match[1]


def count_leader_starts(cluster):
    return (cluster.cluster_directory / "logs/coordinator-0.log").read_text().count("event=started")


def test_a_leader_restarts_if_tls_has_no_memory_for_a_write_to_etcd(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    cluster.set_failpoint("tls.fail_http_allocations", "enable", "coordinator-0")
    client = cluster.start_batch([COUNT_JOB])
    wait_until(lambda: count_leader_starts(cluster) > 1, "the leader restarts")
    cluster.clear_failpoints()
    assert cluster.finish_batch(client)["jobs"][0]["result"]["rows"] == [{"count": 1000}]
