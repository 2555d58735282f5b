"""A locked output directory affects only the job that writes to it."""

import os
import signal
import uuid

import pytest
from support.data import build_table
from support.exports import check_manifest, make_sort_job, store_sort
from support.failpoint_gate import FailpointGate
from test_export_commit import start_staged_client

SCHEMA = {"n": "u64"}
ROW_COUNT = 1000
JOB = make_sort_job("numbers", key=["n"])


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2)
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": range(ROW_COUNT)}), SCHEMA)
    return cluster


def make_run_command(cluster, job_names, output_directory):
    manifest_path = cluster.write_json({"jobs": [JOB | {"name": name} for name in job_names]})
    return ["run", manifest_path, "--run-id", f"night-{uuid.uuid4().hex}", "--output", output_directory]


@pytest.mark.parametrize("is_timeout_expired", [False, True])
def test_other_jobs_are_exported_while_one_directory_is_locked(cluster, tmp_path, is_timeout_expired):
    job_id = store_sort(cluster, JOB)["job_id"]
    lock_holder = start_staged_client(cluster, ["export", job_id, "--output", tmp_path / "locked"])
    command = make_run_command(cluster, ["locked", "second", "third"], tmp_path)
    if is_timeout_expired:
        cluster.set_failpoint("export.expire_conflict", "enable")
    assert "another export" in cluster.run_command(*command, "--json", expected_status=1).stderr
    assert [check_manifest(tmp_path / name)["record_count"] for name in ("second", "third")] == [ROW_COUNT] * 2
    lock_holder.send_signal(signal.SIGCONT)
    cluster.finish_command(lock_holder)
    assert check_manifest(tmp_path / "locked")["job_id"] == job_id
    report = cluster.run_json(*command, expected_status=int(is_timeout_expired))
    assert report["jobs"][0]["state"] == ("failed" if is_timeout_expired else "succeeded")


def test_a_second_client_of_a_batch_fails_no_job(cluster, tmp_path):
    command = make_run_command(cluster, ["first", "second"], tmp_path)
    cluster.set_failpoint("export.expire_conflict", "enable")
    first_client = start_staged_client(cluster, command)
    assert "another export" in cluster.run_command(*command, expected_status=1).stderr
    first_client.send_signal(signal.SIGCONT)
    cluster.finish_command(first_client)


def test_a_lock_that_is_released_before_the_timeout_fails_no_job(cluster, tmp_path):
    job_id = store_sort(cluster, JOB)["job_id"]
    lock_holder = start_staged_client(cluster, ["export", job_id, "--output", tmp_path / "locked"])
    gate = FailpointGate(cluster, "export.expire_conflict")
    client = cluster.start_command(*make_run_command(cluster, ["locked", "second"], tmp_path))
    gate.wait_for_thread()
    lock_holder.send_signal(signal.SIGCONT)
    cluster.finish_command(lock_holder)
    os.write(gate.descriptor, b"enable")
    gate.release_thread()
    cluster.finish_command(client)
    assert check_manifest(tmp_path / "locked")["job_id"] != job_id


def test_a_locked_directory_does_not_hide_a_refusal(cluster, tmp_path):
    start_staged_client(cluster, ["export", store_sort(cluster, JOB)["job_id"], "--output", tmp_path / "locked"])
    manifest_path = cluster.write_json({"jobs": [JOB | {"name": "locked"}, JOB | {"name": "one_round", "rounds": 1}]})
    result = cluster.run_command("run", manifest_path, "--output", tmp_path, expected_status=None)
    assert "one_round" in result.stdout + result.stderr
