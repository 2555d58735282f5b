"""Requests that wait for a batch leave handler threads for other requests."""

import contextlib
import http.client
import json

from support.http_api import get_http_address, get_token, send_request
from support.storage import build_sort_job, generate_rows, ingest_rows

MAX_WAIT_SECONDS = 30


def test_more_long_polls_than_handler_threads_block_no_request(start_cluster):
    cluster = start_cluster(2)
    ingest_rows(cluster, "t", generate_rows(10, 1))
    submission = {"manifest": {"jobs": [build_sort_job("t")]}, "is_streaming": True}  # It waits for an exporter.
    assert send_request(cluster, "put", "/v1/batches/open", submission)[0] == 200
    address, headers = get_http_address(cluster, "coordinator-0"), {"Authorization": f"Bearer {get_token(cluster)}"}
    with contextlib.ExitStack() as stack:

        def start_request(path):
            connection = http.client.HTTPConnection(address, timeout=MAX_WAIT_SECONDS - 10)
            stack.callback(connection.close)
            connection.request("GET", path, headers=headers)
            return connection

        for _ in range(600):
            start_request(f"/v1/batches/open?wait_ms={1000 * MAX_WAIT_SECONDS}")
        assert len(json.load(start_request("/v1/batches").getresponse())["batches"]) == 1
