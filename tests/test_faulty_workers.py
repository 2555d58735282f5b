"""A worker that sends heartbeats, but damages its files or gets little CPU time."""

import random

import pytest
from support.data import generate_flows
from support.disks import has_strace, inject_system_call_fault

from bench.oracle import FLOW_SCHEMA
from bench.worker_faults import WorkerFaults

F2 = {"name": "skew", "kind": "f2", "dataset": "flows", "key": ["src_addr"]}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(4)
    for seed in range(4):
        cluster.ingest_table("flows", generate_flows(250_000, seed=seed), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


@pytest.mark.skipif(not has_strace(), reason="needs strace")
def test_another_replica_repeats_the_outputs_of_a_worker_that_damages_every_write(cluster):
    with inject_system_call_fault(cluster, "worker-0", "pwrite64", "poke_enter=@arg2=a5a5a5a5a5a5a5a5"):
        report = cluster.run_checked_batch([F2])
    assert any(details["retry_count"] > 0 for details in report["jobs"][0]["round_details"])


def test_throttled_worker_is_named_although_its_scans_are_too_short_to_measure(cluster):
    cluster.set_failpoint("task.round.before_start", "sleep 10000")
    expected_id = WorkerFaults(cluster, random.Random(0)).take_worker()
    with WorkerFaults(cluster, random.Random(0)).inject_faults([], [], slow_worker_count=1):
        report = cluster.run_checked_batch([F2])
    assert [(machine["worker"], machine["resource"]) for machine in report["slow_machines"]] == [(expected_id, "cpu")]
