"""Planning takes time in proportion to the number of jobs, and delays no other batch."""

import contextlib
import http.client
import json
import resource
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from support.failpoint_gate import FailpointGate
from support.http_api import get_http_address, get_token, send_request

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


def delete_absent_batches(cluster):
    """A deletion takes its batch ID's lock, as a submission does."""
    address, headers = get_http_address(cluster, "coordinator-0"), {"Authorization": f"Bearer {get_token(cluster)}"}
    with contextlib.closing(http.client.HTTPConnection(address, timeout=cluster.timeout_seconds)) as connection:
        for index in range(1000):
            connection.request("DELETE", f"/v1/batches/other-{index}", headers=headers)
            connection.getresponse().read()


@pytest.mark.parametrize("request_kind", ["sort", "delete"])
def test_other_batches_are_served_during_planning(start_cluster, request_kind):
    cluster = start_cluster()
    cluster.ingest_table("records", pa.table({"key": pa.array([3, 1, 2], pa.uint64())}), {"key": "u64"})
    job = {"name": "job", "kind": "sort", "dataset": "records", "key": ["key"]}
    gate = FailpointGate(cluster, "batch.before_start_supervisor")
    body = {"manifest": {"jobs": [job | {"where": "key > 1"}]}}
    with ThreadPoolExecutor(1) as executor:
        # Unlike the command-line client, this request has no timeout.
        submission = executor.submit(send_request, cluster, "PUT", "/v1/batches/blocked", body)
        gate.wait_for_thread()
        try:
            if request_kind == "sort":
                assert cluster.run_batch([job])["jobs"][0]["result"]["record_count"] == 3
            else:
                delete_absent_batches(cluster)
            assert not submission.done()
        finally:
            gate.release_thread()
        assert submission.result()[0] == 200
    assert cluster.run_json("batch", "wait", "blocked")["jobs"][0]["result"]["record_count"] == 2
