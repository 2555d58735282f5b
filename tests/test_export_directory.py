"""The permissions, names and partitions of an export's directory, and what `ingest` accepts of it."""

import json
import os
import signal
import subprocess
import time
import uuid

import pytest
from support.cluster import read_process_state, wait_until
from support.data import generate_flows
from support.exports import MANIFEST_NAME, check_export, make_sort_job, read_manifest, store_sort
from test_export_faults import run_exporters_in

from bench.oracle import FLOW_SCHEMA

JOB = make_sort_job()
PARTITIONED_JOB = make_sort_job(partition_by=["protocol"])
RECORD_COUNT = 60_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("flows", generate_flows(RECORD_COUNT), FLOW_SCHEMA)
    return cluster


def read_permissions(path):
    return path.stat().st_mode, {name: os.getxattr(path, name) for name in os.listxattr(path)}


def kill_replacement_in_place(cluster, job, output_directory, step):
    (output_directory / "sorted/notes").mkdir()
    cluster.set_failpoint(f"export.{step}", "once crash")
    cluster.finish_command(cluster.start_batch([job], output_directory), -signal.SIGKILL)


def test_two_exports_share_no_part_name(cluster, tmp_path):
    cluster.run_batch([JOB], tmp_path)
    old_paths = list(tmp_path.glob("sorted/part-*.parquet"))
    cluster.run_checked_batch([JOB | {"key": ["bytes"]}], output_directory=tmp_path)
    assert old_paths and not any(path.exists() for path in old_paths)


def test_an_export_with_the_part_names_of_version_0_2_stays_valid(cluster, tmp_path):
    report, directory = cluster.run_batch([JOB], tmp_path), tmp_path / "sorted"
    manifest = read_manifest(directory)
    for index, part in enumerate(manifest["parts"]):
        part["file"] = (directory / part["file"]).rename(directory / f"part-{index:06}.parquet").name
    (directory / MANIFEST_NAME).write_text(json.dumps(manifest))
    cluster.run_command("batch", "wait", report["batch_id"], "--output", tmp_path)
    assert read_manifest(directory) == manifest
    assert cluster.ingest_files("old_names", [directory])["record_count"] == RECORD_COUNT
    cluster.run_checked_batch([JOB], output_directory=tmp_path)


def test_a_replacement_keeps_the_acls_of_the_directory_and_its_partitions(cluster, tmp_path):
    cluster.run_batch([PARTITIONED_JOB], tmp_path)
    paths = [tmp_path / "sorted", tmp_path / "sorted/protocol_value=6", tmp_path / "sorted/protocol_value=17"]
    for path, entries in zip(paths, ["user:12345:r-x,default:user:12345:r-x", "user:12346:r-x"], strict=False):
        path.chmod(0o700)
        subprocess.run(["setfacl", "-m", entries, path], check=True)
    expected = [read_permissions(path) for path in paths]
    cluster.run_batch([PARTITIONED_JOB], tmp_path)
    assert [read_permissions(path) for path in paths] == expected
    (tmp_path / "sorted/notes").mkdir()  # The next replacement is in place.
    cluster.run_batch([PARTITIONED_JOB], tmp_path)
    assert [read_permissions(path) for path in paths] == expected


def test_an_interrupted_replacement_leaves_no_stale_partitions(cluster, tmp_path):
    cluster.run_batch([PARTITIONED_JOB], tmp_path)
    kill_replacement_in_place(cluster, JOB, tmp_path, "before_remove_parts")
    cluster.run_checked_batch([JOB], output_directory=tmp_path)
    assert not list(tmp_path.glob("sorted/*=*"))


def test_partitions_that_the_file_system_merges_fail_the_job(cluster, tmp_path):
    report = cluster.run_batch([JOB], tmp_path)["jobs"][0]
    cluster.set_failpoint("export.after_clear", "once pause")
    process = cluster.start_batch([PARTITIONED_JOB], tmp_path)
    wait_until(lambda: read_process_state(process.pid) == "T", "the client pauses before it assembles the parts")
    # As on a case-insensitive file system, two names lead to one directory.
    (assembly,) = tmp_path.glob("sorted/_staging-*/assembly")
    (assembly / "protocol_value=6").mkdir()
    (assembly / "protocol_value=17").symlink_to("protocol_value=6")
    process.send_signal(signal.SIGCONT)
    assert "protocol_value=17" in cluster.finish_batch(process, expected_status=1)["jobs"][0]["error"]
    check_export(cluster, JOB, report, tmp_path / "sorted")


def test_an_unreadable_directory_fails_only_its_job(cluster, tmp_path):
    (tmp_path / "unreadable").symlink_to("unreadable")  # Unlike a mode, a loop also stops root.
    jobs = [JOB | {"name": "unreadable", "rounds": 1}, JOB]
    reports = cluster.run_batch(jobs, tmp_path, expected_status=3)["jobs"]
    check_export(cluster, JOB, reports[1], tmp_path / "sorted")
    reports = cluster.run_batch([JOB | {"name": "unreadable"}, JOB], tmp_path, expected_status=1)["jobs"]
    assert [report["state"] for report in reports] == ["failed", "succeeded"]


def test_ingest_refuses_a_half_replaced_export(cluster, tmp_path):
    cluster.run_batch([JOB], tmp_path)
    kill_replacement_in_place(cluster, JOB, tmp_path, "after_replace_part")
    for paths in ([tmp_path / "sorted"], tmp_path.glob("sorted/part-0*")):
        assert "interrupted" in cluster.run_command("ingest", "half", *paths, expected_status=2).stderr


@pytest.mark.parametrize("job", [JOB, PARTITIONED_JOB], ids=["plain", "partitioned"])
@pytest.mark.parametrize("damage", ["missing", "size differs", "not listed"])
def test_ingest_refuses_parts_that_differ_from_their_manifest(cluster, tmp_path, job, damage):
    cluster.run_command("export", store_sort(cluster, job)["job_id"], "--output", tmp_path, "--format", "csv")
    path = tmp_path / read_manifest(tmp_path)["parts"][0]["file"]
    dataset = f"copy_{uuid.uuid4().hex}"
    assert cluster.ingest_files(f"{dataset}_all", [tmp_path])["record_count"] == RECORD_COUNT
    assert 0 < cluster.ingest_files(f"{dataset}_part", [path])["record_count"] < RECORD_COUNT
    lines = path.read_text().splitlines(keepends=True)
    if damage == "missing":
        path.unlink()
    elif damage == "size differs":
        path.write_text("".join(lines[:-1]))
    else:
        path.with_name("part-000999.csv").write_text("".join(lines))
    assert damage in cluster.run_command("ingest", dataset, tmp_path, expected_status=2).stderr


def test_an_exporter_resolves_a_link_after_a_missing_directory(start_cluster, tmp_path, monkeypatch):
    root, outside_directory = tmp_path / "root", tmp_path / "outside"
    outside_directory.mkdir()
    cluster = start_cluster(options=["--export-root", root])
    cluster.ingest_table("flows", generate_flows(1000), FLOW_SCHEMA)
    command = ["export", store_sort(cluster, JOB)["job_id"], "--distributed"]
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, root):
        for directory in root.iterdir():
            (directory / "link").symlink_to(outside_directory)
        result = cluster.run_command(*command, "--output", "/proc/self/cwd/missing/../link/x", expected_status=2)
    assert "outside the export root" in result.stderr
    assert not list(outside_directory.iterdir())


def test_an_exporter_error_does_not_limit_the_time_of_a_recomputation(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=2, options=["--export-root", tmp_path / "root"])
    cluster.ingest_table("flows", generate_flows(1000), FLOW_SCHEMA)
    job = JOB | {"rounds": 10}
    cluster.set_failpoint("export.shorten_stall_timeout", "enable")
    path = cluster.set_failpoint("export.before_fetch", "once pause")
    manifest_path = cluster.write_json({"stall_timeout_seconds": 600, "jobs": [job]})
    process = cluster.start_command("run", manifest_path, "--json", "--output", tmp_path / "root", "--distributed")
    cluster.wait_for_failpoint(path)
    for process_id in ("worker-0", "worker-1"):
        cluster.kill_process(process_id)
    time.sleep(12)  # The exporter's timeout of 3 s and the stall timeout of 5 s both pass.
    for process_id in ("exporter-0", "exporter-1"):
        cluster.kill_process(process_id)
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up")
    cluster.oracle.check_job(job, cluster.finish_batch(process)["jobs"][0], tmp_path / "root/sorted")
