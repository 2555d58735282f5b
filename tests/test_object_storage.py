"""Exports to a bucket, and ingests from one, against a real MinIO."""

import gzip
import json
import os
import shutil
import signal
import tempfile
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.dataset
import pytest
from support.cluster import are_all_threads_stopped, wait_until
from support.data import build_table
from support.exports import MANIFEST_NAME, check_export, store_sort
from support.failpoint_gate import FailpointGate
from support.minio import Minio, run_throttling_proxy, set_aws_environment
from test_incremental_sort import JOBS, Nights, count_reused_days

from bench.minio import ACCESS_KEY, BUCKET, SECRET_KEY

SCHEMA = {"key": "u64", "site": "u8"}
ROW_COUNT = 20_000
JOB = {"name": "sorted", "kind": "sort", "dataset": "events", "key": ["key"], "rounds": 4}
SMALL_JOB = JOB | {"where": "site < 2"}


def generate_rows(row_count):
    keys = np.random.default_rng(1).integers(1 << 63, size=row_count)
    return build_table(SCHEMA, {"key": keys, "site": np.arange(row_count) % 4})


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    # MinIO syncs each object, which on a busy disk triples the tests' time.
    has_memory = os.access("/dev/shm", os.W_OK) and shutil.disk_usage("/dev/shm").free > 4 << 30
    parent_directory = "/dev/shm" if has_memory else tmp_path_factory.mktemp("minio")
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory, pytest.MonkeyPatch.context() as patch:
        minio = Minio(Path(directory))
        set_aws_environment(patch, minio.address)
        try:
            minio.start_server()
            yield minio
        finally:
            minio.kill_server()
            minio.reservation.close()


def start_export_cluster(start_cluster):
    cluster = start_cluster(options=["--export-root", f"s3://{BUCKET}/exports"])
    cluster.ingest_table("events", generate_rows(ROW_COUNT), SCHEMA)
    return cluster


@pytest.fixture(scope="module")
def cluster(minio, start_module_cluster):
    return start_export_cluster(start_module_cluster)


@pytest.fixture
def private_cluster(minio, start_cluster):
    return start_export_cluster(start_cluster)


@pytest.fixture
def url():
    return f"s3://{BUCKET}/exports/{uuid.uuid4().hex[:8]} +%2Fé"


def make_command(cluster, job, url, *options):
    return ["run", cluster.write_json({"jobs": [job]}), "--run-id", uuid.uuid4().hex, "--output", url, *options]


def read_manifest(minio, url):
    return json.loads(minio.read_object(f"{url}/{MANIFEST_NAME}"))


def wait_for_objects(minio, url):
    """The task of an exporter that has timed out can outlast its export, and then removes its own writes."""
    expected_names = sorted([MANIFEST_NAME, *(part["file"] for part in read_manifest(minio, url)["parts"])])
    wait_until(
        lambda: not minio.list_open_uploads() and minio.list_names(url) == expected_names,
        f"{url} has only the objects {expected_names}, and no upload is open",
    )


def check_objects(cluster, minio, job, job_report, url):
    wait_for_objects(minio, url)
    check_export(cluster, job, job_report, minio.download_directory(url, cluster.create_path()))


def run_checked_command(cluster, minio, job, url, command):
    check_objects(cluster, minio, job, cluster.run_json(*command)["jobs"][0], f"{url}/sorted")


def run_checked_export(cluster, minio, job, url, *options):
    run_checked_command(cluster, minio, job, url, make_command(cluster, job, url, *options))


def count_listed_rows(minio, url):
    """Return the number of rows that a reader of the listing gets, or None if it fails."""
    try:
        return len(pyarrow.dataset.dataset(url.removeprefix("s3://"), filesystem=minio.file_system).to_table())
    except (OSError, pa.ArrowInvalid):
        return None


def read_error(cluster, *arguments):
    result = cluster.run_command(*arguments, expected_status=None)
    assert result.returncode in (1, 2), result
    return result.stderr


@pytest.mark.parametrize("options", [[], ["--distributed"]])
def test_an_export_replaces_the_previous_one(cluster, minio, url, options):
    run_checked_export(cluster, minio, JOB, url, *options)
    report = store_sort(cluster, SMALL_JOB)
    cluster.run_command("export", report["job_id"], "--output", f"{url}/sorted/", *options)
    check_objects(cluster, minio, SMALL_JOB, report, f"{url}/sorted")
    for path in [*cluster.cluster_directory.rglob("*.log"), *cluster.cluster_directory.rglob("*.json")]:
        assert SECRET_KEY.encode() not in path.read_bytes(), path


def test_an_exporter_has_several_roots(start_cluster, minio, tmp_path):
    roots = [f"s3://{BUCKET}/first", tmp_path / "root", f"s3://{BUCKET}/second/"]
    cluster = start_cluster(2, options=[f"--export-root={root}" for root in roots])
    cluster.ingest_table("events", generate_rows(100), SCHEMA)
    report = store_sort(cluster, JOB)
    command = ["export", report["job_id"], "--distributed", "--output"]
    for root in roots:
        cluster.run_command(*command, output := f"{str(root).rstrip('/')}/sorted")
        if root == roots[1]:
            check_export(cluster, JOB, report, Path(output))
        else:
            check_objects(cluster, minio, JOB, report, output)
    for output in [f"s3://{BUCKET}/first-2", tmp_path / "root-2"]:
        assert "outside the export root" in read_error(cluster, *command, output)
    options = ["--export-root", tmp_path / "a", "--export-root", tmp_path / "b"]
    assert "only one directory" in read_error(cluster, "cluster", "up", *options)


def test_an_export_keeps_other_objects(cluster, minio, url):
    names = ["sorted/notes.txt", "sorted/old/part-000000.parquet", "sorted-2/part-000000.parquet"]
    for name in names:
        minio.write_object(f"{url}/{name}", b"content")
    cluster.run_command(*make_command(cluster, JOB | {"partition_by": ["site"]}, url, "--format", "csv"))
    cluster.run_command(*make_command(cluster, JOB, url))
    names += [f"sorted/{part['file']}" for part in read_manifest(minio, f"{url}/sorted")["parts"]]
    assert minio.list_names(url) == sorted([*names, f"sorted/{MANIFEST_NAME}"])


def test_a_file_of_several_upload_parts_is_kept_and_ingested(start_cluster, minio, url, tmp_path):
    cluster = start_cluster(memory="512MiB")
    nights = Nights(cluster, tmp_path, "client", {"large": JOBS["plain"]}, "csv")
    nights.options[1] = url
    rows = nights.ingest_days([0], 1_300_000)
    for expected_count in [0, len(rows)]:
        report = cluster.run_json(*nights.make_command())["jobs"][0]
        assert report["reuse"]["reused_record_count"] == expected_count
    assert max(part["size_bytes"] for part in read_manifest(minio, f"{url}/large")["parts"]) > 5 << 20
    cluster.run_command("ingest", "copy", url)
    copy_report = store_sort(cluster, {"name": "copy", "kind": "sort", "dataset": "copy", "key": ["address"]})
    assert copy_report["result"]["checksum"] == report["result"]["checksum"]


def test_repair_restores_a_deleted_object(cluster, minio, url):
    report = cluster.run_json(*make_command(cluster, JOB, url))
    minio.delete_object(f"{url}/sorted/{read_manifest(minio, f'{url}/sorted')['parts'][1]['file']}")
    assert "the part is missing" in read_error(cluster, "ingest", "incomplete", url)
    cluster.run_command("batch", "repair", report["batch_id"], "--output", url, "--distributed")
    check_objects(cluster, minio, JOB, report["jobs"][0], f"{url}/sorted")


def test_a_killed_client_leaves_no_partial_export(private_cluster, minio, url):
    cluster = private_cluster
    cluster.set_failpoint("export.expire_bucket_lock", "enable")
    for failpoint, expected_count in {
        "after_part": ROW_COUNT // 2,
        "after_commit": ROW_COUNT // 2,
        "after_install": None,
        "before_object_deletion": None,
        "after_manifest": ROW_COUNT,
    }.items():
        cluster.run_command(*make_command(cluster, SMALL_JOB, url))
        command = make_command(cluster, JOB, url)
        cluster.set_failpoint(f"export.{failpoint}", "once crash")
        cluster.run_command(*command, expected_status=-signal.SIGKILL)
        assert count_listed_rows(minio, f"{url}/sorted") == expected_count, failpoint
        listed_names = {part["file"] for part in read_manifest(minio, f"{url}/sorted")["parts"]}
        assert listed_names <= set(minio.list_names(f"{url}/sorted"))
        run_checked_command(cluster, minio, JOB, url, command)


def test_a_repeat_computes_a_committed_part_whose_upload_is_damaged(private_cluster, minio, url):
    cluster = private_cluster
    cluster.set_failpoint("export.expire_bucket_lock", "enable")
    cluster.set_failpoint("export.after_commit", "once crash")
    command = make_command(cluster, JOB, url)
    cluster.run_command(*command, expected_status=-signal.SIGKILL)
    part_paths = [path for upload in minio.list_open_uploads() for path in upload.glob("*/part.1.meta")]
    part_paths[0].unlink()  # As after an interrupted completion.
    run_checked_command(cluster, minio, JOB, url, command)


def test_a_lock_excludes_other_exports_until_it_expires(private_cluster, minio, url):
    cluster = private_cluster
    reports = [store_sort(cluster, job) for job in (JOB, SMALL_JOB)]
    commands = [["export", report["job_id"], "--output", url] for report in reports]
    failpoint_path = cluster.set_failpoint("export.before_publish", "once sleep 600000")
    holder = cluster.start_command(*commands[0])
    cluster.wait_for_failpoint(failpoint_path)
    assert len(minio.list_open_uploads()) > 1  # One is the lock's claim.
    assert count_listed_rows(minio, url) == 0
    assert "another export is writing" in read_error(cluster, *commands[1])
    holder.kill()
    holder.wait()
    cluster.run_command(*commands[1])
    check_objects(cluster, minio, SMALL_JOB, reports[1], url)


@pytest.mark.parametrize("failpoint", ["before_part", "before_manifest", "after_install", "before_object_deletion"])
def test_a_client_that_lost_its_lock_leaves_the_next_export_intact(private_cluster, minio, url, failpoint):
    cluster = private_cluster
    cluster.set_failpoint("export.expire_bucket_lock", "enable")
    reports = [store_sort(cluster, job) for job in (JOB, SMALL_JOB)]
    cluster.set_failpoint(f"export.{failpoint}", "once pause")
    paused_client = cluster.start_command("export", reports[0]["job_id"], "--output", url)
    wait_until(lambda: are_all_threads_stopped(paused_client.pid), "the client pauses")
    cluster.run_command("export", reports[1]["job_id"], "--output", url)
    paused_client.send_signal(signal.SIGCONT)
    cluster.finish_command(paused_client, 1)
    check_objects(cluster, minio, SMALL_JOB, reports[1], url)


def test_an_export_survives_a_killed_exporter_and_server(private_cluster, minio, url):
    cluster = private_cluster
    cluster.set_failpoint("export.before_part", "once crash")
    cluster.set_failpoint("export.after_commit", "once pause")
    client = cluster.start_command(*make_command(cluster, JOB, url, "--distributed", "--json"))
    wait_until(lambda: are_all_threads_stopped(client.pid), "the client pauses")
    minio.kill_server()
    client.send_signal(signal.SIGCONT)
    minio.start_server()
    check_objects(cluster, minio, JOB, cluster.finish_batch(client)["jobs"][0], f"{url}/sorted")


@pytest.mark.parametrize("options", [[], ["--distributed"]])
def test_an_export_survives_a_killed_leader_and_server_during_its_uploads(private_cluster, minio, url, options):
    cluster = private_cluster
    gate = FailpointGate(cluster, "export.before_part")
    client = cluster.start_command(*make_command(cluster, JOB, url, "--json", *options))
    gate.wait_for_thread()
    assert len(minio.list_open_uploads()) > 1  # One is the lock's claim.
    minio.kill_server()
    try:
        cluster.kill_process("coordinator-0")
        gate.release_thread()
        cluster.start_process("coordinator-0")
    finally:
        minio.start_server()
    check_objects(cluster, minio, JOB, cluster.finish_batch(client)["jobs"][0], f"{url}/sorted")


def test_duckdb_and_pyarrow_read_the_bucket(cluster, minio):
    path = f"{BUCKET}/exports/readers"
    cluster.run_command(*make_command(cluster, JOB | {"partition_by": ["site"]}, f"s3://{path}", "--distributed"))
    expected_rows = generate_rows(ROW_COUNT).sort_by("key").select(["key", "site"]).to_pylist()
    table = pyarrow.dataset.dataset(f"{path}/sorted", filesystem=minio.file_system).to_table(columns=["key", "site"])
    assert table.sort_by("key").to_pylist() == expected_rows
    with minio.connect_duckdb() as connection:
        rows = connection.sql(f"select key, site from 's3://{path}/sorted/*/*.parquet' order by key").to_arrow_table()
    assert rows.to_pylist() == expected_rows


def test_a_failed_export_leaves_the_previous_one(private_cluster, minio, url):
    report = private_cluster.run_json(*make_command(private_cluster, SMALL_JOB, url))
    private_cluster.set_failpoint("export.before_part", "once error")
    private_cluster.run_command(*make_command(private_cluster, JOB, url), expected_status=1)
    check_objects(private_cluster, minio, SMALL_JOB, report["jobs"][0], f"{url}/sorted")


def test_throttled_requests_are_retried(cluster, minio, url, monkeypatch):
    with run_throttling_proxy(minio.address) as (endpoint, failed_requests):
        monkeypatch.setitem(cluster.environment, "AWS_ENDPOINT_URL", endpoint)
        run_checked_export(cluster, minio, JOB, url)
        assert cluster.run_json("ingest", "throttled", url)["record_count"] == ROW_COUNT
    assert len(failed_requests) > 10


def test_a_concurrent_reader_gets_one_whole_export(cluster, minio, url):
    jobs = [job | {"partition_by": ["site"]} for job in (JOB, SMALL_JOB)] + [JOB]
    commands = [make_command(cluster, job, url, "--distributed") for job in jobs]
    row_counts = set()
    with ThreadPoolExecutor(1) as pool:
        exports = pool.submit(lambda: [cluster.run_command(*command) for command in commands])
        while not exports.done():
            row_counts.add(count_listed_rows(minio, f"{url}/sorted"))
        exports.result()
    assert row_counts <= {None, 0, ROW_COUNT // 2, ROW_COUNT}
    assert count_listed_rows(minio, f"{url}/sorted") == ROW_COUNT


@pytest.mark.parametrize("layout", ["client", "shared"])
def test_an_incremental_export_keeps_days_by_etag(cluster, minio, url, tmp_path, layout):
    nights = Nights(cluster, tmp_path, layout, {"net": JOBS["net"]}, "parquet")
    nights.options[1] = url

    def run_night():
        report = cluster.run_json(*nights.make_command())
        shutil.rmtree(tmp_path / "client", ignore_errors=True)
        wait_for_objects(minio, f"{url}/net")
        minio.download_directory(url, tmp_path / "client/output")
        return count_reused_days(nights.check_exports(report))["net"]

    rows = nights.ingest_days([0, 1, 2])
    assert run_night() == 0
    nights.ingest_days([3])
    nights.ingest_days([1], 10)
    nights.ingest_rows(rows[-3:], -1)
    assert run_night() == 3
    part = read_manifest(minio, f"{url}/net")["parts"][0]
    minio.write_object(f"{url}/net/{part['file']}", bytes(part["size_bytes"]))
    assert run_night() < 4


def test_a_prefix_of_several_pages_is_exported_ingested_and_replaced(cluster, minio, url):
    cluster.ingest_table("sparse", generate_rows(1010), SCHEMA)
    cluster.run_command(*make_command(cluster, JOB | {"dataset": "sparse", "partition_by": ["key"]}, url))
    assert len(minio.list_names(url)) == 1010 + 1
    assert cluster.run_json("ingest", "sparse_copy", url)["record_count"] == 1010
    run_checked_export(cluster, minio, JOB, url)


def test_ingest_stores_each_object_once(cluster, minio, url):
    minio.write_object(f"{url}/site=1/a.csv", b"key\n1\n2\n")
    minio.write_object(f"{url}/site=2/b.csv.gz", gzip.compress(b"key\n3\n"))
    for name in ["/_hidden/c.csv", "/site=2/d.csv.tmp", "-sibling/e.csv"]:
        minio.write_object(url + name, b"key\n9\n")
    command = ["ingest", "objects", "--schema", cluster.write_schema(SCHEMA)]
    assert cluster.run_json(*command, f"{url}/site=1/a.csv")["record_count"] == 2
    assert "pass --skip-stored" in read_error(cluster, *command, url)
    command.append("--skip-stored")
    assert cluster.run_json(*command, url)["record_count"] == 1
    minio.write_object(f"{url}/site=1/a.csv", b"key\n1\n2\n4\n")
    cluster.run_command(*command, f"{url}/")
    rows = cluster.run_command("sort", "objects", "--key", "key", "--output", "-").stdout.split()
    assert rows == ["key,site,sign", "1,1,1", "2,1,1", "3,2,1", "4,1,1"]


def test_ingest_follows_the_log_of_a_table(cluster, minio, url):
    for name, row_count in [("removed", 5), ("current", 7)]:
        minio.write_object(f"{url}/data/{name}.parquet", cluster.write_table(generate_rows(row_count)).read_bytes())
    actions = [{"protocol": {"minReaderVersion": 1}}, {"add": {"path": "data/current.parquet"}}]
    minio.write_object(f"{url}/_delta_log/{0:020}.json", "\n".join(map(json.dumps, actions)).encode())
    assert "does not list this file" in read_error(cluster, "ingest", "delta", f"{url}/data/removed.parquet")
    assert cluster.run_json("ingest", "delta", url, "--schema", cluster.write_schema(SCHEMA))["record_count"] == 7
    minio.write_object(f"{url}/data/metadata/v1.metadata.json", b"{}")
    assert "Iceberg" in read_error(cluster, "ingest", "iceberg", f"{url}/data/current.parquet")


def test_errors_name_their_cause_and_change_nothing(cluster, minio, url, monkeypatch):
    minio.write_object(f"{url}/cut.parquet", cluster.write_table(generate_rows(100)).read_bytes()[:-20])
    assert f"{url}/cut.parquet" in read_error(cluster, "ingest", "refused", url)
    assert "no such object or prefix" in read_error(cluster, "ingest", "refused", f"{url}/absent")
    assert "NoSuchBucket" in read_error(cluster, "ingest", "refused", "s3://absent/flows")
    assert "NoSuchBucket" in read_error(cluster, *make_command(cluster, JOB, "s3://absent/night"))
    job_id, outside_url = store_sort(cluster, JOB)["job_id"], f"s3://{BUCKET}/exports-2"
    assert "outside the export root" in read_error(cluster, "export", job_id, "--output", outside_url, "--distributed")
    monkeypatch.setitem(cluster.environment, "AWS_SECRET_ACCESS_KEY", "wrong-secret")
    for command in [["ingest", "refused", url], ["export", job_id, "--output", url], make_command(cluster, JOB, url)]:
        message = read_error(cluster, *command)
        assert "check the credentials" in message
        assert "wrong-secret" not in message
    assert minio.list_names(url) == ["cut.parquet"]
    assert minio.list_names(outside_url) == []
    assert "refused" not in cluster.run_command("dataset", "list").stdout


def test_a_profile_gives_the_credentials(cluster, minio, url, tmp_path, monkeypatch):
    (tmp_path / "keys").write_text(f"[lake]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n")
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]:
        monkeypatch.delitem(cluster.environment, name)
    monkeypatch.setitem(cluster.environment, "AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "keys"))
    monkeypatch.setitem(cluster.environment, "AWS_PROFILE", "lake")
    run_checked_export(cluster, minio, JOB, url)
