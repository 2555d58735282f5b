"""Open bugs of exports to a bucket."""

import contextlib
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_object_storage
from support.commands import try_command, write_text
from support.open_bugs import mark_open_bug, raise_as_bug

from bench.minio import BUCKET

minio = test_object_storage.minio


@pytest.fixture(scope="module")
def cluster(minio, start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def dataset():
    return f"events_{uuid.uuid4().hex[:8]}"


@pytest.fixture
def url(dataset):
    return f"s3://{BUCKET}/{dataset}"


def read_column(minio, url, names, column):
    tables = (pq.read_table(pa.BufferReader(minio.read_object(f"{url}/{name}"))) for name in names)
    return [value for table in tables for value in table[column].to_pylist()]


@mark_open_bug("markers precede only the first page of a listing")
def test_a_reader_of_several_pages_gets_one_export(cluster, minio, dataset, url):
    def export_night(night):
        rows = "".join(f"{site},{night}\n" for site in range(6))
        cluster.run_command("ingest", f"{dataset}_{night}", write_text(cluster, f"site,night\n{rows}"))
        report = cluster.run_json("sort", f"{dataset}_{night}", "--key", "night", "--partition-by", "site")
        return try_command(cluster, "export", report["jobs"][0]["job_id"], "--output", url)

    def read_nights(names):
        return read_column(minio, url, [name for name in names if name.endswith(".parquet")], "night")

    assert export_night("monday").returncode == 0
    first_page = minio.list_names(url)[:4]  # A server may end a page at any key. The next starts after that key.
    nights = read_nights(first_page)
    export_night("tuesday")
    with contextlib.suppress(OSError, pa.ArrowInvalid):  # The reader may fail.
        nights += read_nights(name for name in minio.list_names(url) if name > first_page[-1])
        with raise_as_bug():
            assert nights in (["monday"] * 6, ["tuesday"] * 6)
