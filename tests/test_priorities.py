"""Bulk work yields the CPU and the disk to ingest and small jobs, and its results stay right."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.cluster import read_process_state, wait_until
from support.http_api import read_metrics
from support.storage import SCHEMA, assert_dataset_equals, build_sort_job, generate_rows, ingest_rows


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.ingest_table("large", generate_rows(2_000_000, seed=1), SCHEMA)  # Above 8 MiB per worker.
    cluster.ingest_table("small", generate_rows(20_000, seed=2), SCHEMA)
    return cluster


def count_lowered_threads(cluster, dataset):
    """Pause a worker at the start of a scan of `dataset`, and count its threads with a lowered priority."""
    job = {"name": "ranks", "kind": "ranks", "dataset": dataset, "column": "value", "values": [2**62]}
    pid = cluster.get_pid("worker-0")
    cluster.set_failpoint("task.scan.before_start", "once pause", "worker-0")
    process = cluster.start_batch([job])
    wait_until(lambda: read_process_state(pid) == "T", "the worker pauses")
    policies = [os.sched_getscheduler(int(path.name)) for path in Path(f"/proc/{pid}/task").iterdir()]
    cluster.resume_process("worker-0")
    cluster.oracle.check_batch([job], cluster.finish_batch(process), None)
    cluster.wait_until_healthy()
    return policies.count(os.SCHED_BATCH)


def test_only_tasks_of_large_jobs_have_a_lowered_priority(cluster):
    # The thread that deletes scratch files always has one.
    assert count_lowered_threads(cluster, "small") == 1
    assert count_lowered_threads(cluster, "large") == 2


def test_writes_are_paced_only_during_frequent_commits(cluster):
    def run_sort():
        cluster.run_checked_batch([build_sort_job("large")])
        return sum(read_metrics(cluster, f"worker-{index}")["tercet_paced_bytes_total"] for index in range(2))

    def ingest_repeatedly(first_seed):
        tables = []
        while not stop.wait(0.1):
            table = generate_rows(10, first_seed + len(tables))
            ingest_rows(cluster, "incoming", table)
            tables.append(table)
        return tables

    cluster.set_failpoint("file.writeback_imminent", "enable")
    assert run_sort() == 0
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(ingest_repeatedly, index << 20) for index in range(4)]
        try:
            wait_until(run_sort, "a sort's writes are paced")
        finally:
            stop.set()
    assert_dataset_equals(cluster, "incoming", [table for future in futures for table in future.result()])
