"""Expected failures for open bugs in exports, repairs and results. Each has a file in journal/."""

import json
import threading

import pytest
import test_export_remedies
import test_object_storage
import test_upgrade
from support.exports import MANIFEST_NAME, store_sort
from support.http_api import send_request
from support.s3_proxy import make_error_response
from test_bucket_requests import use_proxy
from test_export_remedies import JOBS, ROW_COUNT, SORT
from test_object_storage import JOB, SCHEMA, SMALL_JOB, generate_rows, make_command, read_manifest

minio, url, night = test_object_storage.minio, test_object_storage.url, test_export_remedies.night
bucket_cluster, stopped_cluster = test_object_storage.private_cluster, test_upgrade.cluster
use_unfinalized_cluster = pytest.mark.parametrize("stopped_cluster", [("0.3.1", 1)], indirect=True, ids=str)


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("a rerun takes its format only from manifests that the previous rerun has replaced")
def test_a_second_rerun_keeps_the_format(night):
    night.cluster.run_command(*night.make_command({"sorted": SORT}), "--format", "csv")
    for _ in range(2):
        night.cluster.run_command("batch", "rerun", "night", "--all", "--current-data", *night.options)
    assert night.read_manifest("sorted")["format"] == "csv"


@mark_open_bug("an error while reading the manifests selects the default format")
def test_a_failed_read_of_the_manifest_does_not_change_the_format(minio, url, bucket_cluster):
    batch_id = bucket_cluster.run_json(*make_command(bucket_cluster, JOB, url, "--format", "csv"))["batch_id"]
    errors = [make_error_response(403, "AccessDenied")]

    def handle_request(request):
        return errors.pop() if errors and request.path.endswith(MANIFEST_NAME) else request.forward_to_server()

    with use_proxy(bucket_cluster, minio, handle_request):
        bucket_cluster.run_command("batch", "repair", batch_id, "--output", url, expected_status=None)
    assert read_manifest(minio, f"{url}/sorted")["format"] == "csv"


@mark_open_bug("a repair continues with the next job after the bucket has failed")
def test_a_repair_ends_early_if_every_request_fails(minio, url, bucket_cluster):
    """Status 403 is not retried. In an outage, each of these requests takes two minutes."""
    jobs = [SMALL_JOB | {"name": f"sorted{index}"} for index in range(5)]
    batch_id = bucket_cluster.run_json("run", bucket_cluster.write_json({"jobs": jobs}), "--output", url)["batch_id"]
    requests = []

    def handle_request(request):
        requests.append(request)
        return make_error_response(403, "AccessDenied")

    with use_proxy(bucket_cluster, minio, handle_request):
        bucket_cluster.run_command("batch", "repair", batch_id, "--output", url, expected_status=1)
    assert len(requests) < len(jobs)


@mark_open_bug("the leader reads a null `preview` as a boolean")
def test_results_accept_a_null_preview(night):
    batch_id = night.cluster.run_batch([SORT | {"name": "first", "limit": 3, "preview": None}])["batch_id"]
    assert send_request(night.cluster, "get", f"/v1/batches/{batch_id}/results")[0] == 200


@mark_open_bug("a repair that computes a job whole gets a generation above a later committed export")
def test_a_repair_does_not_outrank_a_later_committed_export(night):
    cluster, command = night.cluster, night.make_command({"daily": JOBS["daily"]})
    cluster.run_command(*command)
    night.ingest_values(range(ROW_COUNT, 2 * ROW_COUNT))
    cluster.set_failpoint("export.before_manifest", "error")
    cluster.run_command(*command[:2], "--run-id", "later", *night.options, expected_status=1)
    cluster.clear_failpoints()
    night.list_paths("daily")[0].unlink()
    cluster.run_command("batch", "repair", "night", *night.options, expected_status=None)
    cluster.run_command("batch", "repair", "later", *night.options)
    assert night.read_manifest("daily")["batch_id"] == "later"


@mark_open_bug("a repair keeps the original's batch_id before finalization")
@use_unfinalized_cluster
def test_a_repair_has_its_own_batch_id_until_finalization(stopped_cluster, tmp_path):
    """Release 0.4.0 finds the repair by that ID."""
    stopped_cluster.run_command("cluster", "up")
    job = {"name": "daily", "kind": "sort", "dataset": "events", "key": ["value"], "partition_by": ["time/1d"]}
    batch_id = stopped_cluster.run_batch([job | {"incremental": True}], tmp_path / "output")["batch_id"]
    next(tmp_path.glob("output/daily/*/part-*")).unlink()
    repair_id = stopped_cluster.run_json("batch", "repair", batch_id, "--output", tmp_path / "output")["batch_id"]
    assert json.loads((tmp_path / "output/daily" / MANIFEST_NAME).read_text())["batch_id"] == repair_id


@mark_open_bug("a claim restores an expired lock, although release 0.4.0 deletes no claims")
@use_unfinalized_cluster
def test_an_expired_lock_is_not_restored_until_finalization(minio, url, stopped_cluster):
    cluster = stopped_cluster
    cluster.run_command("cluster", "up")
    cluster.ingest_table("keys", generate_rows(ROW_COUNT), SCHEMA)
    cluster.set_failpoint("export.expire_bucket_lock", "enable")
    earlier_id, later_id = (store_sort(cluster, job | {"dataset": "keys"})["job_id"] for job in (SMALL_JOB, JOB))
    has_assembly, is_blocked, is_released = threading.Event(), threading.Event(), threading.Event()

    def handle_request(request):
        if request.path.endswith("/assembly") and request.method == "PUT":
            has_assembly.set()
        elif request.path.endswith("/assembly") and has_assembly.is_set():
            is_blocked.set()
        if is_blocked.is_set():
            is_released.wait(cluster.timeout_seconds)
        return request.forward_to_server()

    endpoint = cluster.environment["AWS_ENDPOINT_URL"]
    with use_proxy(cluster, minio, handle_request):
        process = cluster.start_command("export", earlier_id, "--output", url)
        cluster.environment["AWS_ENDPOINT_URL"] = endpoint
        if not is_blocked.wait(cluster.timeout_seconds):
            raise TimeoutError("the export has not read its assembly")
        claim_names = [name for name in minio.list_names(url) if name.endswith(".claim")]
        cluster.run_command("export", later_id, "--output", url)
        for name in claim_names:  # A client of 0.4.0 leaves them.
            minio.write_object(f"{url}/{name}", b"")
        is_released.set()
        cluster.finish_command(process, expected_status=None)
    assert read_manifest(minio, url)["job_id"] == later_id
