"""At the default round budget, one crash of a worker or of the leader in any stage of any plan aborts no job.

Only every fourth plan runs, unless TERCET_PLAN_INTERVAL is 1.
"""

import itertools
import os
import select

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.daily_log import SCHEMA, generate_records
from support.data import generate_links, set_signs
from support.exported_rows import read_exported_rows
from support.failpoint_gate import FailpointGate

from bench.oracle import EDGE_SCHEMA

SORT = {"kind": "sort", "key": ["flow"]}
MEDIAN = {"kind": "percentiles", "column": "flow", "percentiles": [50]}
TOTALS = {"kind": "totals", "sum": ["bytes"]}
TOP = {"order_by": "sum_bytes", "limit": 3}
GRAPH = {"kind": "components", "dataset": "links"}
F2 = {"kind": "f2", "key": ["host"], "weight": "bytes"}
DISTINCT = {"kind": "distinct", "key": ["flow"], "epsilon": 0.1}
HEAVY_HITTERS = {"kind": "heavy_hitters", "key": ["host"], "phi": 0.01}
# Each job with its plan. Other plans need a lower round budget.
JOBS = {
    "sort": (SORT, "sample, route"),
    "stored_sort": (SORT | {"rank_column": True}, "sample, route"),
    "windowed_sort": (SORT | {"key": ["host"], "net": True}, "sample, route"),
    "limit": (SORT | {"limit": 10}, "candidates"),
    "net_limit": (SORT | {"limit": 10, "net": True}, "candidates, shuffle, merge"),
    "ranked_limit": (SORT | {"limit": 10, "descending": True, "rank_column": True}, "shuffle, merge"),
    "ranks": ({"kind": "ranks", "column": "bytes", "values": [41, 100]}, "counters"),
    "narrow": (MEDIAN | {"column": "port"}, "narrow"),
    "gather": (MEDIAN | {"dataset": "links", "column": "src_device"}, "gather"),
    "bracket": (MEDIAN, "bracket"),
    "f2": (F2 | {"key": ["host", "flow"], "epsilon": 0.005}, "split-count-sketch"),
    "distinct": (DISTINCT, "key-sample"),
    "exact_distinct": (DISTINCT | {"dataset": "links", "key": ["src_device"]}, "exact"),
    "heavy_hitters": (HEAVY_HITTERS | {"key": ["host", "port"]}, "count-min-filter"),
    "sums": (TOTALS | {"distinct": ["flow"]}, "distinct, groups"),
    "groups": (TOTALS | {"group_by": ["flow"]}, "sample, groups"),
    "top_groups": (TOTALS | TOP | {"group_by": ["flow"]}, "top"),
    "limit_per": (TOTALS | TOP | {"group_by": ["port", "flow"], "limit_per": ["port"]}, "sample, top, groups"),
    "grouped_distinct": (TOTALS | {"group_by": ["host"], "distinct": ["flow"]}, "sample, distinct, groups"),
    "grouped_percentiles": (MEDIAN | {"group_by": ["port"]}, "sample, groups"),
    **{
        plan: (GRAPH | {"plan": plan}, plan)
        for plan in ("single", "forests", "two_level_forests", "contraction", "sketches")
    },
    "membership": (GRAPH | {"plan": "contraction", "membership": True}, "contraction"),
    "incremental_f2": (F2 | {"incremental": True}, "agreeing-rows"),
    "incremental_distinct": (DISTINCT | {"incremental": True}, "key-sample"),
    "incremental_heavy_hitters": (HEAVY_HITTERS | {"incremental": True}, "count-min-filter"),
    "incremental_bracket": (MEDIAN | {"incremental": True}, "bracket"),
    "incremental_hours": (MEDIAN | {"column": "time", "incremental": True}, "hours"),
    "incremental_groups": (TOTALS | {"group_by": ["host"], "incremental": True}, "summaries, groups"),
    "incremental_sort": (SORT | {"partition_by": ["time/1d"], "incremental": True}, "sample, route"),
}


def start_loaded_cluster(start_cluster, dataset):
    cluster = start_cluster(4, coordinator_count=3)
    if dataset == "links":
        cluster.ingest_table("links", generate_links(40_000), EDGE_SCHEMA)
    else:
        records = generate_records(np.random.default_rng(1), range(3), 300_000)
        table = pa.concat_tables([records, set_signs(records[::50], -1)])
        cluster.ingest_table("log", table, SCHEMA, "--sort-key", "host")
    return cluster


def wait_for_gate(gate, process):
    """Return False if `process` prints its report before a thread reaches `gate`."""
    wait_until(
        lambda: gate.try_block_thread() or select.select([process.stdout], [], [], 0)[0],
        "the gate blocks, or the batch ends",
    )
    return gate.descriptor is not None


def crash_process(cluster, process, stage_gate, role):
    """Start the stage at `stage_gate`, and kill a process of `role` when a task has read its input."""
    if role == "worker":
        path = cluster.set_failpoint("task.round.before_report", "once crash")
        stage_gate.release_thread()
        cluster.wait_for_failpoint(path)
        return
    leader_id = cluster.wait_for_leader()
    task_gate = FailpointGate(cluster, "task.round.before_report")
    stage_gate.release_thread()
    assert wait_for_gate(task_gate, process)
    cluster.kill_process(leader_id)
    task_gate.release_thread()


def run_job(cluster, job, is_stored, stage_index=None, role=None):
    """Return the job's report and exported rows, or None if it has no stage `stage_index` for the crash."""
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    cluster.run_command("summary", "clear")
    directory = cluster.create_path()
    gate = FailpointGate(cluster, "round.after_open") if role else None
    process = cluster.start_batch([job], None if is_stored else directory)
    for index in range(stage_index + 1 if role else 0):
        if not wait_for_gate(gate, process):
            cluster.clear_failpoints()
            return None
        if index == stage_index:
            crash_process(cluster, process, gate, role)
        else:
            gate, previous_gate = FailpointGate(cluster, "round.after_open"), gate
            previous_gate.release_thread()
    (report,) = cluster.finish_batch(process, expected_status=None)["jobs"]
    assert report["state"] == "succeeded", (stage_index, role, report)
    assert report["rounds"]["used"] <= report["rounds"]["budget"] == 3
    if is_stored:
        cluster.run_command("export", report["job_id"], "--output", directory / "job")
    return report, read_exported_rows(directory / "job")


@pytest.mark.parametrize("name", list(JOBS)[:: int(os.environ.get("TERCET_PLAN_INTERVAL", "4"))])
def test_one_crash_in_any_stage_aborts_nothing(start_cluster, name):
    job, plan = JOBS[name]
    job = {"name": "job", "dataset": "log"} | job
    cluster = start_loaded_cluster(start_cluster, job["dataset"])
    if name == "windowed_sort":
        cluster.set_failpoint("sort.force_windows", "enable")
    expected_report, expected_rows = run_job(cluster, job, name == "stored_sort")
    assert expected_report["plan"] == plan
    for stage_index in itertools.count():
        for role in ("worker", "coordinator"):
            outcome = run_job(cluster, job, name == "stored_sort", stage_index, role)
            if outcome is None:
                assert stage_index >= len(expected_report["round_details"])
                return
            report, rows = outcome
            assert report["result"] == expected_report["result"] and rows == expected_rows, (stage_index, role)
