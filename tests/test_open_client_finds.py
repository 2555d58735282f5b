"""Open bugs of the clients. Each test fails on its last assertion. A refusal satisfies the tests of wrong values."""

import contextlib
import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM, is_sanitized_build, wait_until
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


def measure_peak_kibibytes(process):
    """Return the last VmHWM of `process` before it ends."""
    peaks = [0]

    def has_ended():
        with contextlib.suppress(OSError):
            peaks.extend(map(int, re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())))
        return process.poll() is not None

    wait_until(has_ended, "the command ends")
    return max(peaks)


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
    url = f"s3://{BUCKET}/table"
    minio.write_object(f"{url}/site=a/removed.json", b'{"number": 1}\n')
    minio.write_object(f"{url}/site=a/current.json", b'{"number": 2}\n')
    # The proxy denies only listings, so the log has neither of the objects that are requested by name.
    minio.write_object(f"{url}/_delta_log/{1:020}.checkpoint.0.json", b'{"add": {"path": "site=a/current.json"}}')

    def apply_prefix_condition(query):
        is_allowed = query.get("prefix", "").startswith("table/site=a/")
        return None if is_allowed else (403, b"<Error><Code>AccessDenied</Code></Error>")

    with run_listing_proxy(minio.address, apply_prefix_condition) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        # Unlike the cluster's commands, the client inherits the current environment, which has the endpoint.
        numbers = try_ingest_column(client, client.ingest_files, "delta", f"{url}/site=a", "number")
    with raise_as_bug():
        assert numbers in (None, [2])


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer adds memory")
@mark_open_bug("overlapping merges each exceed a task's 22 MiB", is_strict=False)
def test_merges_in_a_bucket_keep_the_client_under_512_mib(minio, start_cluster):
    cluster = start_cluster(memory="512MiB")  # Its environment has the endpoint of `minio`.
    generator = np.random.default_rng(1)
    options = ["--key", "time", "--partition-by", "time/1d", "--incremental", "--output", f"s3://{BUCKET}/export"]
    for row_count in [2_400_000, 240_000]:
        times = 1_767_225_600_000 + generator.integers(16 * 86_400_000, size=row_count)
        columns = {"time": pa.array(times, pa.timestamp("ms", "UTC"))}
        columns |= {f"random_{index}": generator.integers(1 << 63, size=row_count) for index in range(4)}
        values = generator.integers(1 << 63, size=1 << 16)
        columns |= {f"repeated_{index}": values[generator.zipf(1.1, row_count) % len(values)] for index in range(10)}
        cluster.run_command("ingest", "events", cluster.write_table(pa.table(columns)))
        process = cluster.start_command("sort", "events", *options)
        peak_kibibytes = measure_peak_kibibytes(process)
        cluster.finish_command(process)
    with raise_as_bug():
        assert peak_kibibytes < 512 << 10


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
