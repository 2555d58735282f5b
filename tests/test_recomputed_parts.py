"""A part that is computed again has the records that the job verified."""

import json
import shutil

import pyarrow.parquet as pq
import pytest
from independent import grouping, model
from support.data import build_table
from support.exports import MANIFEST_NAME, check_export, make_sort_job, read_files, read_manifest
from support.failpoint_gate import FailpointGate
from support.http_api import send_request

from bench.oracle import EDGE_SCHEMA

SCHEMA = {"n": "u64"}
JOB = make_sort_job("numbers", key=["n"], rounds=8)


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster):
    cluster = start_module_cluster(coordinator_count=1)
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": range(200_000)}), SCHEMA)
    return cluster


@pytest.fixture
def cluster(loaded_cluster):
    loaded_cluster.wait_until_healthy()
    yield loaded_cluster
    loaded_cluster.clear_failpoints()


def restart_leader(cluster):
    cluster.kill_process(cluster.wait_for_leader())
    cluster.run_command("cluster", "up")


def repair_with_wrong_rows(cluster, batch_id, export_directory, failpoint_name):
    """Check that a repair changes nothing while every attempt is wrong, then repair with one wrong attempt."""
    expected_files = read_files(export_directory)
    command = ["batch", "repair", batch_id, "--output", export_directory.parent]
    cluster.set_failpoint(failpoint_name, "enable")
    assert "first computation" in cluster.run_json(*command, expected_status=1)["jobs"][0]["error"]
    assert read_files(export_directory) == expected_files
    cluster.set_failpoint(failpoint_name, "once enable")
    cluster.run_command(*command)


def test_a_recomputed_part_with_other_records_is_not_exported(cluster, tmp_path):
    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_batch([JOB], tmp_path)
    gate.wait_for_thread()
    next(tmp_path.glob("sorted/_staging-*/0-*")).unlink()
    failpoint_path = cluster.set_failpoint("bug.alter_sorted_records", "once enable")
    gate.release_thread()
    check_export(cluster, JOB, cluster.finish_batch(process)["jobs"][0], tmp_path / "sorted")
    assert not failpoint_path.exists()


def lose_reports_of_staged_parts(start_cluster, tmp_path, has_wrong_records=True):
    """Return a cluster whose leader and workers are down, and its client, which has staged a part."""
    cluster = start_cluster(coordinator_count=1)
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": range(1000)}), SCHEMA)
    if has_wrong_records:
        cluster.set_failpoint("bug.alter_sorted_records", "enable")
    acknowledgement_path = cluster.set_failpoint("export.after_acknowledge", "once enable")
    sample_gate = FailpointGate(cluster, "round.after_barrier")
    process = cluster.start_batch([JOB], tmp_path / "output")
    sample_gate.wait_for_thread()
    route_gate = FailpointGate(cluster, "round.after_barrier")
    sample_gate.release_thread()
    route_gate.wait_for_thread()
    cluster.wait_for_failpoint(acknowledgement_path)
    for process_id in ["coordinator-0", *cluster.list_process_ids("worker")]:
        cluster.kill_process(process_id)
    route_gate.release_thread()
    for directory in list(cluster.cluster_directory.rglob("scratch")):
        shutil.rmtree(directory)
    cluster.clear_failpoints()
    return cluster, process


def test_a_staged_part_with_other_records_is_not_published_after_its_report_is_lost(start_cluster, tmp_path):
    cluster, process = lose_reports_of_staged_parts(start_cluster, tmp_path)
    cluster.run_command("cluster", "up")
    if cluster.finish_command(process, expected_status=None).returncode == 0:
        assert pq.read_table(tmp_path / "output/sorted")["n"].to_pylist() == list(range(1000))
    else:
        assert not (tmp_path / "output/sorted" / MANIFEST_NAME).exists()


@pytest.mark.parametrize("has_wrong_records", [False, True])
def test_a_new_client_verifies_the_parts_that_were_staged_under_an_earlier_leader(
    start_cluster, tmp_path, has_wrong_records
):
    cluster, process = lose_reports_of_staged_parts(start_cluster, tmp_path, has_wrong_records)
    process.kill()
    cluster.finish_command(process, expected_status=None)
    cluster.run_command("cluster", "up")
    (batch,) = cluster.run_json("batch", "list")["batches"]
    command = ["batch", "wait", batch["batch_id"], "--output", tmp_path / "output"]
    (report,) = cluster.run_json(*command, expected_status=int(has_wrong_records))["jobs"]
    if has_wrong_records:
        assert "differs from its verified computation" in report["error"]
        assert not (tmp_path / "output/sorted" / MANIFEST_NAME).exists()
    else:
        check_export(cluster, JOB, report, tmp_path / "output/sorted")


@pytest.mark.parametrize("has_windows", [False, True])
def test_a_repaired_part_with_other_records_is_not_exported(cluster, tmp_path, has_windows):
    if has_windows:
        cluster.set_failpoint("sort.limit_scratch", "enable")
    report = cluster.run_batch([JOB], tmp_path)
    assert (report["jobs"][0]["window_count"] > 1) == has_windows
    max(tmp_path.glob("sorted/part-*")).unlink()
    restart_leader(cluster)
    repair_with_wrong_rows(cluster, report["batch_id"], tmp_path / "sorted", "bug.alter_sorted_records")
    check_export(cluster, JOB, report["jobs"][0], tmp_path / "sorted")


@pytest.mark.parametrize(
    "fields",
    [
        {"kind": "totals", "group_by": ["src_device"], "sum": ["dst_device"]},
        {"kind": "percentiles", "group_by": ["src_device"], "column": "dst_device", "percentiles": [50]},
        {"kind": "components", "membership": True},
    ],
    ids=lambda fields: fields["kind"],
)
def test_other_rows_of_any_job_are_neither_exported_nor_repaired(start_cluster, tmp_path, fields):
    cluster = start_cluster(coordinator_count=1)
    records = [(index % 700, index // 3 + 1000, 1) for index in range(1000)]
    path = model.write_records(cluster.create_path(".parquet"), EDGE_SCHEMA, records)
    cluster.ingest_files("links", [path], "--schema", "edge")
    job, output_directory = {"name": "job", "dataset": "links", "rounds": 8} | fields, tmp_path / "output"
    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_batch([job], output_directory)
    gate.wait_for_thread()
    next(output_directory.glob("job/_staging-*/0-*")).unlink()
    failpoint_path = cluster.set_failpoint("bug.alter_part_rows", "once enable")
    gate.release_thread()
    batch = cluster.finish_batch(process)
    assert not failpoint_path.exists()
    grouping.check_job(job, EDGE_SCHEMA, records, batch["jobs"][0], output_directory / "job")

    next(output_directory.glob("job/part-*")).unlink()
    repair_with_wrong_rows(cluster, batch["batch_id"], output_directory / "job", "bug.alter_part_rows")
    grouping.check_job(job, EDGE_SCHEMA, records, batch["jobs"][0], output_directory / "job")


def test_an_export_from_before_an_upgrade_is_repaired_unless_a_later_one_replaced_it(cluster, tmp_path):
    dataset = cluster.create_path().name
    job, directory = JOB | {"dataset": dataset}, tmp_path / "sorted"
    cluster.ingest_table(dataset, build_table(SCHEMA, {"n": range(100)}), SCHEMA)
    replaced_id = cluster.run_batch([job | {"where": "n < 10"}], tmp_path)["batch_id"]
    batch_id = cluster.run_batch([job | {"name": "intact"}, job], tmp_path)["batch_id"]
    # The oracle omits this record, which is not in the snapshot.
    cluster.ingest_files(dataset, [cluster.write_table(build_table(SCHEMA, {"n": [100]}))])
    manifest = read_manifest(directory)
    del manifest["generation"]  # Version 0.2.0 wrote none.
    (directory / MANIFEST_NAME).write_text(json.dumps(manifest))
    cluster.set_failpoint("batch.change_planner_version", "enable")
    restart_leader(cluster)

    assert batch_id in cluster.run_command("batch", "repair", replaced_id, "--output", tmp_path).stderr
    assert read_manifest(directory) == manifest
    next(directory.glob("part-*")).unlink()
    (report,) = cluster.run_json("batch", "repair", batch_id, "--output", tmp_path)["jobs"]
    check_export(cluster, job, report | {"job_id": manifest["job_id"]}, directory)

    repair_id = cluster.create_path().name
    send_request(cluster, "put", f"/v1/batches/{repair_id}", {"repair_of": batch_id, "only": ["sorted"]})
    later_id = cluster.run_batch([job], tmp_path)["batch_id"]
    assert (
        later_id
        in cluster.run_json("batch", "wait", repair_id, "--output", tmp_path, expected_status=1)["jobs"][0]["error"]
    )
    assert read_manifest(directory)["record_count"] == 101
