"""A leader under the smallest cap finishes what it accepts, and names a sufficient cap for what it refuses."""

import contextlib
import http.client
import json
import re
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, count

import pytest
from support.cluster import is_sanitized_build, wait_until
from support.data import build_table
from support.http_api import get_http_address, get_token, read_metrics, send_request
from support.open_bugs import mark_open_bug, raise_as_bug

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")

SCHEMA = {"key": "u64"}
COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "keys"}
F2_JOB = {"kind": "f2", "dataset": "keys", "key": ["key"]}
LARGE_MANIFEST = {"jobs": [F2_JOB | {"name": f"job-{index}", "where": f"key >= {index}"} for index in range(500)]}
QUERY_COUNT = 10_000


def start_loaded_cluster(start_cluster, cap="32MiB"):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", cap])
    cluster.ingest_table("keys", build_table(SCHEMA, {"key": list(range(1000))}), SCHEMA)
    return cluster


def restart_with_cap(cluster, cap):
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up", "--coordinator-memory", cap)


def parse_required_cap(message):
    match = re.search(r"--coordinator-memory (\d+MiB)", message)
    assert match, message
    return match[1]


def count_leader_starts(cluster):
    return (cluster.cluster_directory / "logs/coordinator-0.log").read_text().count("event=started")


@pytest.mark.parametrize("failpoint_name", ["tls.fail_large_allocations", "tls.fail_all_allocations"])
def test_a_leader_restarts_if_tls_has_no_memory_for_a_call_to_etcd(start_cluster, failpoint_name):
    cluster = start_loaded_cluster(start_cluster)
    cluster.wait_for_failpoint(cluster.set_failpoint(failpoint_name, "once enable", "coordinator-0"))
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    assert count_leader_starts(cluster) == 2


def submit_empty_batches(cluster, batch_ids, is_one_off=False):
    """Return each submission's status and response. A batch without jobs ends at once."""
    address, headers = get_http_address(cluster, "coordinator-0"), {"Authorization": f"Bearer {get_token(cluster)}"}

    def submit_batches(client_batch_ids):
        responses = []
        with contextlib.closing(http.client.HTTPConnection(address, timeout=cluster.timeout_seconds)) as connection:
            for batch_id in client_batch_ids:
                body = {"manifest": {"jobs": []}} | ({"request_id": batch_id} if is_one_off else {})
                connection.request("PUT", f"/v1/batches/{batch_id}?wait_ms=30000", json.dumps(body), headers)
                response = connection.getresponse()
                responses.append((response.status, response.read()))
        return responses

    with ThreadPoolExecutor(16) as executor:
        return list(chain.from_iterable(executor.map(submit_batches, [batch_ids[index::16] for index in range(16)])))


def test_the_smallest_leader_starts_with_many_retained_batches(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "256MiB")
    batch_ids = [f"{'nightly-' * 15}{index}" for index in range(14_000)]
    assert {status for status, _ in submit_empty_batches(cluster, batch_ids)} == {200}
    restart_with_cap(cluster, "32MiB")
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    assert cluster.run_json("batch", "show", batch_ids[0])["is_finished"]
    assert read_metrics(cluster, "coordinator-0")['tercet_jobs{state="succeeded"}'] == 1
    assert count_leader_starts(cluster) == 2


def test_retained_batches_leave_memory_for_a_query(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    names = [f"{index:0128}" for index in range(20)]
    for name in names:
        cluster.ingest_table(name, build_table(SCHEMA, {"key": [1]}), SCHEMA)
    # The batch of a refused job holds its dataset's snapshot, which makes the summary large.
    jobs = [{"name": name, "kind": "sort", "dataset": name, "key": ["key"], "rounds": 1} for name in names]
    batch_indexes = count()

    def find_refusal():
        path = f"/v1/batches/batch-{next(batch_indexes)}?wait_ms=30000"
        status, text = send_request(cluster, "put", path, {"manifest": {"jobs": jobs}})
        return status != 200 and text

    for _ in range(600):
        find_refusal()
    message = wait_until(find_refusal, "a named batch is refused", interval_seconds=0.5)
    assert "retained batches" in message
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    assert count_leader_starts(cluster) == 1
    restart_with_cap(cluster, parse_required_cap(message))
    assert not find_refusal()


def test_a_burst_aborts_no_batch_and_restarts_no_leader(start_cluster):
    cluster = start_loaded_cluster(start_cluster)

    def run_batch(batch_index):
        job_count = 10 if batch_index % 8 == 0 else 1
        jobs = [COUNT_JOB | {"name": f"job-{index}", "where": f"key >= {index}"} for index in range(job_count)]
        path = f"/v1/batches/batch-{batch_index}?wait_ms=30000"
        status, text = send_request(cluster, "put", path, {"manifest": {"jobs": jobs}})
        if status == 507:
            parse_required_cap(text)
            assert send_request(cluster, "get", path)[0] == 404
            return False
        while not json.loads(text)["is_finished"]:
            text = send_request(cluster, "get", path)[1]
        results = [job["result"] and job["result"]["rows"] for job in json.loads(text)["jobs"]]
        assert results == [[{"count": 1000 - index}] for index in range(job_count)], text
        return True

    with ThreadPoolExecutor(64) as executor:
        assert any(list(executor.map(run_batch, range(600))))
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    assert count_leader_starts(cluster) == 1


def test_a_plan_waits_for_its_thread(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    failpoint_path = cluster.set_failpoint("plan.before_start_thread", "once bad_alloc")
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["result"]["rows"] == [{"count": 1000}]
    assert not failpoint_path.exists()


@pytest.mark.parametrize(("job_count", "value_count", "column_type"), [(100, 10_000, "u64"), (20, 500, "string(1024)")])
def test_ranks_run_under_the_cap_that_the_refusals_name(start_cluster, job_count, value_count, column_type):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", "32MiB"])
    values = [2 * index if column_type == "u64" else f"{index:05}" for index in range(value_count)]
    schema = {"key": column_type}
    cluster.ingest_table("keys", build_table(schema, {"key": values}), schema)
    job = {"kind": "ranks", "dataset": "keys", "column": "key", "values": values}
    manifest_path = cluster.write_json({"jobs": [job | {"name": f"job-{index}"} for index in range(job_count)]})
    for _ in range(4):  # The request, the manifest and the plans can each be refused once.
        result = cluster.run_command("run", manifest_path, "--json", expected_status=None)
        if result.returncode == 0:
            break
        assert cluster.run_json("batch", "list")["batches"] == []
        restart_with_cap(cluster, parse_required_cap(result.stderr))
    expected = [{"less": index, "equal": 1} for index in range(value_count)]
    assert [job["result"]["ranks"] == expected for job in json.loads(result.stdout)["jobs"]] == [True] * job_count


@mark_open_bug("the leader cannot estimate a manifest that it cannot parse")
def test_ranks_run_under_the_cap_that_the_first_refusal_names(start_cluster):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", "32MiB"])
    schema = {"key": "u64"}
    cluster.ingest_table("keys", build_table(schema, {"key": [1]}), schema)
    job = {"kind": "ranks", "dataset": "keys", "column": "key", "values": list(range(10_000))}
    manifest_path = cluster.write_json({"jobs": [job | {"name": f"job-{index}"} for index in range(100)]})
    restart_with_cap(cluster, parse_required_cap(cluster.run_command("run", manifest_path, expected_status=1).stderr))
    result = cluster.run_command("run", manifest_path, expected_status=None)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


def test_a_long_poll_does_not_keep_the_memory_of_a_large_body(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    cluster.set_failpoint("task.scan.before_start", "sleep 20000")
    manifest = {"jobs": [COUNT_JOB | {"where": f"key in {tuple(range(2_000))}", "distinct": ["key"]}]}
    status, text = send_request(cluster, "put", "/v1/batches/large?wait_ms=30000", {"manifest": manifest})
    assert status == 200, text
    assert not json.loads(text)["is_finished"]


def list_batch_ids(cluster):
    return [batch["batch_id"] for batch in cluster.run_json("batch", "list", "--limit", 2 * QUERY_COUNT)["batches"]]


def test_the_smallest_leader_lists_all_one_off_queries_and_evicts_some_for_a_large_batch(start_cluster):
    cluster = start_loaded_cluster(start_cluster)
    manifest_path = cluster.write_json(LARGE_MANIFEST)
    first_id = cluster.run_json("run", manifest_path)["batch_id"]
    submit_empty_batches(cluster, ["named"])
    query_ids = [f"{index:0128}" for index in range(QUERY_COUNT)]
    assert {status for status, _ in submit_empty_batches(cluster, query_ids, is_one_off=True)} == {200}
    for _ in range(2):  # Admission counts the queries after the next complete retention pass.
        cluster.wait_for_failpoint(cluster.set_failpoint("batch.before_expiry", "once sleep 0"))

    status, text = send_request(cluster, "get", f"/v1/batches?limit={QUERY_COUNT}")  # `batch list` would retry.
    assert status == 200, text
    assert send_request(cluster, "get", "/v1/batches?cursor=invalid")[0] == 400
    listed_ids = list_batch_ids(cluster)
    assert sorted(listed_ids) == sorted([first_id, "named", *query_ids])

    cluster.run_command("run", manifest_path, "--run-id", "nightly")
    kept_ids = list_batch_ids(cluster)
    assert 800 < len(kept_ids) < QUERY_COUNT
    assert kept_ids == ["nightly", *listed_ids[: len(kept_ids) - 2], "named"]
    assert count_leader_starts(cluster) == 1
