"""Requests of an export to a bucket that take effect after its lock is gone, or that fail transiently."""

import contextlib
import re
import socket
import threading
from unittest import mock

import pytest
import test_object_storage
from support.exports import MANIFEST_NAME, store_sort
from support.failpoint_gate import FailpointGate
from support.s3_proxy import make_error_response, run_proxy
from test_incremental_sort import JOBS, Nights
from test_object_storage import (
    JOB,
    SMALL_JOB,
    check_objects,
    count_listed_rows,
    make_command,
    read_manifest,
    wait_for_objects,
)

minio, url = test_object_storage.minio, test_object_storage.url
EMPTY_RESPONSE = 200, {}, b'<?xml version="1.0" encoding="UTF-8"?>\n'


@pytest.fixture(scope="module")
def cluster(minio, start_module_cluster):
    cluster = test_object_storage.start_export_cluster(start_module_cluster)
    cluster.set_failpoint("export.expire_bucket_lock", "enable")
    return cluster


class Export:
    def __init__(self, cluster, minio, url, job):
        self.cluster, self.minio, self.url, self.job = cluster, minio, url, job
        self.report = store_sort(cluster, job)
        self.command = ["export", self.report["job_id"], "--output", url]

    def run_export(self, handle_request=lambda request: request.forward_to_server()):
        with use_proxy(self.cluster, self.minio, handle_request):
            self.cluster.run_command(*self.command)

    def record_writes(self):
        """Run the export, and return its requests that change the bucket."""
        requests = []

        def handle_request(request):
            if request.method not in ("GET", "HEAD"):
                requests.append(request)
            return request.forward_to_server()

        self.run_export(handle_request)
        return requests

    def check_objects(self):
        check_objects(self.cluster, self.minio, self.job, self.report, self.url)

    def kill_at_request(self, is_target):
        """Return the first request that satisfies `is_target`. It has not reached the server."""
        requests, is_captured = [], threading.Event()

        def handle_request(request):
            if not is_target(request):
                return request.forward_to_server()
            requests.append(request)
            is_captured.set()
            return None

        with use_proxy(self.cluster, self.minio, handle_request):
            process = self.cluster.start_command(*self.command)
            assert is_captured.wait(self.cluster.timeout_seconds)
            process.kill()
            process.wait()
        return requests[0]

    def run_with_action(self, is_target, action):
        """Call `action` before the first request that satisfies `is_target`, and delay the others until it returns."""
        lock, results = threading.Lock(), []

        def handle_request(request):
            if is_target(request):
                with lock:
                    if not results:
                        results.append(action())
            return request.forward_to_server()

        self.run_export(handle_request)
        return results[0]


@pytest.fixture
def monday(cluster, minio, url):
    export = Export(cluster, minio, url, SMALL_JOB)
    export.run_export()
    return export


@pytest.fixture
def tuesday(cluster, minio, url):
    return Export(cluster, minio, url, JOB)


@contextlib.contextmanager
def use_proxy(cluster, minio, handle_request):
    with (
        run_proxy(minio.address, handle_request) as endpoint,
        mock.patch.dict(cluster.environment, AWS_ENDPOINT_URL=endpoint),
    ):
        yield


def is_deletion(request):
    return request.method == "POST" and "?delete" in request.path


def is_part_deletion(request):
    return is_deletion(request) and b"/part-0" in request.body


def is_part_upload(request):
    return request.method == "PUT" and "/part-0" in request.path and "partNumber" in request.path


def is_completion(request):
    return request.method == "POST" and "/part-0" in request.path and "uploadId=" in request.path


def is_abort(request):
    return request.method == "DELETE" and "/part-0" in request.path and "uploadId=" in request.path


def is_manifest_write(request):
    return request.method == "PUT" and request.path.endswith(MANIFEST_NAME)


def is_marker_write(request):
    return request.method == "PUT" and "part-incomplete" in request.path


def test_a_late_deletion_removes_no_part_of_a_later_export(minio, url, monday, tuesday):
    request = tuesday.kill_at_request(is_part_deletion)
    monday.run_export()
    assert request.forward_to_server()[0] == 200
    assert count_listed_rows(minio, url) == monday.report["result"]["record_count"]
    monday.check_objects()


@pytest.mark.parametrize("options", [[], ["--distributed"]])
def test_a_late_deletion_removes_no_part_of_a_repair(cluster, minio, url, options):
    report = cluster.run_json(*make_command(cluster, SMALL_JOB, url, *options))
    request = Export(cluster, minio, f"{url}/sorted", JOB).kill_at_request(is_part_deletion)
    for name in minio.list_names(url):
        minio.delete_object(f"{url}/{name}")
    cluster.run_command("batch", "repair", report["batch_id"], "--output", url, *options)
    request.forward_to_server()
    assert count_listed_rows(minio, f"{url}/sorted") == report["jobs"][0]["result"]["record_count"]
    check_objects(cluster, minio, SMALL_JOB, report["jobs"][0], f"{url}/sorted")


def test_a_late_completion_adds_no_part_to_a_later_export(minio, url, monday, tuesday):
    request = tuesday.kill_at_request(is_completion)
    assert monday.run_with_action(is_abort, request.forward_to_server)[0] == 200
    assert count_listed_rows(minio, url) == monday.report["result"]["record_count"]
    monday.check_objects()


@pytest.mark.parametrize("is_target", [is_marker_write, is_manifest_write])
def test_a_late_write_does_not_change_a_later_export(monday, tuesday, is_target):
    request = tuesday.kill_at_request(is_target)
    monday.run_export()
    assert request.forward_to_server()[0] in (404, 412)
    monday.check_objects()


def test_a_late_manifest_does_not_fail_a_running_export(monday, tuesday):
    request = tuesday.kill_at_request(is_manifest_write)
    assert monday.run_with_action(is_manifest_write, request.forward_to_server)[0] == 200
    monday.check_objects()


@pytest.mark.parametrize("is_target", [is_part_upload, is_completion, is_manifest_write])
def test_repeated_deletions_of_earlier_exports_do_not_affect_a_running_one(minio, url, monday, tuesday, is_target):
    """They name a lock, staging objects, markers and parts, also of the running export's job."""
    deletions = []

    def record_deletion(request):
        if is_deletion(request):
            deletions.append(request)
        return request.forward_to_server()

    def repeat_deletions():
        for request in deletions:
            request.forward_to_server()
        return count_listed_rows(minio, url)

    tuesday.run_export(record_deletion)
    monday.run_export(record_deletion)
    row_count = tuesday.run_with_action(is_target, repeat_deletions)
    assert row_count == (monday.report["result"]["record_count"] if is_target is is_part_upload else None)
    tuesday.check_objects()


def test_a_late_deletion_of_a_continued_staging_area_does_not_fail_the_export(monday, tuesday):
    tuesday.kill_at_request(is_marker_write)
    request = monday.kill_at_request(lambda request: is_deletion(request) and b"/assembly" in request.body)
    has_assembled = threading.Event()

    def is_assembly_read(request):
        if request.method == "PUT" and request.path.endswith("/assembly"):
            has_assembled.set()
        return has_assembled.is_set() and request.method == "GET" and request.path.endswith("/assembly")

    tuesday.run_with_action(is_assembly_read, request.forward_to_server)
    tuesday.check_objects()


def throttle_each_key(request):
    keys = re.findall(b"<Key>.*?</Key>", request.body)
    errors = b"".join(b"<Error>" + key + b"<Code>SlowDown</Code></Error>" for key in keys)
    return 200, {}, b"<DeleteResult>" + errors + b"</DeleteResult>"


def make_fault_handler(is_target, make_response, failure_count, failed_requests):
    """The handler fails the first `failure_count` targets that have the path of the first."""

    def handle_request(request):
        if is_target(request) and len(failed_requests) < failure_count and failed_requests[:1] in ([], [request.path]):
            failed_requests.append(request.path)
            return make_response(request)
        return request.forward_to_server()

    return handle_request


@pytest.mark.parametrize(
    ("is_target", "make_response", "failure_count"),
    [
        pytest.param(is_completion, lambda _: EMPTY_RESPONSE, 2, id="empty_completion"),
        pytest.param(is_part_deletion, lambda _: EMPTY_RESPONSE, 2, id="empty_deletion"),
        pytest.param(
            is_manifest_write, lambda _: make_error_response(409, "ConditionalRequestConflict"), 2, id="conflict"
        ),
        pytest.param(is_part_deletion, throttle_each_key, 4, id="throttled_keys"),
        pytest.param(lambda _: True, lambda _: None, 9, id="first_request"),
    ],
)
def test_a_transient_failure_is_retried(monday, tuesday, is_target, make_response, failure_count):
    failed_requests = []
    tuesday.run_export(make_fault_handler(is_target, make_response, failure_count, failed_requests))
    assert len(failed_requests) >= failure_count
    tuesday.check_objects()


def test_an_empty_listing_response_hides_no_object(cluster, minio, url):
    minio.write_object(f"{url}/keys.csv", b"key\n1\n2\n")
    failed_requests = []
    handle_request = make_fault_handler(
        lambda request: "list-type" in request.path, lambda _: EMPTY_RESPONSE, 2, failed_requests
    )
    with use_proxy(cluster, minio, handle_request):
        assert cluster.run_json("ingest", "listed", url)["record_count"] == 2
    assert len(failed_requests) == 2


def test_a_copy_with_an_empty_result_is_retried(cluster, minio, url, tmp_path):
    nights = Nights(cluster, tmp_path, "client", {"plain": JOBS["plain"]}, "parquet")
    nights.options[1] = url
    nights.ingest_days([0])
    cluster.run_command(*nights.make_command())
    nights.ingest_days([1])
    failed_requests = []

    def is_part_copy(request):
        return is_part_upload(request) and "x-amz-copy-source" in request.headers

    def cut_result(request):
        request.forward_to_server()
        return EMPTY_RESPONSE

    with use_proxy(cluster, minio, make_fault_handler(is_part_copy, cut_result, 1, failed_requests)):
        report = cluster.run_json(*nights.make_command())
    assert failed_requests
    wait_for_objects(minio, f"{url}/plain")
    minio.download_directory(url, tmp_path / "client/output")
    nights.check_exports(report)


def test_a_partition_value_that_xml_cannot_hold_is_exported_and_replaced(cluster, minio, url, tmp_path):
    (tmp_path / "hosts.csv").write_text("host,n\na b,1\nx\uffff,2\n")
    cluster.run_command("ingest", "hosts", tmp_path / "hosts.csv")
    command = ["sort", "hosts", "--key", "n", "--partition-by", "host", "--output", url]
    cluster.run_command(*command)
    assert cluster.run_json("ingest", "hosts_copy", url)["record_count"] == 2
    cluster.run_command(*command, "--where", "n = 1")
    manifest = read_manifest(minio, f"{url}/sort")
    assert minio.list_names(f"{url}/sort") == [MANIFEST_NAME, manifest["parts"][0]["file"]]


def test_a_failed_read_of_the_manifest_does_not_change_the_format(minio, url, cluster):
    batch_id = cluster.run_json(*make_command(cluster, JOB, url, "--format", "csv"))["batch_id"]
    errors = [make_error_response(403, "AccessDenied")]

    def handle_request(request):
        return errors.pop() if errors and request.path.endswith(MANIFEST_NAME) else request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        cluster.run_command("batch", "repair", batch_id, "--output", url, expected_status=2)
    assert read_manifest(minio, f"{url}/sorted")["format"] == "csv"


def test_a_repair_ends_early_if_every_request_fails(minio, url, cluster):
    """Status 403 is not retried. In an outage, each of these requests takes two minutes."""
    jobs = [SMALL_JOB | {"name": f"sorted{index}"} for index in range(5)]
    batch_id = cluster.run_json("run", cluster.write_json({"jobs": jobs}), "--output", url)["batch_id"]
    requests = []

    def handle_request(request):
        requests.append(request)
        return make_error_response(403, "AccessDenied")

    with use_proxy(cluster, minio, handle_request):
        cluster.run_command("batch", "repair", batch_id, "--output", url, expected_status=2)
    assert len(requests) < len(jobs)


def test_an_outage_during_the_final_check_ends_the_command_at_its_first_job(minio, url, cluster):
    """Status 400 is not retried. In an outage, each of these requests takes two minutes."""
    jobs = [SMALL_JOB | {"name": f"sorted{index}"} for index in range(5)]
    batch_id = cluster.run_json("run", cluster.write_json({"jobs": jobs}), "--output", url)["batch_id"]
    requests, has_outage = [], threading.Event()

    def handle_request(request):
        if not has_outage.is_set():
            return request.forward_to_server()
        requests.append(request)
        return make_error_response(400, "Outage")

    gate = FailpointGate(cluster, "export.before_loss_check")
    with use_proxy(cluster, minio, handle_request):
        process = cluster.start_command("batch", "repair", batch_id, "--output", url)
        gate.wait_for_thread()
        has_outage.set()
        gate.release_thread()
        assert "Outage" in cluster.finish_command(process, expected_status=1).stderr
    assert len(requests) < len(jobs)


@pytest.mark.parametrize(("is_single_job", "name"), [(False, "/part-0"), (True, "/part-0"), (False, "/_export.lock")])
def test_the_advice_after_an_outage_completes_the_batch(minio, url, cluster, is_single_job, name):
    has_outage = threading.Event()

    def handle_request(request):
        if request.method == "POST" and name in request.path and "uploads" in request.path:
            has_outage.set()
        return make_error_response(400, "Outage") if has_outage.is_set() else request.forward_to_server()

    command = ["run", cluster.write_json({"jobs": [SMALL_JOB]})]
    if is_single_job:
        command = ["sort", SMALL_JOB["dataset"], "--key", ",".join(SMALL_JOB["key"])]
    with use_proxy(cluster, minio, handle_request):
        stderr = cluster.run_command(*command, "--output", url, expected_status=1).stderr
    advice = re.search(r"`tercet (batch wait \S+ --output) DIR`", stderr)
    assert advice, stderr
    (job,) = cluster.run_json(*advice[1].split(), url)["jobs"]
    if is_single_job:
        assert count_listed_rows(minio, url) == job["result"]["record_count"] > 0
    else:
        check_objects(cluster, minio, SMALL_JOB, job, f"{url}/sorted")


def test_the_retries_of_a_silent_endpoint_end_by_their_timeout(cluster):
    """Each attempt takes 15 s, and the variable shortens the timeout from two minutes to 3 s."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        variables = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.getsockname()[1]}",
            "TERCET_SHORTEN_S3_RETRIES": "1",
        }
        with mock.patch.dict(cluster.environment, variables):
            result = cluster.run_command("ingest", "flows", "s3://lake/incoming", expected_status=1)
    assert "cannot list s3://lake/incoming" in result.stderr
