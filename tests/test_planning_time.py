"""Planning takes time in proportion to the number of jobs, and delays no other batch."""

import json
import resource
import subprocess

import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from support.failpoint_gate import FailpointGate
from support.http_api import send_request

JOB_FIELDS = {
    "sort": {"kind": "sort", "key": ["bytes"]},
    "net_sort": {"kind": "sort", "key": ["bytes"], "columns": ["bytes"], "net": True, "net_by": "columns"},
    "f2": {"kind": "f2", "key": ["src_addr"]},
    "percentiles": {"kind": "percentiles", "column": "bytes", "percentiles": [50]},
    "totals": {"kind": "totals", "group_by": ["src_addr"]},
}


def measure_planning_seconds(fields, job_count):
    """Return the CPU time of `plan` for jobs with different filters."""
    jobs = [
        fields | {"name": f"job-{index}", "dataset": "flows", "where": f"packets = {index}"}
        for index in range(job_count)
    ]
    options = ["--workers", "3", "--threads", "1", "--memory", "32MiB", "--records", "1e6", "--json"]
    start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    output = subprocess.check_output(
        [TERCET_PROGRAM, "plan", "-", *options], input=json.dumps({"jobs": jobs}), text=True, timeout=300
    )
    assert {job["state"] for job in json.loads(output)["jobs"]} == {"planned"}
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_seconds


@pytest.mark.parametrize("fields", JOB_FIELDS.values(), ids=JOB_FIELDS)
def test_planning_time_is_linear(fields):
    # Quadratic time would give a factor of 2,500.
    assert measure_planning_seconds(fields, 10_000) < 250 * max(measure_planning_seconds(fields, 200), 0.1)


@pytest.mark.parametrize("request_kind", ["sort", "delete"])
def test_other_batches_are_served_during_planning(start_cluster, request_kind):
    cluster = start_cluster()
    cluster.ingest_table("records", pa.table({"key": pa.array([3, 1, 2], pa.uint64())}), {"key": "u64"})
    job = {"name": "job", "kind": "sort", "dataset": "records", "key": ["key"]}
    gate = FailpointGate(cluster, "batch.before_start_supervisor")
    manifest_path = cluster.write_json({"jobs": [job | {"where": "key > 1"}]})
    process = cluster.start_command("run", manifest_path, "--json", "--run-id", "blocked")
    gate.wait_for_thread()
    if request_kind == "sort":
        assert cluster.run_batch([job])["jobs"][0]["result"]["record_count"] == 3
    else:
        # A deletion takes its batch ID's lock, as a submission does.
        for index in range(1000):
            send_request(cluster, "DELETE", f"/v1/batches/other-{index}")
    gate.release_thread()
    assert cluster.finish_batch(process)["jobs"][0]["result"]["record_count"] == 2
