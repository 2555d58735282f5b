"""Open bugs in which one ordinary fault aborts a job at the default budget, or the planned rounds are too few."""

import numpy as np
import pyarrow as pa
from support.commands import try_job
from support.data import build_table, generate_flows
from support.disks import limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug
from test_retry_charges import run_until_round

from bench.oracle import FLOW_SCHEMA


def run_with_crash_in_last_round(cluster, job, round_count):
    """Return the job's report. The first worker that finishes a task of the last round crashes before its report."""
    cluster.wait_until_healthy()
    process, gate = run_until_round(cluster, job, round_count - 1)
    failpoint_path = cluster.set_failpoint("task.round.before_report", "once crash")
    gate.release_thread()
    cluster.wait_for_failpoint(failpoint_path)
    return cluster.finish_batch(process, expected_status=None)["jobs"][0]


def check_crash_is_survived(cluster, job):
    """Run `job` without a fault, and again with a crash in its last round."""
    cluster.ignore_host_stalls()
    expected = try_job(cluster, job)
    assert expected["state"] == "succeeded"
    cluster.clear_failpoints()
    report = run_with_crash_in_last_round(cluster, job | {"name": "job"}, len(expected["round_details"]))
    with raise_as_bug():
        assert report["state"] == "succeeded", report["error"]
    assert report["result"] == expected["result"]


@mark_open_bug("the round `summaries` takes the spare round, and the last round has one task")
def test_an_incremental_grouped_job_survives_one_crash(start_cluster):
    cluster = start_cluster(4)
    random, schema = np.random.default_rng(1), {"time": "timestamp", "site": "u8", "bytes": "u64"}
    columns = {
        "time": np.arange(900_000),
        "site": np.minimum(np.arange(900_000) // 10, 1),
        "bytes": random.integers(0, 2**40, 900_000),
    }
    cluster.ingest_table("t", build_table(schema, columns), schema)
    job = {"kind": "percentiles", "dataset": "t", "group_by": ["site"], "column": "bytes", "percentiles": [50]}
    check_crash_is_survived(cluster, job | {"where": "site = 1", "incremental": True})


@mark_open_bug("the job has no spare round, and its last round has one task")
def test_a_totals_job_with_limit_per_survives_one_crash(start_cluster):
    cluster = start_cluster(5)
    cluster.ingest_table("flows", generate_flows(100_000), FLOW_SCHEMA)
    job = {"kind": "totals", "dataset": "flows", "group_by": ["dst_port", "src_addr"], "sum": ["bytes"]}
    check_crash_is_survived(cluster, job | {"order_by": "sum_bytes", "limit": 3, "limit_per": ["dst_port"]})


@mark_open_bug("a stage is released before its reports are durable")
def test_a_failover_repeats_no_finished_round(start_cluster):
    cluster = start_cluster(4, coordinator_count=3)
    keys = np.random.default_rng(1).integers(0, 2**63, 1_000_000)
    table = pa.table({"source": keys})
    cluster.ingest_files("t", [cluster.write_table(table)])
    cluster.ingest_files("t", [cluster.write_table(table[100:])], "--retract")
    cluster.wait_until_healthy()
    job = {"name": "sources", "kind": "distinct", "dataset": "t", "key": ["source"], "epsilon": 0.2, "delta": 0.01}
    cluster.ignore_host_stalls()
    expected = try_job(cluster, job)
    assert len(expected["round_details"]) == 3
    leader_id = cluster.wait_for_leader()
    process, gate = run_until_round(cluster, job, 1)
    last_gate = FailpointGate(cluster, "round.before_open")
    gate.release_thread()
    last_gate.wait_for_thread()
    for _ in range(2):  # With their next poll, the workers delete what the leader has released.
        paths = [cluster.set_failpoint("worker.after_poll", "once sleep 0", f"worker-{index}") for index in range(4)]
        for path in paths:
            cluster.wait_for_failpoint(path)
    cluster.kill_process(leader_id)
    last_gate.release_thread()
    (report,) = cluster.finish_batch(process, expected_status=None)["jobs"]
    with raise_as_bug():
        assert report["state"] == "succeeded", report["error"]
        assert all(entry["retry_bytes"] <= 0.9 * entry["bytes_sent"] for entry in report["round_details"]), report[
            "round_details"
        ]
    assert report["result"] == expected["result"]


@mark_open_bug("a sort's planned rounds omit its size probe")
def test_a_sort_with_a_probe_uses_at_most_its_planned_rounds(start_cluster):
    cluster = start_cluster(memory="128MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "96m")
    random, row_count = np.random.default_rng(1), 500_000
    columns = {f"run_{index}": np.repeat(random.integers(0, 2**63, 10), row_count // 10) for index in range(12)}
    columns["key"] = np.repeat(random.integers(0, 2**24, row_count // 64 + 1), 64)[:row_count]
    cluster.ingest_files("t", [cluster.write_table(pa.table(columns))])
    cluster.wait_until_healthy()
    limit_free_space(cluster, 12_000_000)
    (report,) = cluster.run_batch([{"name": "sorted", "kind": "sort", "dataset": "t", "key": ["key"]}])["jobs"]
    with raise_as_bug():
        assert report["rounds"]["used"] <= report["rounds"]["planned"]
