"""Credentials that may list only one partition do not make a table look like plain files."""

import io
import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM
from support.listing_proxy import run_listing_proxy
from support.minio import Minio, set_aws_environment

from bench.minio import BUCKET

URL = f"s3://{BUCKET}/table"


@pytest.fixture
def minio(tmp_path, monkeypatch):
    minio = Minio(tmp_path)
    set_aws_environment(monkeypatch, minio.address)
    try:
        minio.start_server()
        yield minio
    finally:
        minio.kill_server()
        minio.reservation.close()


def apply_prefix_condition(query):
    is_allowed = query.get("prefix", "").startswith("table/site=a/")
    return None if is_allowed else (403, b"<Error><Code>AccessDenied</Code></Error>")


def ingest_partition(cluster, minio, *options):
    with run_listing_proxy(minio.address, apply_prefix_condition) as endpoint:
        environment = os.environ | {"AWS_ENDPOINT_URL": endpoint, "TERCET_CLUSTER": str(cluster.cluster_directory)}
        command = [TERCET_PROGRAM, "ingest", "table", f"{URL}/site=a", *options]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)


@pytest.mark.parametrize(
    ("log_name", "expected_status", "expected_message"),
    [
        (f"_delta_log/{0:020}.json", 2, "allow s3:ListBucket"),
        ("_delta_log/_last_checkpoint", 2, "allow s3:ListBucket"),
        (".hoodie/hoodie.properties", 2, "the Hudi table"),
        ("unrelated.json", 0, "read as plain files"),
    ],
)
def test_a_log_is_detected_without_its_listing(cluster, minio, log_name, expected_status, expected_message):
    minio.write_object(f"{URL}/site=a/removed.json", b'{"number": 1}\n')
    minio.write_object(f"{URL}/site=a/current.json", b'{"number": 2}\n')
    minio.write_object(f"{URL}/{log_name}", b'{"add": {"path": "site=a/current.json"}}')
    result = ingest_partition(cluster, minio)
    assert result.returncode == expected_status and expected_message in result.stderr, result.stderr


def test_a_parquet_partition_below_an_inaccessible_log_needs_an_option(cluster, minio):
    stream = io.BytesIO()
    pq.write_table(pa.table({"number": [1]}), stream)
    minio.write_object(f"{URL}/site=a/day=1/removed.parquet", stream.getvalue())
    result = ingest_partition(cluster, minio)
    assert result.returncode == 2 and "--plain-files" in result.stderr, result.stderr
    result = ingest_partition(cluster, minio, "--plain-files", "--dry-run")
    assert result.returncode == 0, result.stderr
