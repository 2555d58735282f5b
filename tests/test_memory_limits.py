"""Memory and descriptors outside the tasks' budgets: connections, queued scans, reports and filters."""

import contextlib
import hashlib
import re
import resource
import socket

import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build, wait_until
from support.data import generate_flows, generate_table
from support.http_api import get_http_address, send_request

from bench.oracle import FLOW_SCHEMA

REFUSED_STATUS = 3
EXHAUSTION_PATTERN = "out of memory|bad_alloc|Too many open files"
COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "urls"}
TOP_JOB = COUNT_JOB | {"name": "top", "group_by": ["url"], "order_by": "count", "limit": 10_000}
URLS = [f"h{index:05}" for index in range(12_000)]
INCOMPLETE_REQUESTS = {
    "long_field": b"GET /metrics HTTP/1.1\r\nX-Padding: " + b"a" * 15_000,
    "short_fields": b"GET /metrics HTTP/1.1\r\n" + b"a:\r\n" * 4000,
    # A TLS record with the start of a ClientHello of 128 KiB.
    "client_hello": b"\x16\x03\x01\x00\x04\x01\x02\x00\x00",
}


def ingest_urls(cluster):
    for start in range(0, len(URLS), 3000):
        cluster.ingest_table("urls", pa.table({"url": URLS[start : start + 3000]}), {"url": "string(1024)"})


def search_logs(cluster, pattern):
    paths = list((cluster.cluster_directory / "logs").glob("*.log"))
    assert paths
    return [line for path in paths for line in path.read_text().splitlines() if re.search(pattern, line)]


def run_manifest(cluster, jobs, expected_status=0, **fields):
    path = cluster.write_json({"jobs": jobs, **fields})
    return cluster.run_json("run", path, expected_status=expected_status)["jobs"]


def finish_without_exhaustion(cluster, process):
    """Return the report of the batch that `process` runs. Fail as soon as memory or descriptors are exhausted."""
    wait_until(
        lambda: process.poll() is not None or search_logs(cluster, f"{EXHAUSTION_PATTERN}|batch_ended"),
        "the batch to end",
        cluster.timeout_seconds,
    )
    assert not search_logs(cluster, EXHAUSTION_PATTERN)
    return cluster.finish_batch(process)


def start_cluster_with_few_descriptors(start_cluster):
    cluster = start_cluster(worker_count=2, memory="32MiB")
    for remainder in range(4):
        values = pa.array(range(remainder, 2_100_000, 7), pa.uint64())
        cluster.ingest_table("values", pa.table({"value": values}), {"value": "u64"})
    for worker_id in cluster.list_process_ids("worker"):
        resource.prlimit(cluster.get_pid(worker_id), resource.RLIMIT_NOFILE, (256, 256))
    return cluster


def list_grouped_jobs(job_count):
    job = {"kind": "totals", "dataset": "values", "group_by": ["value"]}
    return [job | {"name": f"job-{index}", "where": f"value = {index}"} for index in range(job_count)]


def get_named_cap(job):
    assert job["state"] == "refused"
    return re.search(r"a memory cap of (\d+) MiB would do", job["error"])[1] + "MiB"


def has_peer_answered(connection):
    try:
        connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except BlockingIOError:
        return False
    except ConnectionError:
        pass
    return True


@pytest.mark.parametrize("role", ["worker", "coordinator"])
@pytest.mark.parametrize("request_name", INCOMPLETE_REQUESTS)
def test_connections_without_a_token_stay_within_the_cap(start_cluster, role, request_name):
    tls_options = ["--tls"] if request_name == "client_hello" else []
    cluster = start_cluster(memory="32MiB", options=["--coordinator-memory", "64MiB", *tls_options])
    pid = cluster.get_pid(f"{role}-0")

    def read_data_bytes():
        with open(f"/proc/{pid}/status") as status:
            return 1024 * int(re.search(r"VmData:\s*(\d+)", status.read())[1])

    host, _, port = get_http_address(cluster, f"{role}-0").rpartition(":")
    sizes = [read_data_bytes()]
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(800):
            connections.append(stack.enter_context(socket.create_connection((host, int(port)))))
            with contextlib.suppress(ConnectionError):
                connections[-1].sendall(INCOMPLETE_REQUESTS[request_name])

        def is_first_connection_refused():
            sizes.append(read_data_bytes())
            return has_peer_answered(connections[0])

        wait_until(is_first_connection_refused, "the first connection to be refused")
    assert cluster.get_pid(f"{role}-0") == pid
    assert is_sanitized_build() or max(sizes) - sizes[0] < 10 * 2**20


def test_thousands_of_statistics_jobs_fit_the_smallest_workers(start_cluster):
    cluster = start_cluster(memory="32MiB")
    cluster.ingest_table("flows", generate_flows(300_000), FLOW_SCHEMA)
    job = {"kind": "f2", "dataset": "flows", "key": ["src_addr"], "weight": "packets"}
    jobs = [
        job | {"name": f"f2-{port}", "where": f"src_port between {port} and {port + 600}"}
        for port in range(33_000, 48_000, 30 if is_sanitized_build() else 3)
    ]
    report = finish_without_exhaustion(cluster, cluster.start_batch(jobs))
    cluster.oracle.check_batch(jobs[::250], report | {"jobs": report["jobs"][::250]}, None)


def test_thousands_of_percentile_jobs_fit_the_smallest_workers(start_cluster):
    cluster = start_cluster(worker_count=2, memory="32MiB")
    values = pa.array(range(0, 100_000, 100), pa.uint64())
    cluster.ingest_table("values", pa.table({"value": values}), {"value": "u64"})
    job = {"kind": "percentiles", "dataset": "values", "column": "value", "percentiles": [0]}
    jobs = [
        job | {"name": f"job-{index}", "where": f"value > {index}"}
        for index in range(1000 if is_sanitized_build() else 10_000)
    ]
    # Makes the scans overlap.
    cluster.set_failpoint("task.scan.after_claim", "sleep 500")
    report = finish_without_exhaustion(cluster, cluster.start_batch(jobs))
    assert [job["result"]["values"] for job in report["jobs"]] == [
        [index // 100 * 100 + 100] for index in range(len(jobs))
    ]


def test_queued_scans_fit_the_smallest_workers(start_cluster):
    cluster = start_cluster(worker_count=2, memory="32MiB")
    cluster.ingest_table("values", pa.table({"value": pa.array(range(200_000), pa.uint64())}), {"value": "u64"})
    # Each assigned scan holds a copy of the batch's filter, which is padded to 120 KB.
    where = "value <" + "100".rjust(120_000)
    job = {"kind": "totals", "dataset": "values"}
    jobs = [job | {"name": f"job-{index}", "where": f"value <= {index}"} for index in range(400)]
    cluster.set_failpoint("task.scan.before_start", "sleep 30")
    report = finish_without_exhaustion(
        cluster, cluster.start_command("run", cluster.write_json({"where": where, "jobs": jobs}), "--json")
    )
    assert [job["result"]["rows"] for job in report["jobs"]] == [
        [{"count": min(index + 1, 100)}] for index in range(len(jobs))
    ]


def test_scan_outputs_stay_within_the_descriptor_limit(start_cluster):
    cluster = start_cluster_with_few_descriptors(start_cluster)
    jobs = list_grouped_jobs(250)
    report = finish_without_exhaustion(cluster, cluster.start_batch(jobs, cluster.create_path()))
    assert [job["result"]["record_count"] for job in report["jobs"]] == [int(index % 7 < 4) for index in range(250)]


@pytest.mark.parametrize("failpoint", ["task.before_create", "task.before_save"])
def test_a_failed_allocation_outside_a_task_loses_no_work(start_cluster, failpoint):
    cluster = start_cluster()
    ingest_urls(cluster)
    pids = [process["pid"] for process in cluster.list_processes("worker")]
    # The round fails until the scan's output has been saved.
    cluster.set_failpoint("task.round.before_start", "error")
    path = cluster.set_failpoint(failpoint, "once bad_alloc")
    process = cluster.start_batch([COUNT_JOB])
    cluster.wait_for_failpoint(path)
    cluster.clear_failpoints()
    assert cluster.finish_batch(process)["jobs"][0]["result"]["rows"] == [{"count": len(URLS)}]
    assert [process["pid"] for process in cluster.list_processes("worker")] == pids


def test_a_large_report_is_refused_with_a_cap_that_suffices(start_cluster):
    cluster = start_cluster(worker_count=2)
    ingest_urls(cluster)
    cluster = start_cluster(worker_count=2, memory=get_named_cap(run_manifest(cluster, [TOP_JOB], REFUSED_STATUS)[0]))
    ingest_urls(cluster)
    for job in run_manifest(cluster, [TOP_JOB | {"name": f"top-{index}"} for index in range(6)]):
        assert job["result"]["rows"] == [{"url": url, "count": 1} for url in URLS[:10_000]]
    assert not search_logs(cluster, "out of memory")


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build enforces no cap")
def test_a_report_above_the_request_limit_is_refused_with_a_cap_that_suffices(start_cluster):
    cluster = start_cluster(worker_count=2, memory="256MiB", options=["--coordinator-memory", "64MiB"])
    ingest_urls(cluster)
    result = cluster.run_command("run", cluster.write_json({"jobs": [TOP_JOB]}), expected_status=1)
    cap = re.search(r"--coordinator-memory (\d+MiB)", result.stderr)[1]
    assert not search_logs(cluster, "attempt_failed")
    assert run_manifest(cluster, [COUNT_JOB])[0]["result"]["rows"] == [{"count": len(URLS)}]
    cluster = start_cluster(worker_count=2, memory="256MiB", options=["--coordinator-memory", cap])
    ingest_urls(cluster)
    assert run_manifest(cluster, [TOP_JOB])[0]["result"]["rows"] == [{"url": url, "count": 1} for url in URLS[:10_000]]


def test_a_refused_report_fails_only_its_job(start_cluster):
    cluster = start_cluster(worker_count=2, memory="256MiB")
    ingest_urls(cluster)
    # This action throws the error code with which the leader refuses a request above its limit.
    cluster.set_failpoint("task.send_large_report", "disk_full")
    (job,) = run_manifest(cluster, [TOP_JOB], expected_status=1)
    assert "too large for the coordinators' memory cap" in job["error"]
    assert run_manifest(cluster, [COUNT_JOB])[0]["result"]["rows"] == [{"count": len(URLS)}]


@pytest.mark.parametrize("scope", ["job", "batch"])
def test_a_large_filter_is_refused_with_a_cap_that_suffices(start_cluster, scope):
    where = {"where": f"url in ({','.join(map(repr, URLS[:11_000]))})"}
    jobs, fields = ([COUNT_JOB | where], {}) if scope == "job" else ([COUNT_JOB], where)
    cluster = start_cluster(worker_count=2)
    ingest_urls(cluster)
    cap = get_named_cap(run_manifest(cluster, jobs, REFUSED_STATUS, **fields)[0])
    cluster = start_cluster(worker_count=2, memory=cap)
    ingest_urls(cluster)
    assert run_manifest(cluster, jobs, **fields)[0]["result"]["rows"] == [{"count": 11_000}]
    assert not search_logs(cluster, "out of memory")


def test_a_filter_above_the_parameter_limit_refuses_only_its_job(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ingest_table("flows", generate_flows(10_000), FLOW_SCHEMA)
    path = tmp_path / "customers.csv"
    addresses = (socket.inet_ntoa((0x0B000000 + 4099 * index).to_bytes(4)) for index in range(250_000))
    path.write_text("prefix,label\n" + "".join(f"{address}/32,acme\n" for address in addresses))
    job = {"name": "plain", "kind": "distinct", "dataset": "flows", "key": ["src_addr"]}
    jobs = [job, job | {"name": "filtered", "where": "customer(dst_addr) = ''"}]
    plain, filtered = run_manifest(cluster, jobs, None, tables={"customer": {"file": str(path)}})
    assert plain["state"] == "succeeded"
    assert get_named_cap(filtered)


def test_the_widest_net_sort_fits_the_smallest_workers_with_tls(start_cluster):
    cluster = start_cluster(memory="32MiB", options=["--tls"])
    schema = {f"text{index}": "string(1024)" for index in range(4)}
    cluster.ingest_table("wide", generate_table(schema, 10_000, distinct_count=5000), schema)
    cluster.run_checked_batch([{"name": "net", "kind": "sort", "dataset": "wide", "key": ["text0"], "net": True}])
    cluster.check_peak_memory(32 * 2**20)


def count_behind_waiting_batches(cluster, batch_count, job_count):
    """Submit batches without an exporter, and return the rows of a count that follows their scans."""
    for index in range(batch_count):
        body = {"manifest": {"jobs": list_grouped_jobs(job_count)}, "is_streaming": True}
        status, text = send_request(cluster, "put", f"/v1/batches/batch-{index}", body)
        if status >= 300:
            pytest.fail(text)
    # A lower priority makes this job's scan the last to start.
    job = {"name": "count", "kind": "totals", "dataset": "values", "priority": -1}
    report = finish_without_exhaustion(cluster, cluster.start_batch([job]))
    return report["jobs"][0]["result"]["rows"]


def test_batches_without_an_exporter_stay_within_the_descriptor_limit(start_cluster):
    cluster = start_cluster_with_few_descriptors(start_cluster)
    assert count_behind_waiting_batches(cluster, 30, 15) == [{"count": 1_200_000}]


def test_hundreds_of_waiting_outputs_and_parts_fit_the_smallest_workers(start_cluster):
    cluster = start_cluster(worker_count=2, memory="32MiB")
    cluster.ingest_table("values", pa.table({"value": pa.array(range(1000), pa.uint64())}), {"value": "u64"})
    resource.prlimit(cluster.get_pid("worker-0"), resource.RLIMIT_NOFILE, (256, 256))
    assert count_behind_waiting_batches(cluster, 70, 15) == [{"count": 1000}]


def test_the_largest_limit_of_long_strings_fits_the_smallest_workers(start_cluster):
    cluster = start_cluster(memory="32MiB")
    schema = {"url": "string(128)", "bytes": "u64"}
    urls = [hashlib.sha512(str(index).encode()).hexdigest() for index in range(30_000)]
    cluster.ingest_table("urls", pa.table({"url": urls, "bytes": pa.array(range(30_000), pa.uint64())}), schema)
    job = {"name": "top", "dataset": "urls", "kind": "totals", "group_by": ["url"], "sum": ["bytes"]}
    (report,) = cluster.run_batch([job | {"order_by": "sum_bytes", "limit": 10_000}], expected_status=None)["jobs"]
    assert report["state"] == "succeeded", report["error"]
