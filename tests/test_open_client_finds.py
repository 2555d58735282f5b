"""Open bugs of the clients. Each test fails on its last assertion. A refusal satisfies the tests of wrong values."""

import io
import json
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM
from support.listing_proxy import run_listing_proxy
from support.minio import Minio, set_aws_environment
from support.open_bugs import mark_open_bug, raise_as_bug
from tercet import Client, TercetError

from bench.minio import BUCKET


@pytest.fixture
def client(cluster):
    return Client(cluster.cluster_directory, TERCET_PROGRAM)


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


def try_ingest_column(client, ingest, dataset, source, column, **options):
    """Return the stored values of `column` in ascending order, or None if `ingest` refuses `source`."""
    try:
        ingest(dataset, source, **options)
    except ValueError:
        return None
    except TercetError as error:
        if error.code not in ("invalid_input", "io"):
            raise
        return None
    report = client.run_query({"kind": "sort", "dataset": dataset, "key": [column]})
    return [row[column] for row in report["result"]["rows"]]


@mark_open_bug("no response shows that the table has a log")
def test_an_inaccessible_delta_log_admits_no_removed_file(client, minio, monkeypatch):
    url, stream = f"s3://{BUCKET}/table", io.BytesIO()
    pq.write_table(pa.table({"number": [1]}), stream)
    minio.write_object(f"{url}/removed.parquet", stream.getvalue())
    # The proxy denies only listings, so the log has neither of the objects that are requested by name.
    minio.write_object(f"{url}/_delta_log/{1:020}.json", b'{"remove": {"path": "removed.parquet"}}')

    def apply_prefix_condition(query):
        is_allowed = query.get("prefix", "").startswith("table/removed.parquet")
        return None if is_allowed else (403, b"<Error><Code>AccessDenied</Code></Error>")

    with run_listing_proxy(minio.address, apply_prefix_condition) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        # Unlike the cluster's commands, the client inherits the current environment, which has the endpoint.
        numbers = try_ingest_column(client, client.ingest_files, "delta", f"{url}/removed.parquet", "number")
    with raise_as_bug():
        assert numbers is None


def test_an_empty_response_does_not_end_the_listing_of_an_ingest(client, minio, monkeypatch):
    url, object_count, responses = f"s3://{BUCKET}/input", 1001, [(200, b"")]

    def write_number(number):
        minio.write_object(f"{url}/{number}.json", json.dumps({"number": number}).encode())

    def empty_second_page(query):
        return responses.pop() if responses and "continuation-token" in query else None

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_number, range(object_count)))
    with run_listing_proxy(minio.address, empty_second_page) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        numbers = try_ingest_column(client, client.ingest_files, "pages", url, "number")
    assert numbers is None or len(numbers) == object_count
