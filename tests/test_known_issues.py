"""Open bugs. Each test fails on its last assertion, and the cluster's timeouts bound every wait."""

import contextlib

import pytest
from support.cluster import wait_until
from support.data import generate_flows
from support.exports import make_sort_job, read_manifest
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_retry_charges import CONTRACTION, start_loaded_cluster

from bench.oracle import FLOW_SCHEMA


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(options=["--export-root", tmp_path / "machines"])
    cluster.ingest_table("flows", generate_flows(2_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def make_run_command(cluster, batch_id, output_directory):
    return ["run", cluster.write_json({"jobs": [make_sort_job()]}), "--run-id", batch_id, "--output", output_directory]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader commits an export before its publication")
def test_the_export_of_a_succeeded_job_is_published_after_its_client_dies(cluster, tmp_path):
    cluster.run_command(*make_run_command(cluster, "old", tmp_path / "output"))
    failpoint_path = cluster.set_failpoint("export.after_commit", "once crash")
    process = cluster.start_command(*make_run_command(cluster, "new", tmp_path / "output"))
    cluster.wait_for_failpoint(failpoint_path)
    cluster.finish_command(process, expected_status=None)
    cluster.set_failpoint("job.expire_client", "enable")
    (report,) = cluster.run_json("batch", "wait", "new", expected_status=None)["jobs"]
    expected_batch_id = "new" if report["state"] == "succeeded" else "old"
    assert read_manifest(tmp_path / "output/sorted")["batch_id"] == expected_batch_id


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only --distributed acquires the exporters' leases")
def test_a_client_export_is_refused_in_a_directory_that_another_host_has_leased(cluster, tmp_path):
    with run_exporters_in(cluster, tmp_path / "machines"), contextlib.chdir(tmp_path):
        failpoint_path = cluster.set_failpoint("export.before_commit", "once sleep 600000")
        process = cluster.start_command(*make_run_command(cluster, "remote", MACHINE_LOCAL_PATH), "--distributed")
        cluster.wait_for_failpoint(failpoint_path)
        command = make_run_command(cluster, "local", tmp_path / "machines/worker-0/output")
        result = cluster.run_command(*command, expected_status=None)
        process.kill()
    assert (result.returncode, "another export" in result.stderr) == (1, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader charges only the input that a task reported")
def test_unreported_input_is_charged_after_its_worker_dies(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "links")
    gates = {
        worker["id"]: FailpointGate(cluster, f"task.round.before_start@{worker['pid']}")
        for worker in cluster.list_processes("worker")
    }
    process = cluster.start_batch([CONTRACTION | {"plan": "single"}])

    def find_blocked_worker():
        for worker_id, gate in gates.items():
            gate.descriptor = gate.try_open_writer()
            if gate.descriptor:
                return worker_id
        return None

    worker_id = wait_until(find_blocked_worker, "the round's only task starts")
    cluster.clear_failpoints()
    cluster.set_failpoint("task.before_send_report", "sleep 600000", worker_id)
    failpoint_path = cluster.set_failpoint("task.round.before_report", "once sleep 600000", worker_id)
    gates[worker_id].release_thread()
    cluster.wait_for_failpoint(failpoint_path)  # The task has read its whole input.
    cluster.kill_process(worker_id)
    (report,) = cluster.finish_batch(process)["jobs"]
    assert report["retry_bytes"] > 0
