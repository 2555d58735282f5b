"""Late copies of several requests, which together could create an object again that an export has deleted."""

import threading

import test_bucket_requests
from test_bucket_requests import is_deletion, is_marker_write, is_part_deletion, is_part_upload, use_proxy
from test_object_storage import count_listed_rows

minio, url, cluster = test_bucket_requests.minio, test_bucket_requests.url, test_bucket_requests.cluster
monday, tuesday = test_bucket_requests.monday, test_bucket_requests.tuesday


def check_listed_rows(export):
    """A replayed request can leave private objects and empty uploads, which no reader sees."""
    row_count = count_listed_rows(export.minio, export.url)
    assert row_count == export.report["result"]["record_count"], export.minio.list_names(export.url)


def replay_requests(requests):
    return [request.forward_to_server()[0] for request in requests]


def test_replayed_writes_of_an_export_do_not_change_a_later_one(monday, tuesday):
    requests = tuesday.record_writes()
    assert any(map(is_marker_write, requests))
    monday.run_export()
    for request in requests:
        request.forward_to_server()
        check_listed_rows(monday)


def test_a_late_copy_does_not_restore_a_marker_of_its_own_export(monday, tuesday):
    marker_writes, statuses = [], []

    def handle_request(request):
        response = request.forward_to_server()
        if is_marker_write(request):
            marker_writes.append(request)
        elif is_deletion(request) and b"/part-incomplete" in request.body:
            statuses.extend(replay_requests(marker_writes))
        return response

    tuesday.run_export(handle_request)
    check_listed_rows(tuesday)
    assert set(statuses) == {404}


def test_a_replayed_staging_area_does_not_lead_to_names_that_are_being_deleted(monday, tuesday):
    area_writes = [request for request in tuesday.record_writes() if request.path.split("?")[0].endswith("/id")]
    (deletion,) = filter(is_part_deletion, monday.record_writes())
    assert 200 in replay_requests(area_writes)
    tuesday.run_export()
    assert replay_requests([deletion]) == [200]
    check_listed_rows(tuesday)


def test_replayed_requests_for_the_lock_fail_no_running_export(monday, tuesday):
    writes, lock = monday.record_writes(), threading.Lock()
    deletion = next(request for request in writes if is_deletion(request) and b"/_export.lock<" in request.body)
    creation = next(request for request in writes if request.path.endswith("/_export.lock"))

    def handle_request(request):
        with lock:
            assert replay_requests([deletion, creation]) == [200, 200]
            return request.forward_to_server()

    tuesday.run_export(handle_request)
    check_listed_rows(tuesday)


def test_replayed_requests_do_not_return_a_lost_lock(cluster, minio, monday, tuesday):
    lock_writes, is_blocked, is_released = [], threading.Event(), threading.Event()

    def handle_request(request):
        if ".marker" in request.path:
            is_blocked.set()
        if is_blocked.is_set():
            is_released.wait(cluster.timeout_seconds)
        elif request.method in ("PUT", "POST") and "/_export." in request.path:
            lock_writes.append(request)
        return request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        process = cluster.start_command(*tuesday.command)
        assert is_blocked.wait(cluster.timeout_seconds)
        monday.run_export()
        assert 200 in replay_requests(lock_writes)
        is_released.set()
        cluster.finish_command(process, expected_status=1)
    check_listed_rows(monday)


def test_an_export_yields_to_a_lock_of_release_0_4_0(cluster, minio, url, monday, tuesday):
    """Such a client takes the lock without aborting the holder's claim."""

    def handle_request(request):
        if is_part_upload(request):
            minio.write_object(f"{url}/_export.lock", b"0123456789abcdef 0123456789abcdef\n")
        return request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        assert "another export is writing" in cluster.run_command(*tuesday.command, expected_status=1).stderr
    check_listed_rows(monday)


def test_a_lock_is_lost_although_the_server_describes_its_aborted_claim(cluster, minio, monday, tuesday):
    """SeaweedFS 4.18 answers ListParts for an aborted upload with an empty list."""
    is_blocked, is_released = threading.Event(), threading.Event()

    def handle_request(request):
        if "/_staging" in request.path:
            is_blocked.set()
        if is_blocked.is_set():
            is_released.wait(cluster.timeout_seconds)
        response = request.forward_to_server()
        if request.method == "GET" and "uploadId=" in request.path and response[0] == 404:
            return 200, {}, b"<ListPartsResult><UploadId>aborted</UploadId></ListPartsResult>"
        return response

    with use_proxy(cluster, minio, handle_request):
        process = cluster.start_command(*tuesday.command)
        assert is_blocked.wait(cluster.timeout_seconds)
        monday.run_export()
        is_released.set()
        cluster.finish_command(process, expected_status=1)
    check_listed_rows(monday)
