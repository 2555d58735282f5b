"""Exports to a bucket that have the names of release 0.4.0, which a cluster writes until it is finalized."""

import signal
import threading

import test_ingest_before_finalize
import test_object_storage
from support.exports import store_sort
from test_bucket_requests import use_proxy
from test_object_storage import JOB, ROW_COUNT, SCHEMA, SMALL_JOB, check_objects, generate_rows, read_manifest

minio, url = test_object_storage.minio, test_object_storage.url
cluster = test_ingest_before_finalize.unfinalized_cluster


def test_an_export_without_salts_is_repaired_continued_and_replaced(minio, url, cluster):
    cluster.ingest_table("keys", generate_rows(ROW_COUNT), SCHEMA)
    cluster.set_failpoint("export.expire_bucket_lock", "enable")
    job, small_job = JOB | {"dataset": "keys"}, SMALL_JOB | {"dataset": "keys"}
    report, small_report = store_sort(cluster, job), store_sort(cluster, small_job)
    cluster.run_command("export", report["job_id"], "--output", f"{url}/repaired")
    for name in ["continued", "replaced"]:
        cluster.set_failpoint("export.after_install", "once crash")
        cluster.run_command("export", report["job_id"], "--output", f"{url}/{name}", expected_status=-signal.SIGKILL)
    manifest = read_manifest(minio, f"{url}/repaired")
    assert "part_salt" not in manifest
    minio.delete_object(f"{url}/repaired/{manifest['parts'][0]['file']}")

    cluster.run_command("cluster", "finalize")
    # All three precede the checks, which require that the server has no open upload under any prefix.
    for name, job_report in [("repaired", report), ("continued", report), ("replaced", small_report)]:
        cluster.run_command("export", job_report["job_id"], "--output", f"{url}/{name}")
    check_objects(cluster, minio, small_job, small_report, f"{url}/replaced")
    for name in ["repaired", "continued"]:
        assert read_manifest(minio, f"{url}/{name}")["parts"] == manifest["parts"]
        check_objects(cluster, minio, job, report, f"{url}/{name}")
    cluster.run_command("export", small_report["job_id"], "--output", f"{url}/repaired")
    assert "part_salt" in read_manifest(minio, f"{url}/repaired")
    check_objects(cluster, minio, small_job, small_report, f"{url}/repaired")


def test_an_expired_lock_is_not_restored_until_finalization(minio, url, cluster):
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

    def keep_claims(request):
        """A client of 0.4.0 leaves them."""
        is_claim_abort = request.method == "DELETE" and "/_export.lock" in request.path
        return (204, {}, b"") if is_claim_abort else request.forward_to_server()

    with use_proxy(cluster, minio, handle_request):
        process = cluster.start_command("export", earlier_id, "--output", url)
        assert is_blocked.wait(cluster.timeout_seconds)
        with use_proxy(cluster, minio, keep_claims):
            cluster.run_command("export", later_id, "--output", url)
        is_released.set()
        cluster.finish_command(process, expected_status=1)
    assert read_manifest(minio, url)["job_id"] == later_id
