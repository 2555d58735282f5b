"""Exports into a directory that holds, or should hold, an earlier export."""

import os
import shutil
import signal

import pyarrow.parquet as pq
import pytest
from support.cluster import read_process_state, wait_until
from support.commands import ingest_values
from support.data import build_table, generate_flows
from support.exports import check_export, check_manifest, make_sort_job, read_files

from bench.oracle import FLOW_SCHEMA

JOB = make_sort_job(rank_column=True)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    return cluster


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_reused_run_id_exports_the_new_rows(cluster, tmp_path, is_interrupted):
    name, schema = f"reused_{is_interrupted}", {"key": "u32"}
    job = make_sort_job(name, key=["key"])
    arguments = ["run", cluster.write_json({"jobs": [job]}), "--run-id", name, "--output", tmp_path]
    cluster.ingest_table(name, build_table(schema, {"key": [1, 2]}), schema)
    if is_interrupted:
        cluster.set_failpoint("export.after_part", "once crash")
    cluster.run_command(*arguments, expected_status=-signal.SIGKILL if is_interrupted else 0)
    for command in [("batch", "cancel"), ("batch", "delete"), ("dataset", "drop")]:
        cluster.run_command(*command, name)
    del cluster.tables[name]
    cluster.ingest_table(name, build_table(schema, {"key": [3, 4]}), schema)
    check_export(cluster, job, cluster.run_json(*arguments)["jobs"][0], tmp_path / "sorted")


def test_a_repeated_run_is_marked_and_fails_without_its_export(cluster, tmp_path):
    run = ["run", cluster.write_json({"jobs": [JOB]}), "--run-id", "repeated"]
    wait = ["batch", "wait", "repeated"]
    first = cluster.run_json(*run, "--output", tmp_path)
    for command in (run, wait):
        for options in [("--output", tmp_path / "other"), ("--output", tmp_path, "--format", "csv")]:
            assert "batch repair" in cluster.run_command(*command, *options, expected_status=1).stderr
        assert cluster.run_json(*command, "--output", tmp_path) == first | {"is_replayed": True} != first
    next(tmp_path.glob("sorted/part-000001*")).unlink()
    assert "had already finished" in cluster.run_command(*run, "--output", tmp_path, expected_status=1).stderr


@pytest.mark.parametrize("has_windows", [False, True])
def test_repair_computes_only_the_missing_parts(cluster, tmp_path, request, has_windows):
    request.addfinalizer(cluster.clear_failpoints)
    if has_windows:
        cluster.set_failpoint("sort.limit_scratch", "enable")
    jobs = [
        JOB,
        make_sort_job(name="intact"),
        make_sort_job(name="tcp", where="protocol = 6"),
        make_sort_job(name="sizes", key=["bytes"]),
    ]
    report = cluster.run_batch(jobs, tmp_path)
    assert (report["jobs"][0]["window_count"] > 1) == has_windows
    next(tmp_path.glob("sorted/part-000001*")).unlink()
    shutil.rmtree(tmp_path / "sizes")
    inodes = {path: path.stat().st_ino for path in tmp_path.rglob("part-*")}
    repair = cluster.run_json("batch", "repair", report["batch_id"], "--output", tmp_path)
    assert [job["name"] for job in repair["jobs"]] == ["sorted", "sizes"]
    assert 0 < repair["jobs"][0]["output_bytes"] < report["jobs"][0]["output_bytes"] / 2
    assert inodes == {path: path.stat().st_ino for path in inodes}
    for job, job_report in zip(jobs, report["jobs"], strict=True):
        check_export(cluster, job, job_report, tmp_path / job["name"])
    assert "No exported part" in cluster.run_command("batch", "repair", report["batch_id"], "--output", tmp_path).stdout


@pytest.mark.parametrize("failpoint", ["after_clear", "after_install", "before_manifest", "after_manifest"])
def test_a_reader_sees_one_whole_export_at_each_step_of_a_replacement(cluster, tmp_path, failpoint):
    old_count = cluster.run_batch([JOB | {"where": "protocol = 6"}], tmp_path)["jobs"][0]["result"]["record_count"]
    cluster.set_failpoint(f"export.{failpoint}", "once pause")
    process = cluster.start_batch([JOB], tmp_path)
    wait_until(lambda: read_process_state(process.pid) == "T", "the export pauses")
    try:
        record_count = sum(pq.read_metadata(path).num_rows for path in tmp_path.glob("*/*.parquet"))
        assert record_count == (200_000 if failpoint == "after_manifest" else old_count)
        assert check_manifest(tmp_path / "sorted")["record_count"] == record_count
    finally:
        process.send_signal(signal.SIGCONT)
    cluster.finish_batch(process)
    assert list(read_files(tmp_path)) == ["sorted"]


@pytest.mark.parametrize("layout", ["symbolic_link", "subdirectory", "working_directory"])
def test_a_replacement_keeps_what_the_user_set_up(cluster, tmp_path, monkeypatch, layout):
    directory = tmp_path / "sorted"
    (tmp_path / "target").mkdir(mode=0o750)
    directory.symlink_to("target")
    note_path = directory / ("notes/today.txt" if layout == "subdirectory" else "notes.txt")
    note_path.parent.mkdir(exist_ok=True)
    note_path.write_text("text")
    monkeypatch.chdir(directory if layout == "working_directory" else tmp_path)
    for job in (JOB, JOB | {"where": "protocol = 47"}):
        check_export(cluster, job, cluster.run_batch([job], tmp_path)["jobs"][0], directory)
    assert directory.is_symlink() and directory.stat().st_mode & 0o777 == 0o750
    assert note_path.read_text() == "text" and list(os.scandir())
    assert len(read_files(directory)) == check_manifest(directory)["part_count"] + 2


def test_an_unsuccessful_job_names_the_export_that_it_left_in_place(cluster, tmp_path):
    job_id = cluster.run_batch([JOB], tmp_path)["jobs"][0]["job_id"]
    manifest_path = cluster.write_json({"jobs": [JOB | {"rounds": 1}]})
    assert job_id in cluster.run_command("run", manifest_path, "--output", tmp_path, expected_status=3).stderr


def test_a_replayed_failure_calls_no_later_export_earlier(cluster, tmp_path):
    ingest_values(cluster, "late", range(10))
    job = {"name": "sorted", "kind": "sort", "dataset": "late", "key": ["value"], "min_record_count": 20}
    arguments = ["run", cluster.write_json({"jobs": [job]}), "--run-id", "failed", "--output", tmp_path]
    assert cluster.run_json(*arguments, expected_status=None)["jobs"][0]["state"] == "failed"
    ingest_values(cluster, "late", range(10, 20))
    rerun = cluster.run_json("batch", "rerun", "failed", "--current-data", "--output", tmp_path)
    message = cluster.run_command(*arguments, expected_status=None).stderr
    assert rerun["jobs"][0]["job_id"] in message
    assert "earlier export" not in message
