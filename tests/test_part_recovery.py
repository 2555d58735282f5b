"""The lost exported parts of all of a plan's sorts are computed again from one scan."""

import random
import re
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.data import generate_flows
from support.exports import MANIFEST_NAME, check_export, read_manifest
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_recomputed_parts import restart_leader
from test_sort_windows import FLOW_KEY, build_sort, ingest_mixed_segments

from bench.oracle import FLOW_SCHEMA

WINDOW_JOBS = [
    build_sort("plain", FLOW_KEY),
    build_sort("tcp", FLOW_KEY, where="protocol = 6"),
    build_sort("net", ["src_addr", "start_time"], net=True),
]
OTHER_JOBS = [
    build_sort("destination", ["dst_addr"], net=True, rank_column=True),
    build_sort("exporter", ["exporter_id", "start_time"]),
    build_sort("udp", ["bytes"], where="protocol = 17"),
]


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export-root")


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster, export_root):
    """A third of the records are copies of one, which `net` counts instead of routing them."""
    table = generate_flows(200_000)
    flows = pa.concat_tables([table, table.take(np.full(100_000, table["sign"].to_pylist().index(1)))])
    cluster = start_module_cluster(4, "64MiB", coordinator_count=1, options=["--export-root", export_root])
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    ingest_mixed_segments(cluster, flows)
    return cluster


@pytest.fixture
def cluster(loaded_cluster):
    loaded_cluster.wait_until_healthy()
    for name in ("sort.force_windows", "plan.await_all_loss_reports"):
        loaded_cluster.set_failpoint(name, "enable")
    yield loaded_cluster
    loaded_cluster.clear_failpoints()


def list_recoveries(cluster, report):
    """Return the job count and the scan count of each recovery of a batch."""
    text = "".join(path.read_text() for path in cluster.cluster_directory.glob("logs/coordinator-*.log"))
    pattern = rf"part_recovery_started plan={report['batch_id']}/\S+ job_count=(\d+) scan_count=(\d+)"
    return [(int(job_count), int(scan_count)) for job_count, scan_count in re.findall(pattern, text)]


def delete_some_files(paths, seed):
    """Delete the first file, whose part has the input totals, and a third of the others."""
    first_path, *other_paths = sorted(paths)
    for path in [first_path, *random.Random(seed).sample(other_paths, len(other_paths) // 3)]:
        path.unlink()


@pytest.mark.parametrize("dataset", ["flows", "mixed"])
def test_a_repair_of_all_sorts_scans_once(cluster, tmp_path, dataset):
    jobs = [job | {"dataset": dataset} for job in WINDOW_JOBS + OTHER_JOBS]
    report = cluster.run_batch(jobs, tmp_path)
    assert report["jobs"][0]["window_count"] > 2
    for seed in range(2):
        for job in jobs:
            delete_some_files(tmp_path.glob(f"{job['name']}/part-*"), f"{job['name']}-{seed}")
        repair = cluster.run_json("batch", "repair", report["batch_id"], "--output", tmp_path)
        assert list_recoveries(cluster, repair) == [(len(jobs), 1)]
        for job, job_report in zip(jobs, report["jobs"], strict=True):
            check_export(cluster, job, job_report, tmp_path / job["name"])


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_a_running_sort_recovers_the_parts_of_all_windows_in_one_scan(cluster, tmp_path, restarts_leader):
    job = build_sort("net", FLOW_KEY, net=True, rounds=4)
    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_batch([job], tmp_path)
    gate.wait_for_thread()
    delete_some_files(tmp_path.glob("net/_staging-*/[0-9]*-*"), seed=0)
    recovery_gate = FailpointGate(cluster, "plan.after_start_recovery")
    gate.release_thread()
    recovery_gate.wait_for_thread()
    if restarts_leader:
        restart_leader(cluster)
    recovery_gate.release_thread()
    report = cluster.finish_batch(process)
    check_export(cluster, job, report["jobs"][0], tmp_path / "net")
    assert [details["name"] for details in report["jobs"][0]["round_details"]] == ["sample", "route"]
    assert report["jobs"][0]["round_details"][1]["retry_bytes"] > 0
    assert list_recoveries(cluster, report)[0] == (1, 1)


def test_sorts_that_are_published_together_share_one_recovery(cluster, tmp_path):
    jobs = OTHER_JOBS + WINDOW_JOBS
    cluster.set_failpoint("sort.publish_together", "enable")
    gate = FailpointGate(cluster, "plan.before_close")
    process = cluster.start_batch(jobs, tmp_path)
    gate.wait_for_thread()
    for name in ("exporter", "plain"):
        pattern = f"{name}/_staging-*/0-*"
        wait_until(lambda pattern=pattern: next(tmp_path.glob(pattern), None), f"{pattern} exists").unlink()
    assert not list(tmp_path.glob(f"*/{MANIFEST_NAME}"))
    gate.release_thread()
    report = cluster.finish_batch(process)
    assert list_recoveries(cluster, report) == [(2, 1)]
    for job, job_report in zip(jobs, report["jobs"], strict=True):
        check_export(cluster, job, job_report, tmp_path / job["name"])


def test_recovered_parts_count_against_the_round_budget(cluster, tmp_path):
    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_batch([build_sort("plain", FLOW_KEY, rounds=2)], tmp_path)
    # Each loss repeats three quarters of the shuffle.
    for is_last in (False, True):
        gate.wait_for_thread()
        for path in tmp_path.glob("plain/_staging-*/[0-9]*-*"):
            if int(path.name.split("-")[0]) % 4 > 0:
                path.unlink()
        next_gate = None if is_last else FailpointGate(cluster, "export.before_publish")
        gate.release_thread()
        gate = next_gate
    job_report = cluster.finish_batch(process, expected_status=4)["jobs"][0]
    assert job_report["state"] == "aborted"
    assert "round" in job_report["error"]


def test_a_machine_that_returns_with_its_parts_ends_their_recovery(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    gate = FailpointGate(cluster, "export.before_publish")
    options = ["--output", MACHINE_LOCAL_PATH, "--distributed", "--json"]
    with run_exporters_in(cluster, machines_directory):
        process = cluster.start_command("run", cluster.write_json({"jobs": WINDOW_JOBS[:1]}), *options)
        gate.wait_for_thread()
        machine = next(machines_directory.glob("*/output/plain/_staging-*/0-*")).parents[3].name
        cluster.pause_process(machine.replace("worker", "exporter"))
        recovery_gate = FailpointGate(cluster, "plan.before_recovery")
        gate.release_thread()
        recovery_gate.wait_for_thread()
        cluster.resume_process(machine.replace("worker", "exporter"))
        directory = tmp_path / "output/plain"
        wait_until((directory / MANIFEST_NAME).exists, "the export is published")
        recovery_gate.release_thread()
        report = cluster.finish_batch(process)
    parts = read_manifest(directory)["parts"]
    assert parts[0]["machine"] == machine
    for part in parts:
        shutil.copy(machines_directory / part["machine"] / "output/plain" / part["file"], directory)
    cluster.oracle.check_job(WINDOW_JOBS[0], report["jobs"][0], directory)
