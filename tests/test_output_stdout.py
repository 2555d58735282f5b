"""`--output -` prints each row of one job once, in order, or fails."""

import random
import subprocess
import time
import uuid

import pytest
from support.cluster import is_sanitized_build, wait_until
from support.data import build_table, generate_flows
from support.exports import read_manifest

from bench.oracle import FLOW_SCHEMA
from bench.processes import read_peak_memory_bytes

SCHEMA = {"n": "u64", "site": "u8"}
GENERATOR = random.Random(1)
ROWS = [(GENERATOR.getrandbits(64), GENERATOR.randrange(4)) for _ in range(400_000)]
SORTED_LINES = ["n,site,sign", *(f"{n},{site},1" for n, site in sorted(ROWS))]
SORT_COMMAND = ["sort", "numbers", "--key", "n", "--rounds", 10]
SORT_JOB = {"name": "rows", "kind": "sort", "dataset": "numbers", "key": ["n"]}


def ingest_numbers(cluster):
    cluster.ingest_table(
        "numbers", build_table(SCHEMA, dict(zip(SCHEMA, zip(*ROWS, strict=True), strict=True))), SCHEMA
    )
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = ingest_numbers(start_module_cluster())
    cluster.ingest_table("flows", generate_flows(60_000), FLOW_SCHEMA)
    return cluster


def make_command(cluster, source):
    if source == "export":
        return ["export", cluster.run_json(*SORT_COMMAND)["jobs"][0]["job_id"], "--output", "-"]
    return [*SORT_COMMAND, "--output", "-"]


def start_blocked_command(cluster, command):
    """Return the process once it has started to print. The full pipe then holds it within its first part."""
    process = cluster.start_command(*command)
    assert process.stdout.buffer.peek(1)
    return process


def finish_blocked_command(cluster, process, expected_status=0):
    lines = process.stdout.read().splitlines()
    return lines, cluster.finish_command(process, expected_status).stderr


@pytest.mark.parametrize("source", ["sort", "export"])
def test_rows_are_sorted_below_one_header(cluster, tmp_path, monkeypatch, source):
    monkeypatch.chdir(tmp_path)
    assert cluster.run_command(*make_command(cluster, source)).stdout.splitlines() == SORTED_LINES
    assert not list(tmp_path.iterdir())
    (batch,) = cluster.run_json("batch", "list", "--limit", 1)["batches"]
    assert cluster.run_json("batch", "wait", batch["batch_id"])["jobs"][0]["result"]["part_count"] > 1


@pytest.mark.parametrize(
    "fields",
    [
        {"kind": "sort", "key": ["dst_port"], "rank_column": True},
        {"kind": "sort", "key": ["bytes"], "partition_by": ["protocol", "src_addr/8/16"]},
        {"kind": "sort", "key": ["bytes"], "where": "protocol = 255"},
        {"kind": "totals", "group_by": ["src_addr/24/48"], "sum": ["bytes"]},
    ],
)
def test_rows_equal_those_of_a_csv_export(cluster, tmp_path, fields):
    command = ["run", cluster.write_json({"jobs": [{"name": "rows", "dataset": "flows"} | fields]}), "--format", "csv"]
    cluster.run_command(*command, "--output", tmp_path)
    directory = tmp_path / "rows"
    parts = [(directory / part["file"]).read_text().splitlines() for part in read_manifest(directory)["parts"]]
    expected = parts[0][:1] + [line for part in parts for line in part[1:]]
    run_id = uuid.uuid4().hex
    for options in ([], ["--run-id", run_id], ["--run-id", run_id]):
        assert cluster.run_command(*command, "--output", "-", *options).stdout.splitlines() == expected


def test_a_job_without_parts_prints_its_result(cluster):
    result = cluster.run_command("percentiles", "numbers", "--column", "n", "--percentiles", "0,100", "--output", "-")
    assert result.stdout == f"percentile,value\n0,{min(ROWS)[0]}\n100,{max(ROWS)[0]}\n"


@pytest.mark.parametrize(
    "command",
    [
        "totals flows --group-by src_addr/8/16,protocol --sum bytes --distinct dst_port --order-by count --limit 2",
        "heavy-hitters flows --key protocol --phi 0.1",
    ],
)
def test_an_empty_result_has_the_same_header(cluster, command):
    header, *lines = cluster.run_command(*command.split(), "--output", "-").stdout.splitlines(keepends=True)
    assert lines
    assert cluster.run_command(*command.split(), "--where", "protocol = 255", "--output", "-").stdout == header


@pytest.mark.parametrize(
    ("options", "expected_status", "message"),
    [
        ("--key absent", 2, "absent"),
        ("--key n --rounds 1", 3, "rounds"),
        ("--key n --min-record-count 999999", 1, "min_record_count"),
        ("--key n --format parquet", 2, "--format"),
        ("--key n --distributed", 2, "--distributed"),
    ],
)
def test_a_failure_has_the_status_of_its_state(cluster, options, expected_status, message):
    result = cluster.run_command("sort", "numbers", *options.split(), "--output", "-", expected_status=expected_status)
    assert message in result.stderr
    assert result.stdout == "" or expected_status == 1


def test_a_manifest_of_two_jobs_is_refused(cluster):
    path = cluster.write_json({"jobs": [SORT_JOB, SORT_JOB | {"name": "other"}]})
    assert "2 jobs" in cluster.run_command("run", path, "--output", "-", expected_status=2).stderr


@pytest.mark.parametrize("source", ["sort", "export"])
@pytest.mark.parametrize("is_full", [False, True], ids=["head", "full_disk"])
def test_an_unwritable_stdout_ends_the_batch(cluster, source, is_full):
    command = cluster.build_command(*make_command(cluster, source))
    batches = cluster.run_json("batch", "list", "--limit", 1)["batches"]
    script = '"$@" > /dev/full' if is_full else 'set -o pipefail; "$@" | head -n 3'
    result = subprocess.run(["bash", "-c", script, "-", *command], capture_output=True, text=True, check=False)
    if is_full:
        assert result.returncode == 1 and "cannot write to stdout" in result.stderr
    else:
        assert (result.returncode, result.stdout.splitlines(), result.stderr) == (0, SORTED_LINES[:3], "")
    assert cluster.run_json("batch", "list", "--limit", 1)["batches"] == batches


def test_the_output_may_exceed_the_memory_of_the_client(cluster):
    schema, row_count, label = {"n": "u64", "label": "string(1000)"}, 150_000, "x" * 1000
    cluster.ingest_table("wide", build_table(schema, {"n": range(row_count), "label": [label] * row_count}), schema)
    process = cluster.start_command("sort", "wide", "--key", "n", "--rounds", 10, "--output", "-")
    assert process.stdout.readline() == "n,label,sign\n"
    for index in range(row_count):
        assert process.stdout.readline() == f'{index},"{label}",1\n'
        # The remaining rows exceed the pipe's buffer, so the client is still running.
        if index == row_count - 5000 and not is_sanitized_build():
            assert 0 < read_peak_memory_bytes(process.pid) < row_count * len(label) / 2
    assert finish_blocked_command(cluster, process)[0] == []


def test_a_reader_may_pause_for_longer_than_a_client_may_be_silent(cluster):
    stall_timeout_seconds = 0.5
    path = cluster.write_json({"stall_timeout_seconds": stall_timeout_seconds, "jobs": [SORT_JOB]})
    process = start_blocked_command(cluster, ["run", path, "--output", "-"])
    time.sleep(12 * stall_timeout_seconds)
    assert finish_blocked_command(cluster, process)[0] == SORTED_LINES


@pytest.mark.parametrize("source", ["sort", "export"])
def test_a_part_that_fails_after_some_rows_continues_from_another_copy(start_cluster, source):
    cluster = ingest_numbers(start_cluster())
    process = start_blocked_command(cluster, make_command(cluster, source))
    path = cluster.set_failpoint("export.before_read", "once error")
    assert finish_blocked_command(cluster, process)[0] == SORTED_LINES
    cluster.wait_for_failpoint(path)


@pytest.mark.parametrize("source", ["sort", "export"])
@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_rows_continue_after_a_process_dies(start_cluster, source, role):
    cluster = ingest_numbers(start_cluster(worker_count=3, coordinator_count=3 if role == "coordinator" else 1))
    cluster.set_failpoint("export.force_remote_read", "enable")
    process = start_blocked_command(cluster, make_command(cluster, source))
    cluster.kill_process("worker-0" if role == "worker" else cluster.wait_for_leader())
    assert finish_blocked_command(cluster, process)[0] == SORTED_LINES


def test_a_cancellation_leaves_a_prefix_and_fails(cluster):
    process = start_blocked_command(cluster, make_command(cluster, "sort"))
    (batch,) = cluster.run_json("batch", "list", "--limit", 1)["batches"]
    wait_until(lambda: cluster.run_json("batch", "cancel", batch["batch_id"])["is_finished"], "the batch ends")
    lines, errors = finish_blocked_command(cluster, process, expected_status=4)
    assert lines == SORTED_LINES[: len(lines)] and "cancel" in errors


def test_a_sort_in_key_windows_is_printed_whole(start_cluster):
    cluster = ingest_numbers(start_cluster())
    cluster.set_failpoint("sort.limit_scratch", "enable")
    assert cluster.run_command(*make_command(cluster, "sort")).stdout.splitlines() == SORTED_LINES
    (batch,) = cluster.run_json("batch", "list")["batches"]
    assert cluster.run_json("batch", "show", batch["batch_id"])["jobs"][0]["window_count"] > 1
