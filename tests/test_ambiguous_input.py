"""Damaged or ambiguous input is refused, or gives the intended records."""

import contextlib
import gzip
import os

import pandas as pd
import pytest
from support.cluster import TERCET_PROGRAM
from tercet import Client, TercetError
from test_ingest_misreads import export_dataset, ingest_contents, read_records, write_files


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def is_refused(cluster, *arguments):
    return cluster.run_command(*arguments, expected_status=None).returncode == 2


@expect_failure("a compressed part is not compared with the manifest")
def test_a_truncated_compressed_part_is_refused(cluster):
    dataset, _ = ingest_contents(cluster, "n\n1\n2\n3\n", [])
    (path,) = export_dataset(cluster, dataset, "--key", "n", "--format", "csv").rglob("part-*.csv")
    path.with_name(path.name + ".gz").write_bytes(gzip.compress(b"".join(path.read_bytes().splitlines(True)[:-1])))
    path.unlink()
    assert is_refused(cluster, "ingest", "truncated", path.parent)


@expect_failure("a quoted separator and space in the first row count as padding")
def test_a_quoted_separator_does_not_trim_other_strings(cluster):
    schema = {"label": "string(16)", "site": "string(16)"}
    dataset, _ = ingest_contents(cluster, 'b,"Paris, FR"\na ,Lyon\na,Nice\n', ["--no-header", schema])
    assert read_records(cluster, dataset, ["label"]) == ["a", "a ", "b"]


@expect_failure("a header with two names too few is taken for a title")
def test_a_short_header_is_refused(cluster):
    directory = write_files(cluster, "host,port\nweb,80,1500,6\ndb,5432,700,6\nmail,25,90,6\n")
    assert is_refused(cluster, "ingest", "hosts", directory, "--header")


@expect_failure("JSON replaces the invalid bytes of a batch ID")
def test_an_undo_with_an_invalid_id_spares_other_ingests(cluster):
    dataset, _ = ingest_contents(cluster, "n\n1\n", ["--batch-id", "caf\ufffd"])
    cluster.run_command("ingest", dataset, write_files(cluster, "n\n2\n"))
    cluster.start_command("dataset", "undo", dataset, os.fsdecode(b"caf\xe9")).wait(cluster.timeout_seconds)
    assert read_records(cluster, dataset, ["n"]) == ["1", "2"]


@expect_failure("an index with a column's name is dropped")
def test_an_index_with_the_name_of_another_column_is_kept_or_refused(cluster):
    frame = pd.DataFrame({"port": [443, 443, 80]}).groupby("port").agg({"port": "count"})
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    with contextlib.suppress(ValueError, TercetError):
        client.ingest_table("ports", frame)
        assert len(client.describe_dataset("ports")["schema"]["columns"]) == 2


@expect_failure("a short date is read as Unix milliseconds")
def test_an_expiry_before_a_year_and_month_is_refused(cluster):
    dataset, _ = ingest_contents(cluster, "time,n\n2022-12-01T00:00:00Z,1\n2023-01-09T00:00:00Z,2\n", [])
    assert is_refused(cluster, "dataset", "expire", dataset, "--before", "202301")
