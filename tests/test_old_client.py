"""Once the cluster is finalized, a client of release 0.4.0 is refused for a batch with --output."""

import contextlib
import http.client
import json
import signal

import test_ingest_before_finalize
from support.cluster import wait_until
from support.commands import ingest_values
from support.roles import get_address, get_token, open_connection

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster
JOB = {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]}


def send_request(cluster, method, target, body=None, extra_line=""):
    """Send the header of release 0.4.0 and `extra_line`. Return the status and the body."""
    address, text = get_address(cluster, cluster.wait_for_leader(), "http_address"), json.dumps(body) if body else ""
    request = (
        f"{method} {target} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {get_token(cluster)}\r\n{extra_line}"
        f"Prefer: processing\r\nContent-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}"
    )

    def try_request():
        with contextlib.closing(open_connection(cluster, address)) as connection:
            connection.sendall(request.encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            return response.status not in (102, 503) and (response.status, json.load(response))

    return wait_until(try_request, f"the leader serves {method} {target}")


def test_an_old_client_takes_no_unpublished_export_for_a_success(unfinalized_cluster, tmp_path):
    cluster = unfinalized_cluster
    ingest_values(cluster, "t", range(100))
    manifest_path = cluster.write_json({"jobs": [JOB]})
    cluster.run_command("run", manifest_path, "--run-id", "stored")
    cluster.set_failpoint("export.after_commit", "once crash")
    cluster.run_command(
        "run", manifest_path, "--run-id", "night", "--output", tmp_path, expected_status=-signal.SIGKILL
    )
    cluster.run_command("batch", "cancel", "night")
    job = send_request(cluster, "GET", "/v1/jobs/night.0")[1]
    assert (job["state"], job["is_publication_unconfirmed"]) == ("succeeded", True)

    cluster.wait_until_healthy()
    cluster.run_command("cluster", "finalize")
    submission = {"manifest": {"jobs": [JOB]}, "is_streaming": True}
    for request in [("GET", "/v1/batches/night"), ("GET", "/v1/jobs/night.0"), ("PUT", "/v1/batches/new", submission)]:
        status, body = send_request(cluster, *request)
        assert (status, "release 0.4.1" in json.dumps(body)) == (409, True), request
    assert send_request(cluster, "GET", "/v1/batches/new")[0] == 404
    assert send_request(cluster, "GET", "/v1/batches/stored")[0] == 200
    assert send_request(cluster, "GET", "/v1/jobs/night.0", extra_line="Accept: */*\r\n")[1]["state"] == "committed"
    cluster.run_command("batch", "wait", "night", expected_status=1)
