"""Exports and printed rows whose job is planned again, or whose client stops."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from support.cluster import wait_until
from support.commands import ingest_values
from support.failpoint_gate import FailpointGate
from support.open_bugs import require_strace
from test_rolling_upgrade import NEW, run_program

SORT_JOB = {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]}


def test_batch_wait_says_that_an_interrupted_export_needs_output(start_cluster, tmp_path):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(1000))
    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": [SORT_JOB]}), "--run-id", "night", "--output", tmp_path / "output"
    )
    gate.wait_for_thread()
    process.kill()
    process.wait()
    gate.release_thread()
    process = cluster.start_command("batch", "wait", "night")
    (advice,) = re.findall("`tercet (batch wait night --output) DIR`", process.stderr.readline())
    report = cluster.run_json(*advice.split(), tmp_path / "output")
    cluster.oracle.check_batch([SORT_JOB], report, tmp_path / "output")


@pytest.mark.parametrize("change", ["upgrade", "lower_memory"])
def test_printing_continues_after_the_job_is_planned_again(start_cluster, change):
    row_count = 3_000_000
    cluster = start_cluster(memory="64MiB" if change == "upgrade" else "128MiB")
    cluster.run_command("generate", "--output", cluster.directory / "input", "--records", row_count, "--links", 0)
    cluster.run_command("ingest", "flows", cluster.directory / "input/flows")
    cluster.wait_until_healthy()
    process = cluster.start_command("sort", "flows", "--key", "bytes", "--output", "-")
    line_sizes = [len(process.stdout.readline()) for _ in range(2)]  # The reader then pauses.
    if change == "upgrade":
        run_program(cluster, NEW, "cluster", "restart")
    else:
        cluster.stop_cluster()
        cluster.run_command("cluster", "up", "--memory", "32MiB")
    time.sleep(3)
    reader = threading.Thread(target=lambda: line_sizes.extend(map(len, process.stdout)), daemon=True)
    reader.start()
    reader.join(cluster.timeout_seconds)
    assert not reader.is_alive(), f"no row follows the first {len(line_sizes)}"
    assert (process.wait(), len(line_sizes)) == (0, row_count + 1)


def test_an_upgrade_just_before_the_commit_fails_no_export(start_cluster, tmp_path):
    require_strace()
    cluster = start_cluster()
    ingest_values(cluster, "t", range(1000))
    cluster.wait_until_healthy()
    gate = FailpointGate(cluster, "export.before_commit")
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": [SORT_JOB]}), "--output", tmp_path / "output", "--json"
    )
    gate.wait_for_thread()
    process.send_signal(signal.SIGSTOP)
    run_program(cluster, NEW, "cluster", "restart")
    gate.release_thread()
    # The client's second thread polls the leader. It resumes late, so that the commit precedes its next listing.
    thread_id = sorted(map(int, os.listdir(f"/proc/{process.pid}/task")))[1]
    delay = [
        "strace",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "inject=futex,restart_syscall:delay_exit=2s:when=1",
        "-p",
        str(thread_id),
    ]
    cluster.commands.append(subprocess.Popen(delay))
    wait_until(lambda: "TracerPid:\t0\n" not in Path(f"/proc/{thread_id}/status").read_text(), "strace attaches")
    process.send_signal(signal.SIGCONT)
    result = cluster.finish_command(process, expected_status=None)
    assert result.returncode == 0, result.stdout + result.stderr
    cluster.oracle.check_batch([SORT_JOB], json.loads(result.stdout), tmp_path / "output")
