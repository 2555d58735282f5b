"""Open bugs of exports to a bucket."""

import contextlib
import re
import threading
import uuid
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_object_storage
from support.cluster import wait_until
from support.commands import ingest_values, try_command, write_text
from support.open_bugs import mark_open_bug, raise_as_bug
from support.s3_proxy import make_error_response, run_proxy
from test_object_storage import read_manifest

from bench.minio import BUCKET

minio = test_object_storage.minio
EMPTY_RESULT = b'<?xml version="1.0" encoding="UTF-8"?>\n'


@pytest.fixture(scope="module")
def cluster(minio, start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def dataset():
    return f"events_{uuid.uuid4().hex[:8]}"


@pytest.fixture
def url(dataset):
    return f"s3://{BUCKET}/{dataset}"


@contextlib.contextmanager
def use_proxy(cluster, minio, handle_request):
    """Commands that start within the context send their requests through `handle_request`."""
    with (
        run_proxy(minio.address, handle_request) as endpoint,
        mock.patch.dict(cluster.environment, AWS_ENDPOINT_URL=endpoint),
    ):
        yield


def export_first_night(cluster, dataset, url, is_incremental=False):
    """Export one day, store a second one, and return the arguments of the next night."""
    job = {"name": "daily", "kind": "sort", "dataset": dataset, "key": ["value"], "partition_by": ["time/1d"]}
    arguments = ["run", cluster.write_json({"incremental": is_incremental, "jobs": [job]}), "--output", url]
    ingest_values(cluster, dataset, range(1000))
    cluster.run_command(*arguments)
    ingest_values(cluster, dataset, range(1000, 2000), day=1)
    return arguments


def list_unlisted_names(minio, url):
    """Return the objects below `url` that are not its manifest or in it."""
    listed_names = {"_manifest.json", *(part["file"] for part in read_manifest(minio, url)["parts"])}
    return sorted(set(minio.list_names(url)) - listed_names)


def read_column(minio, url, names, column):
    tables = (pq.read_table(pa.BufferReader(minio.read_object(f"{url}/{name}"))) for name in names)
    return [value for table in tables for value in table[column].to_pylist()]


def check_second_night(minio, url, result):
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
    names = [part["file"] for part in read_manifest(minio, f"{url}/daily")["parts"]]
    assert read_column(minio, f"{url}/daily", names, "value") == list(range(2000))
    assert list_unlisted_names(minio, f"{url}/daily") == []


@mark_open_bug("a response with status 200 and no result counts as a success")
@pytest.mark.parametrize("operation", ["UploadPartCopy", "CompleteMultipartUpload"])
def test_a_request_with_an_empty_result_is_retried(cluster, minio, dataset, url, operation):
    is_copy = operation == "UploadPartCopy"
    arguments, failed_paths = export_first_night(cluster, dataset, url, is_incremental=is_copy), []

    def handle_request(request):
        is_target = (
            "x-amz-copy-source" in request.headers
            if is_copy
            else request.method == "POST" and "uploadId=" in request.path
        )
        path = request.path.partition("?")[0]
        if not is_target or failed_paths not in ([[]] if is_copy else [[], [path]]):
            return request.forward_to_server()
        failed_paths.append(path)
        if is_copy:
            request.forward_to_server()
        return 200, {}, EMPTY_RESULT

    with use_proxy(cluster, minio, handle_request):
        result = try_command(cluster, *arguments)
    assert failed_paths
    check_second_night(minio, url, result)


@mark_open_bug("status 409 is handled like 412")
@pytest.mark.parametrize("command", ["run", "export"])
def test_a_conflict_of_the_manifests_write_is_retried(cluster, minio, dataset, url, command):
    arguments, has_failed = export_first_night(cluster, dataset, url), threading.Event()
    if command == "export":
        job_id = cluster.run_json(*arguments[:2])["jobs"][0]["job_id"]
        arguments = ["export", job_id, "--output", f"{url}/daily"]

    def handle_request(request):
        if has_failed.is_set() or request.method != "PUT" or not request.path.endswith("/daily/_manifest.json"):
            return request.forward_to_server()
        has_failed.set()
        return make_error_response(409, "ConditionalRequestConflict")

    with use_proxy(cluster, minio, handle_request):
        result = try_command(cluster, *arguments)
    assert has_failed.is_set()
    check_second_night(minio, url, result)


@mark_open_bug("the errors of single keys in DeleteObjects are retried only briefly")
def test_throttled_deletions_are_retried(cluster, minio, dataset, url):
    arguments, deletions = export_first_night(cluster, dataset, url), []

    def handle_request(request):
        if request.method == "POST" and "?delete" in request.path and b"/part-0" in request.body:
            deletions.append(request)
            if len(deletions) <= 9:
                keys = re.findall(b"<Key>.*?</Key>", request.body)
                errors = b"".join(b"<Error>" + key + b"<Code>SlowDown</Code></Error>" for key in keys)
                return 200, {}, b"<DeleteResult>" + errors + b"</DeleteResult>"
        return request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        result = try_command(cluster, *arguments)
    assert deletions
    check_second_night(minio, url, result)


@mark_open_bug("requests are retried seven times until the endpoint has answered once")
def test_the_first_request_is_retried_like_later_ones(cluster, minio, dataset, url):
    arguments, requests = export_first_night(cluster, dataset, url), []

    def handle_request(request):
        requests.append(request)
        is_down = len(requests) <= 9
        return None if is_down else request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        result = try_command(cluster, *arguments)
    check_second_night(minio, url, result)


@mark_open_bug("listings are requested without `encoding-type=url`")
def test_a_partition_value_may_have_a_noncharacter(cluster, minio, dataset, url):
    cluster.run_command("ingest", dataset, write_text(cluster, "host,n\na,1\nb,2\nx\uffff,3\n"))
    arguments = ["sort", dataset, "--key", "n", "--partition-by", "host", "--output", url]
    result = try_command(cluster, *arguments)
    cluster.run_command("dataset", "delete", dataset, "--where", "n = 3")
    cluster.run_command(*arguments)
    unlisted_names = list_unlisted_names(minio, f"{url}/sort")
    with raise_as_bug():
        assert (result.returncode, unlisted_names) == (0, []), result.stderr


@mark_open_bug("markers precede only the first page of a listing")
def test_a_reader_of_several_pages_gets_one_export(cluster, minio, dataset, url):
    def export_night(night):
        rows = "".join(f"{site},{night}\n" for site in range(6))
        cluster.run_command("ingest", f"{dataset}_{night}", write_text(cluster, f"site,night\n{rows}"))
        report = cluster.run_json("sort", f"{dataset}_{night}", "--key", "night", "--partition-by", "site")
        return try_command(cluster, "export", report["jobs"][0]["job_id"], "--output", url)

    def read_nights(names):
        return read_column(minio, url, [name for name in names if name.endswith(".parquet")], "night")

    assert export_night("monday").returncode == 0
    first_page = minio.list_names(url)[:4]  # A server may end a page at any key. The next starts after that key.
    nights = read_nights(first_page)
    export_night("tuesday")
    with contextlib.suppress(OSError, pa.ArrowInvalid):  # The reader may fail.
        nights += read_nights(name for name in minio.list_names(url) if name > first_page[-1])
        with raise_as_bug():
            assert nights in (["monday"] * 6, ["tuesday"] * 6)


@mark_open_bug("the deletion of `_export.lock` is unconditional, and is retried")
def test_a_retried_unlock_leaves_the_next_exports_lock(cluster, minio, dataset, url):
    ingest_values(cluster, dataset, range(1000))
    job_ids = [cluster.run_json("sort", dataset, "--key", "value")["jobs"][0]["job_id"] for _ in range(2)]
    is_unlocked, is_locked_again = threading.Event(), threading.Event()

    def handle_first_request(request):
        is_deletion = request.method == "DELETE" or "?delete" in request.path
        if not (is_deletion and b"_export.lock" in request.path.encode() + request.body) or is_locked_again.is_set():
            return request.forward_to_server()
        if not is_unlocked.is_set():
            request.forward_to_server()
            is_unlocked.set()
        return None

    def handle_second_request(request):
        if request.method == "PUT" and "partNumber" in request.path:
            is_locked_again.set()
            first_process.wait(cluster.timeout_seconds)
        return request.forward_to_server()

    with use_proxy(cluster, minio, handle_first_request):
        first_process = cluster.start_command("export", job_ids[0], "--output", url)
        assert is_unlocked.wait(cluster.timeout_seconds)
        with use_proxy(cluster, minio, handle_second_request):
            result = try_command(cluster, "export", job_ids[1], "--output", url)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
    assert read_manifest(minio, url)["job_id"] == job_ids[1]


@mark_open_bug("a marker's write does not depend on the lock")
def test_a_late_client_leaves_no_marker_in_the_next_export(minio, start_cluster, dataset, url):
    cluster = start_cluster(2)
    ingest_values(cluster, dataset, range(1000))
    job_ids = [cluster.run_json("sort", dataset, "--key", "value")["jobs"][0]["job_id"] for _ in range(3)]
    cluster.run_command("export", job_ids[0], "--output", url)
    is_publishing, is_replaced = threading.Event(), threading.Event()

    def handle_request(request):
        if request.method == "PUT" and "incomplete" in request.path:
            is_publishing.set()
        if is_publishing.is_set():
            is_replaced.wait(cluster.timeout_seconds)
        return request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        late_process = cluster.start_command("export", job_ids[1], "--output", url)
        wait_until(lambda: is_publishing.is_set() or late_process.poll() is not None, "the export is published")
        cluster.environment["AWS_ENDPOINT_URL"] = f"http://{minio.address}"
        cluster.set_failpoint("export.expire_bucket_lock", "enable")
        cluster.run_command("export", job_ids[2], "--output", url)
        is_replaced.set()
        cluster.finish_command(late_process, expected_status=None)
    marker_names = [name for name in minio.list_names(url) if "incomplete" in name]
    with raise_as_bug():
        assert marker_names == []


@mark_open_bug("a repair compares only the size of an object")
def test_a_repair_accepts_no_damaged_object(cluster, minio, dataset, url):
    ingest_values(cluster, dataset, range(1000, 2000))
    options = ["--output", url, "--format", "csv"]
    cluster.run_command("sort", dataset, "--key", "value", "--run-id", dataset, *options)

    def read_parts():
        part_urls = [f"{url}/sort/{part['file']}" for part in read_manifest(minio, f"{url}/sort")["parts"]]
        return {part_url: minio.read_object(part_url) for part_url in part_urls}

    ((part_url, content),) = ((part_url, content) for part_url, content in read_parts().items() if b",1500," in content)
    minio.write_object(part_url, content.replace(b",1500,", b",9500,"))
    if try_command(cluster, "batch", "repair", dataset, *options).returncode == 0:
        is_intact = any(b",1500," in content for content in read_parts().values())
        with raise_as_bug():
            assert is_intact
