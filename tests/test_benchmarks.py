"""Each benchmark runs at a small size. No speed is asserted."""

import json
import subprocess
import sys
from collections import Counter

import pytest
from support.cluster import TERCET_PROGRAM, is_sanitized_build
from support.data import REPOSITORY_DIRECTORY

from bench.disk import compute_totals
from bench.fault_schedule import FaultModel
from bench.oracle.mismatch import MismatchError

JOBS = "^sort-flow-key$|^sort-bytes-to-datacenter$|^f2-flow-key-all$|^components-all$"


def run_benchmark(directory, name, *options):
    if is_sanitized_build():
        pytest.skip("the benchmarks check memory caps, which a sanitized build does not have")
    report_path = directory / "report.json"
    common_options = ["--tercet", TERCET_PROGRAM, "--work-directory", directory, "--report", report_path, "--seed", 1]
    command = [sys.executable, "-m", f"bench.{name}", *map(str, [*common_options, "--jobs", JOBS, *options])]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True)
    return json.loads(report_path.read_text())


def test_night_needs_at_least_the_time_of_its_disks(tmp_path):
    options = ["--records", 200_000, "--variants", "machines-50", "cold", "--fault-seeds", 3]
    report = run_benchmark(tmp_path, "night", *options)
    full_sort, filtered_sort = samples = report["profile"]["sort_samples"]
    assert filtered_sort["selectivity"] < full_sort["selectivity"] == 1
    assert full_sort["max_row_bytes"] > 1.2 * full_sort["mean_row_bytes"]  # IPv6 rows are larger.
    flow_bytes = sum(job["selectivity"] * (2 * job["mean_row_bytes"] + job["exported_row_bytes"]) for job in samples)
    assert [run["seed"] for run in report["runs"]["machines-50"]] == [None, 3]
    for run in report["runs"]["machines-50"]:
        assert run["seconds"] > run["resource_seconds"]["disk"] > 3e10 * flow_bytes / 2e9
    assert report["runs"]["cold"][0]["scan_count"] >= 0.99
    repeated_report = run_benchmark(tmp_path, "night", "--variants", "cold", "--sizes-from", tmp_path / "report.json")
    assert repeated_report["runs"]["cold"] == report["runs"]["cold"]


def test_disk_counts_both_builds(tmp_path):
    options = ["--records", 4_000_000, "--workers", 2, "--worker-memory-mib", 32, "--repeat", 1]
    report = run_benchmark(tmp_path, "disk", *options, "--tercet", TERCET_PROGRAM)
    for name in ("tercet", "tercet-2"):
        [storage], [sort], [batch] = (report[f"{name} {title}"] for title in ("storage", "sort", "batch"))
        assert sort["read"] > 0.95 * (storage["total"] + sort["scratch_read"])
        assert batch["export"] > sort["export"] > 0


@pytest.mark.parametrize(("field", "factor"), [("storage_read", 4), ("scratch_written", 0.5), ("scratch_written", 4)])
def test_disk_rejects_a_report_that_contradicts_the_kernel(field, factor):
    sizes = {"storage_read": 28, "scratch_read": 23, "scratch_written": 23, "export": 20}
    sizes |= {"kernel_read_bytes": 28, "kernel_rchar": 71, "kernel_write_bytes": 43, "kernel_wchar": 86}
    assert compute_totals(sizes)["total"] == compute_totals(sizes | {"storage_read": 14})["total"] == 94
    with pytest.raises(MismatchError, match="/proc/PID/io"):
        compute_totals(sizes | {field: factor * sizes[field]})


def test_paced_runs_without_and_with_faults(tmp_path):
    options = ["--records", 300_000, "--workers", 9, "--racks", 3, "--repeat", 1]
    fault_free_run, faulty_run = run_benchmark(
        tmp_path, "paced", *options, "--scan-seconds", 0.5, "--faults-per-scan", 1
    )["tercet"]
    assert fault_free_run["fault_count"] == 0 < faulty_run["fault_count"]
    for run in (fault_free_run, faulty_run):
        assert run["seconds"] > run["resource_seconds"]["disk"] > 0.5
        assert run["prediction"]["failure"] == ""


def test_faults_continue_until_the_end_and_never_overlap_on_a_machine():
    model = FaultModel(mean_interval_seconds=1, duration_seconds=20, max_leader_crash_seconds=100, failover_seconds=1)
    faults = model.draw_faults(seed=1, worker_count=500, end_seconds=2000)
    assert sum(fault.start_seconds > 1000 for fault in faults) == pytest.approx(1000, rel=0.1)
    assert sum(fault.duration_seconds is None for fault in faults) == pytest.approx(200, rel=0.1)
    assert Counter(fault.kind for fault in faults)["leader_crash"] == 1
    recovery_seconds = Counter()
    for fault in faults:
        if fault.kind != "leader_crash":
            assert fault.start_seconds >= recovery_seconds[fault.worker_index]
            recovery_seconds[fault.worker_index] = fault.start_seconds + (fault.duration_seconds or float("inf"))
