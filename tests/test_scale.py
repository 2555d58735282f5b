"""Reduced forms of the scale runs in docs/internals/benchmarks.md."""

import os
import random

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import get_comparable_results
from support.data import generate_flows, generate_links, load_nightly_jobs

from bench import many_records
from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

CAP_BYTES = 32 << 20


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
