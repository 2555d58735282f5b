"""A damaged spill file repeats its task and changes no result."""

import contextlib
import os
from pathlib import Path

import numpy as np
import pytest
from support.data import build_table
from support.failpoint_gate import FailpointGate

from bench.oracle import EDGE_SCHEMA

JOBS = {"components": {"plan": "single"}, "sort": {"key": ["dst_device"]}}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(worker_count=2, memory="32MiB", thread_count=2)
    devices = np.random.default_rng(1).integers(2**20, size=(2, 1_500_000), dtype=np.uint64)
    columns = dict(zip(EDGE_SCHEMA, devices * np.uint64(0x9E3779B97F4A7C15), strict=True))
    cluster.ingest_table("links", build_table(EDGE_SCHEMA, columns, np.ones(devices.shape[1], int)), EDGE_SCHEMA)
    return cluster


def damage_spill_files(pid):
    """Invert one bit in each file that `pid` has opened with O_TMPFILE."""
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError), open(os.open(path, os.O_PATH), "rb") as file:
            stable_path = Path(f"/proc/self/fd/{file.fileno()}")  # The worker can reuse its descriptor.
            if "/scratch/#" in str(stable_path.readlink()) and stable_path.stat().st_size > 0:
                np.memmap(stable_path, mode="r+")[stable_path.stat().st_size // 2] ^= 1


@pytest.mark.parametrize("kind", JOBS)
def test_a_damaged_spill_file_changes_no_result(cluster, kind):
    job = {"name": kind, "kind": kind, "dataset": "links", "rounds": 8} | JOBS[kind]
    cluster.wait_until_healthy()
    cluster.set_failpoint("sort.force_spill", "enable")
    gate = FailpointGate(cluster, "spill.before_read")
    output_directory = cluster.create_path()
    process = cluster.start_batch([job], output_directory)
    gate.wait_for_thread()
    for worker in cluster.list_processes("worker"):
        damage_spill_files(worker["pid"])
    gate.release_thread()
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([job], report, output_directory)
    assert sum(details["retry_count"] for details in report["jobs"][0]["round_details"]) > 0


def test_a_damaged_spill_file_changes_no_repaired_part(cluster):
    job = {"name": "sort", "kind": "sort", "dataset": "links", "rounds": 8} | JOBS["sort"]
    cluster.wait_until_healthy()
    cluster.set_failpoint("sort.force_spill", "enable")
    output_directory = cluster.create_path()
    report = cluster.run_batch([job], output_directory)
    next((output_directory / "sort").glob("part-*.parquet")).unlink()
    gate = FailpointGate(cluster, "spill.before_read")
    process = cluster.start_command("batch", "repair", report["batch_id"], "--output", output_directory)
    gate.wait_for_thread()
    for worker in cluster.list_processes("worker"):
        damage_spill_files(worker["pid"])
    gate.release_thread()
    cluster.finish_command(process)
    cluster.oracle.check_batch([job], report, output_directory)
