"""Open bugs of printed rows, and of exports to a directory."""

import json
import os
import re
import select
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from support.cluster import wait_until
from support.commands import ingest_values, read_csv_rows, try_command, try_finish_command, write_text
from support.data import build_table
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug, require_strace
from test_rolling_upgrade import NEW, run_program

SORT_JOB = {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]}
ROW_COUNT = 12_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    ingest_values(cluster, "t", range(ROW_COUNT))
    return cluster


@mark_open_bug("an ingest removes the apostrophes only from an export's parts")
def test_printed_strings_are_ingested_unchanged(cluster):
    names, schema = ["+33 1 23 45", "-", "=core", "@edge", "plain"], {"name": "string(16)"}
    cluster.ingest_table("sites", build_table(schema, {"name": names}), schema)
    path = write_text(cluster, cluster.run_command("sort", "sites", "--key", "name", "--output", "-").stdout)
    result = try_command(cluster, "ingest", "copy", path, "--schema", cluster.write_schema(schema))
    if "apostrophe" not in result.stderr:
        rows = cluster.run_json("sort", "copy", "--key", "name", "--limit", 10)["jobs"][0]["result"]["rows"]
        with raise_as_bug():
            assert [row["name"] for row in rows] == names


@mark_open_bug("the rows of a `limit` job are escaped without their column's type")
def test_a_limit_sort_prints_a_late_year_without_an_apostrophe(cluster):
    schema = {"time": "timestamp"}
    cluster.ingest_table("times", build_table(schema, {"time": [400_000_000_000_000]}), schema)
    (row,) = read_csv_rows(cluster, "sort", "times", "--key", "time", "--limit", 10)
    with raise_as_bug():
        assert row["time"] == "+014645-06-30T15:06:40.000Z"


@mark_open_bug("EAGAIN on stdout is an error")
def test_a_reader_of_a_non_blocking_pipe_may_pause(cluster):
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    command = cluster.build_command("sort", "t", "--key", "value", "--output", "-")
    with (
        subprocess.Popen(command, env=cluster.environment, stdout=write_descriptor) as process,
        os.fdopen(read_descriptor) as stream,
    ):
        wait_until(lambda: not select.select([], [write_descriptor], [], 0)[1], "the pipe is full")
        os.close(write_descriptor)
        poll_until(lambda: process.poll() is not None, 5)
        row_count = len(stream.readlines()) - 1
    with raise_as_bug():
        assert (process.returncode, row_count) == (0, ROW_COUNT)


@mark_open_bug("a staging directory is recognized by its name alone")
def test_an_export_keeps_a_nested_export_that_is_named_like_a_staging_directory(cluster, tmp_path):
    name = "_staging-0123456789abcdef"
    if (
        try_command(
            cluster, "run", cluster.write_json({"jobs": [SORT_JOB | {"name": name}]}), "--output", tmp_path
        ).returncode
        == 0
    ):
        assert (tmp_path / name / "_manifest.json").exists()
        try_command(cluster, "export", cluster.run_batch([SORT_JOB])["jobs"][0]["job_id"], "--output", tmp_path)
        with raise_as_bug():
            assert (tmp_path / name / "_manifest.json").exists()


@mark_open_bug("`batch wait` does not check whether the batch needs a client")
def test_batch_wait_says_that_an_interrupted_export_needs_output(start_cluster, tmp_path):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(1000))
    gate = FailpointGate(cluster, "round.before_open")
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": [SORT_JOB]}), "--run-id", "night", "--output", tmp_path / "output"
    )
    gate.wait_for_thread()
    try_finish_command(process, 0)
    gate.release_thread()
    result = try_finish_command(cluster.start_command("batch", "wait", "night"), 12)
    with raise_as_bug():
        assert result.returncode == 0 or re.search("--output|client", result.stderr), result.stderr


@mark_open_bug("the acknowledgement of a part does not name its plan")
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
    line_count = 0
    while reader.is_alive() and len(line_sizes) > line_count:
        line_count = len(line_sizes)
        reader.join(10)
    with raise_as_bug():
        assert not reader.is_alive(), f"no row follows the first {line_count}"
    assert (process.wait(), len(line_sizes)) == (0, row_count + 1)


@mark_open_bug("the report of a refused commit has the old export ID, and ends the command", is_strict=False)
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
    with raise_as_bug():
        assert result.returncode == 0, result.stdout + result.stderr
    cluster.oracle.check_batch([SORT_JOB], json.loads(result.stdout), tmp_path / "output")
