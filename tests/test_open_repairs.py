"""Open bugs of `batch repair`, and of exports whose files are damaged or whose machines are absent."""

import os
import re
import shlex

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import ingest_values, try_command, try_finish_command, try_jobs
from support.exports import read_manifest
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.storage import list_segment_files
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

SORT_JOB = {"name": "daily", "kind": "sort", "dataset": "t", "key": ["value"], "partition_by": ["time/1d"]}
INCREMENTAL_JOB = SORT_JOB | {"incremental": True}


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(options=["--export-root", tmp_path / "machines"])
    for day in range(3):
        ingest_values(cluster, "t", range(1000 * day, 1000 * (day + 1)), day)
    return cluster


def export_night(cluster, jobs, output_directory, *options, batch_id="night"):
    """Run `jobs`, and return the command's arguments."""
    arguments = [
        "run",
        cluster.write_json({"jobs": jobs}),
        "--run-id",
        batch_id,
        "--output",
        output_directory,
        *options,
    ]
    cluster.run_command(*arguments)
    return arguments


def list_part_paths(directory):
    return [directory / part["file"] for part in read_manifest(directory)["parts"]]


def delete_part_and_repair(cluster, output_directory, job_names=("daily",)):
    for name in job_names:
        list_part_paths(output_directory / name)[0].unlink()
    cluster.run_command("batch", "repair", "night", "--output", output_directory)


@mark_open_bug("the advice omits `--format`, and the repair does not read it from the manifest")
def test_the_advised_repair_keeps_the_format(cluster, tmp_path):
    export_format = "csv"
    arguments = export_night(cluster, [SORT_JOB], tmp_path / "output", "--format", export_format)
    list_part_paths(tmp_path / "output/daily")[0].unlink()
    if advice := re.search(r"`tercet (batch repair [^`]*)`", try_command(cluster, *arguments).stderr):
        try_command(cluster, *(tmp_path / "output" if word == "DIR" else word for word in shlex.split(advice[1])))
    with raise_as_bug():
        assert {path.suffix for path in tmp_path.glob("output/daily/*/part-*")} == {f".{export_format}"}


@mark_open_bug("a batch takes its own repair for a later export")
def test_a_repaired_incremental_night_can_be_repeated(cluster, tmp_path):
    arguments = export_night(cluster, [INCREMENTAL_JOB], tmp_path / "output")
    delete_part_and_repair(cluster, tmp_path / "output")
    result = try_command(cluster, *arguments)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


@mark_open_bug("an incremental job is repaired under the repair's ID")
def test_a_repair_keeps_the_batch_id_of_an_incremental_export(cluster, tmp_path):
    export_night(cluster, [INCREMENTAL_JOB], tmp_path / "output")
    delete_part_and_repair(cluster, tmp_path / "output")
    with raise_as_bug():
        assert read_manifest(tmp_path / "output/daily")["batch_id"] == "night"


@mark_open_bug("the exports of one batch belong to several batches after a repair")
def test_a_batch_is_repaired_twice_under_its_own_id(cluster, tmp_path):
    export_night(cluster, [INCREMENTAL_JOB, SORT_JOB | {"name": "plain"}], tmp_path / "output")
    delete_part_and_repair(cluster, tmp_path / "output")
    for name in ("daily", "plain"):
        list_part_paths(tmp_path / "output" / name)[0].unlink()
    result = try_command(cluster, "batch", "repair", "night", "--output", tmp_path / "output")
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
    assert all(path.exists() for name in ("daily", "plain") for path in list_part_paths(tmp_path / "output" / name))


@mark_open_bug("only the repair's last request gets the previous exports")
def test_a_repair_of_several_kinds_keeps_an_incremental_sorts_files(cluster, tmp_path):
    jobs = [
        SORT_JOB | {"incremental": True},
        {"name": "usage", "kind": "totals", "dataset": "t", "group_by": ["value"]},
    ]
    export_night(cluster, jobs, tmp_path / "output")

    def list_file_ids():
        return [
            (path.stat().st_ino, path.stat().st_mtime_ns) for path in list_part_paths(tmp_path / "output/daily")[1:]
        ]

    expected_ids = list_file_ids()
    delete_part_and_repair(cluster, tmp_path / "output", ["daily", "usage"])
    file_ids = list_file_ids()
    reuse = try_jobs(cluster, jobs, "--output", tmp_path / "output")["daily"]["reuse"]
    with raise_as_bug():
        assert (file_ids, reuse["scanned_record_count"]) == (expected_ids, 0)


def export_to_machines(cluster, tmp_path, batch_id):
    """Return the command's arguments, and the exporter and directory of the first part's machine."""
    arguments = export_night(cluster, [SORT_JOB], MACHINE_LOCAL_PATH, "--distributed", batch_id=batch_id)
    machine = read_manifest(tmp_path / "output/daily")["parts"][0]["machine"]
    exporters = [process for process in cluster.known_processes.values() if process["role"] == "exporter"]
    (exporter_id,) = (process["id"] for process in exporters if process["machine"] == machine)
    return arguments, exporter_id, tmp_path / "machines" / machine / "output/daily"


@mark_open_bug("a repeated `run` does not repair a job that has succeeded")
def test_a_repeated_run_repairs_the_parts_of_an_absent_machine(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, tmp_path / "machines"):
        arguments, exporter_id, _ = export_to_machines(cluster, tmp_path, "night")
        cluster.kill_process(exporter_id)
        result = try_command(cluster, *arguments)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


@mark_open_bug("the final check resolves the path of each finished export")
def test_a_directory_that_is_deleted_during_its_batch_is_repaired_or_advised_on(cluster, tmp_path):
    output_directory = tmp_path / "machines/output"
    gate = FailpointGate(cluster, "export.before_loss_check")
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": [SORT_JOB]}), "--output", output_directory, "--distributed"
    )
    gate.wait_for_thread()
    (output_directory / "daily").rename(tmp_path / "deleted")
    gate.release_thread()
    result = cluster.finish_command(process, expected_status=None)
    with raise_as_bug():
        assert (output_directory / "daily/_manifest.json").exists() or "`tercet " in result.stderr, result.stderr


def count_staging_jobs(directory):
    return len({path.parent for path in directory.glob("*/_staging-*/[0-9]*-*-*")})


@mark_open_bug("the client waits for a silent exporter once for each job", is_strict=False)
def test_a_silent_exporter_delays_a_batch_only_once(start_cluster, tmp_path):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(memory="256MiB", options=["--export-root", tmp_path / "machines"])
    ingest_values(cluster, "t", np.arange(1_500_000) * 7919 % 1_000_003)
    jobs = [
        {"name": f"sort{index}", "kind": "sort", "dataset": "t", "key": ["value"], "where": f"value >= {index}"}
        for index in range(40)
    ]
    output_directory = tmp_path / "machines/output"
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": jobs}), "--output", output_directory, "--distributed"
    )
    wait_until(
        lambda: process.poll() is not None or count_staging_jobs(output_directory) >= 15,
        "15 jobs have staged parts",
        600,
        0.002,
    )
    cluster.pause_process("exporter-0")
    result = try_finish_command(process, 30)
    cluster.resume_process("exporter-0")
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


@mark_open_bug("only an export to local directories holds its snapshot")
def test_an_export_is_repaired_after_a_compaction(cluster, tmp_path):
    export_night(cluster, [SORT_JOB], tmp_path / "output")
    segment_paths = list_segment_files(cluster)
    ingest_values(cluster, "t", [3000])
    cluster.run_command("dataset", "compact", "t")
    poll_until(lambda: not all(map(os.path.exists, segment_paths)), 15)
    list_part_paths(tmp_path / "output/daily")[0].unlink()
    result = try_command(cluster, "batch", "repair", "night", "--output", tmp_path / "output")
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
