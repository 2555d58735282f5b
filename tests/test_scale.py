"""Reduced forms of the scale runs in docs/benchmarks.md."""

import os
import random
import shutil
import signal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from support.cluster import get_comparable_results, read_process_state, wait_until
from support.daily_log import DAY_MS, get_reuse_counts
from support.data import generate_flows, generate_links, load_nightly_jobs

from bench import many_records
from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

CAP_BYTES = 32 << 20
# With this variable, the nights run every job of the batch on that many workers, and on more records.
FULL_WORKER_COUNT = int(os.environ.get("TERCET_SCALE_WORKER_COUNT", "0"))


def test_many_small_workers_survive_simultaneous_faults(start_cluster):
    cluster = start_cluster(130, "32MiB")
    workers = cluster.list_processes("worker")
    assert len({os.getsid(worker["pid"]) for worker in workers}) == 1
    cluster.ingest_table("flows", generate_flows(300_000), FLOW_SCHEMA)
    cluster.ingest_table("links", generate_links(40_000), EDGE_SCHEMA)
    jobs = list({job["kind"]: job for job in reversed(load_nightly_jobs())}.values())
    expected = get_comparable_results(cluster.run_checked_batch(jobs))
    cluster.check_peak_memory(CAP_BYTES)

    killed_worker, paused_worker = random.Random(1).sample(workers, 2)
    cluster.wait_until_healthy()
    failpoint = cluster.set_failpoint("task.round.before_start", "once sleep 2000")
    output_directory = cluster.create_path()
    process = cluster.start_batch(jobs, output_directory)
    cluster.wait_for_failpoint(failpoint)
    cluster.pause_process(paused_worker["id"])
    cluster.kill_process(killed_worker["id"])
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch(jobs, report, output_directory)
    assert get_comparable_results(report) == expected


def run_with_kill_and_pause(cluster, jobs):
    """Return the checked report of a batch in which a worker crashes in a round, and another pauses in a scan."""
    cluster.wait_until_healthy()
    pids = [worker["pid"] for worker in cluster.list_processes("worker")]
    failpoints = [
        cluster.set_failpoint("task.round.before_report", "once crash"),
        cluster.set_failpoint("task.scan.before_start", "once pause"),
    ]
    directory = cluster.create_path()
    try:
        report = cluster.finish_batch(cluster.start_batch(jobs, directory))
        assert not any(path.exists() for path in failpoints)
        # A thread removes the failpoint's file before it signals its process, and a backup can overtake it.
        wait_until(lambda: {"T", None} <= set(map(read_process_state, pids)), "a worker pauses, and another exits")
    finally:
        for pid in pids:
            if read_process_state(pid) == "T":
                os.kill(pid, signal.SIGCONT)
    cluster.oracle.check_batch(jobs, report, directory)
    shutil.rmtree(directory)
    cluster.run_command("cluster", "up")
    print(f"elapsed_seconds={report['elapsed_seconds']}", flush=True)
    return report


def test_a_plain_night_and_three_incremental_ones_with_corrections(start_cluster):
    cluster = start_cluster(FULL_WORKER_COUNT or 8, "32MiB")
    day_record_count = 500_000 if FULL_WORKER_COUNT else 50_000
    jobs = load_nightly_jobs()[:: 1 if FULL_WORKER_COUNT else 21]
    cluster.ingest_table("links", generate_links(day_record_count // 5), EDGE_SCHEMA)
    reusing_counts = []  # The jobs that have used summaries, by night.
    for night in range(3):
        flows = generate_flows(day_record_count, seed=night)
        times = pc.add(flows["start_time"], pa.scalar(night * DAY_MS, "duration[ms]"))
        cluster.ingest_table("flows", flows.set_column(0, "start_time", times), FLOW_SCHEMA)
        if night == 0:
            run_with_kill_and_pause(cluster, jobs)
        else:
            # Some of the first day's flows, which have no retraction, get another size.
            first_flows = generate_flows(day_record_count, seed=0)
            retracted_times = first_flows.filter(pc.field("sign") < 0)["start_time"]
            wrong_flows = first_flows.filter(~pc.field("start_time").isin(retracted_times))[night::100]
            sizes = pc.add(wrong_flows["bytes"], pa.scalar(1, wrong_flows["bytes"].type))
            corrected_flows = wrong_flows.set_column(wrong_flows.column_names.index("bytes"), "bytes", sizes)
            cluster.ingest_table("flows", wrong_flows, FLOW_SCHEMA, "--retract")
            cluster.ingest_table("flows", corrected_flows, FLOW_SCHEMA)
        report = run_with_kill_and_pause(cluster, [job | {"incremental": True} for job in jobs])
        reusing_counts.append(sum(counts[0] > 0 for counts in get_reuse_counts(report).values()))
    print(f"reusing_counts={reusing_counts}")
    # The two faults can hit both holders of a day's summaries, so the number varies.
    assert reusing_counts[0] == 0 and sum(reusing_counts) > 0
    cluster.wait_until_healthy()
    report = cluster.run_checked_batch([job | {"incremental": True} for job in jobs])
    assert sum(counts[0] > 0 for counts in get_reuse_counts(report).values()) > len(jobs) / 3
    cluster.check_peak_memory(CAP_BYTES)


@pytest.mark.parametrize("options", [[], ["--tls"]], ids=["plaintext", "tls"])
def test_no_process_needs_memory_for_the_whole_sample(start_cluster, options):
    cluster = start_cluster(24, "32MiB", options=["--coordinator-memory", "32MiB", *options])
    record_count, key_size = 50_000, 800
    keys = pa.py_buffer(np.random.default_rng(1).bytes(record_count * key_size))
    column = pa.Array.from_buffers(pa.binary(key_size), record_count, [None, keys])
    table = pa.table({"key": column, "value": column[::-1]})
    cluster.ingest_table("wide", table, dict.fromkeys(table.column_names, f"bytes({key_size})"))
    jobs = [
        {"name": "sort", "kind": "sort", "dataset": "wide", "key": ["key"]},
        {"name": "median", "kind": "percentiles", "dataset": "wide", "column": "key", "percentiles": [50]},
    ]
    sort_report, _ = cluster.run_checked_batch(jobs)["jobs"]
    assert sort_report["round_details"][0]["bytes_sent"] > CAP_BYTES
    cluster.check_peak_memory(CAP_BYTES)
    cluster.check_peak_memory(CAP_BYTES, "coordinator")


def test_streamed_narrow_records_match_their_closed_forms(cluster):
    many_records.ingest_records(cluster, run_count=50, run_length=70_000)
    many_records.check_jobs(cluster, run_count=50, run_length=70_000)
