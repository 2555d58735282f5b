"""One ordinary fault aborts no job that uses all rounds of the default budget."""

import collections

import numpy as np
import pyarrow as pa
import pytest
from support.commands import read_csv_rows, try_job
from support.data import build_table, generate_flows
from support.failpoint_gate import FailpointGate
from test_incremental_second_pass import ingest_day, make_job
from test_retry_charges import run_until_round

from bench.oracle import FLOW_SCHEMA


def read_rows(cluster, job, column_names=None):
    """Return the integers that `job` outputs, by default in all its columns."""
    rows = read_csv_rows(cluster, "run", cluster.write_json({"jobs": [job | {"name": "rows"}]}))
    return [[int(row[name]) for name in column_names or row] for row in rows]


def run_with_crash(cluster, job, stage_index):
    """Return the job's report. The first worker that finishes a task of that stage crashes before its report."""
    cluster.wait_until_healthy()
    process, gate = run_until_round(cluster, job, stage_index)
    failpoint_path = cluster.set_failpoint("task.round.before_report", "once crash")
    gate.release_thread()
    cluster.wait_for_failpoint(failpoint_path)
    report = cluster.finish_batch(process, expected_status=None)["jobs"][0]
    assert report["state"] == "succeeded", report["error"]
    return report


def check_crash_is_survived(cluster, job):
    """Run `job` without a fault, and again with a crash in its last round. Return the names of its rounds."""
    cluster.ignore_host_stalls()
    expected = try_job(cluster, job)
    assert expected["state"] == "succeeded"
    cluster.clear_failpoints()
    report = run_with_crash(cluster, job | {"name": "job"}, len(expected["round_details"]) - 1)
    assert report["result"] == expected["result"]
    return [entry["name"] for entry in report["round_details"]]


@pytest.mark.parametrize("other_count", [0, 200_000], ids=["one_group", "dominant_group"])
def test_an_incremental_grouped_job_survives_one_crash(start_cluster, other_count):
    cluster = start_cluster(4)
    random, schema = np.random.default_rng(1), {"time": "timestamp", "site": "u8", "bytes": "u64"}
    sites = np.minimum(np.arange(900_000) // 10, 1) + (np.arange(900_000) >= 900_000 - other_count)
    columns = {"time": np.arange(900_000), "site": sites, "bytes": random.integers(0, 2**40, 900_000)}
    cluster.ingest_table("t", build_table(schema, columns), schema)
    job = {"kind": "percentiles", "dataset": "t", "group_by": ["site"], "column": "bytes", "percentiles": [50]}
    job |= {"where": "site >= 1", "incremental": True}
    assert ("summaries" in check_crash_is_survived(cluster, job)) == (other_count > 0)
    expected_rows = [
        [site, len(values), values[(len(values) - 1) // 2]]
        for site in np.unique(sites)[1:]
        for values in [np.sort(columns["bytes"][sites == site])]
    ]
    assert read_rows(cluster, job) == expected_rows


@pytest.mark.parametrize("fields", [{}, {"where": "dst_port = 443"}], ids=["all_ports", "one_port"])
def test_a_totals_job_with_limit_per_survives_one_crash(start_cluster, fields):
    cluster = start_cluster(5)
    flows = generate_flows(100_000)
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    job = {"kind": "totals", "dataset": "flows", "group_by": ["dst_port", "src_addr"], "sum": ["bytes"]}
    job |= {"order_by": "sum_bytes", "limit": 3, "limit_per": ["dst_port"]} | fields
    assert check_crash_is_survived(cluster, job) == ["sample", "top", "groups"]
    sums = collections.defaultdict(collections.Counter)
    for row in flows.to_pylist():
        if not fields or row["dst_port"] == 443:
            sums[row["dst_port"]][row["src_addr"]] += row["sign"] * row["bytes"]
    expected_rows = [[port, size] for port in sorted(sums) for _, size in sums[port].most_common(3) if size > 0]
    assert [row for row in read_rows(cluster, job, ["dst_port", "sum_bytes"]) if row[1] > 0] == expected_rows


def test_a_small_net_sort_with_a_limit_survives_one_crash(start_cluster):
    cluster = start_cluster(4)
    table = pa.table({"key": np.random.default_rng(1).permutation(60_000)})
    cluster.ingest_files("t", [cluster.write_table(table)])
    cluster.ingest_files("t", [cluster.write_table(pa.table({"key": np.arange(30_000)}))], "--retract")
    job = {"name": "first", "kind": "sort", "dataset": "t", "key": ["key"], "net": True, "limit": 10}
    report = run_with_crash(cluster, job, stage_index=1)
    assert [entry["name"] for entry in report["round_details"]] == ["candidates", "shuffle", "merge"]
    assert [int(row["key"]) for row in report["result"]["rows"]] == list(range(30_000, 30_010))


def test_moved_deciles_survive_one_crash(start_cluster):
    cluster = start_cluster(4)
    generator, job = np.random.default_rng(1), make_job("t", percentiles=list(range(10, 100, 10)), seed=0)
    ingest_day(cluster, "t", 0, generator.integers(10**9, size=600_000))
    cluster.run_batch([job])
    ingest_day(cluster, "t", 1, generator.integers(4 * 10**8, size=200_000))
    report = run_with_crash(cluster, job, stage_index=2)
    cluster.oracle.check_batch([job], {"jobs": [report]}, None)
    assert report["round_details"][2]["is_full_shuffle"] and report["round_details"][2]["task_count"] > 1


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
    assert report["state"] == "succeeded", report["error"]
    assert all(entry["retry_bytes"] <= 0.9 * entry["bytes_sent"] for entry in report["round_details"]), report[
        "round_details"
    ]
    assert report["result"] == expected["result"]
