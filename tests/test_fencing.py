"""A leader that has been replaced gives no answer, and one that is still loading is not replaced."""

import contextlib
import http.client
import json
import urllib.error

from support.cluster import wait_until
from support.etcd import MEMBER_IDS
from support.http_api import get_http_address, get_token, send_request
from support.storage import generate_rows, ingest_rows


def test_a_resumed_leader_gives_no_stale_answer(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    old_id = cluster.wait_for_leader()
    paths = ["/v1/datasets/events", "/v1/datasets/later", "/v1/datasets", "/v1/batches", "/v1/storage"]
    headers = {"Authorization": f"Bearer {get_token(cluster)}"}
    connections = [http.client.HTTPConnection(get_http_address(cluster, old_id), timeout=60) for _ in paths]
    for connection in connections:
        connection.request("GET", "/health", headers=headers)
        connection.getresponse().read()
    cluster.pause_process(old_id)
    for name in ("events", "later"):
        ingest_rows(cluster, name, generate_rows(1000, seed=2))
    for connection, path in zip(connections, paths, strict=True):
        connection.request("GET", path, headers=headers)
    cluster.resume_process(old_id)
    for connection, path in zip(connections, paths, strict=True):
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            assert connection.getresponse().status == 503, path


def test_a_leader_without_etcd_acknowledges_no_repeated_ingest(start_cluster):
    """It cannot tell an outage of etcd from a successor that has dropped the dataset."""
    cluster = start_cluster(coordinator_count=3)
    path = cluster.write_table(generate_rows(1000, seed=1))
    cluster.ingest_files("events", [path], "--batch-id", "b")
    leader_id = cluster.wait_for_leader()
    cluster.pause_processes(MEMBER_IDS)
    ingest = cluster.start_command("ingest", "events", path, "--batch-id", "b", "--json")

    def has_lost_leadership():  # This happens after a few seconds, and closes the leader's connections.
        log = (cluster.cluster_directory / f"logs/{leader_id}.log").read_text()
        return log.rfind("leadership_lost") > log.rindex("leadership_acquired")

    try:
        status, body = send_request(cluster, "get", "/v1/datasets/events", process_id=leader_id)
    except (ConnectionError, urllib.error.URLError):
        assert has_lost_leadership()
    else:
        assert status == 503 and ("etcd does not confirm" in body or has_lost_leadership()), body
    assert cluster.get_process(leader_id)["state"] == "recovering" or has_lost_leadership()
    assert ingest.poll() is None
    for member_id in MEMBER_IDS:
        cluster.resume_process(member_id)
    assert json.loads(cluster.finish_command(ingest).stdout)["duplicate"]


def test_a_leader_that_loads_slowly_answers_heartbeats_and_stays(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    old_id = cluster.wait_for_leader()
    failpoint = cluster.set_failpoint("leader.before_load", "once sleep 25000")  # Beyond a standby's start timeout.
    cluster.kill_process(old_id)
    cluster.wait_for_failpoint(failpoint)
    wait_until(lambda: send_request(cluster, "get", "/health", process_id="worker-0")[0] == 200, "a leader answers")
    assert "epoch" not in cluster.get_status()
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    log_paths = [path for path in cluster.cluster_directory.glob("logs/coordinator-*.log") if path.stem != old_id]
    assert sum(path.read_text().count("leadership_acquired") for path in log_paths) == 1
