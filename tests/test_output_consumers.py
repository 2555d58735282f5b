"""What `--output -` prints reaches a slow reader whole, and is ingested unchanged."""

import os
import select
import subprocess

import pytest
from support.cluster import wait_until
from support.commands import ingest_values, read_csv_rows, write_text
from support.data import build_table
from support.open_bugs import poll_until

ROW_COUNT = 12_000
NAMES, SCHEMA = ["'=kept", "+33 1 23 45", "-", "=core", "@edge", "plain"], {"name": "string(16)"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    ingest_values(cluster, "t", range(ROW_COUNT))
    cluster.ingest_table("sites", build_table(SCHEMA, {"name": NAMES}), SCHEMA)
    return cluster


def read_names(cluster, dataset):
    rows = cluster.run_json("sort", dataset, "--key", "name", "--limit", 10)["jobs"][0]["result"]["rows"]
    return [row["name"] for row in rows]


@pytest.mark.parametrize(
    "dataset, arguments",
    [
        ("sorted", ["sort", "sites", "--key", "name"]),
        ("limited", ["sort", "sites", "--key", "name", "--limit", 10]),
        ("grouped", ["totals", "sites", "--group-by", "name"]),
    ],
)
def test_printed_strings_are_not_ingested_with_an_added_apostrophe(cluster, dataset, arguments):
    path = write_text(cluster, cluster.run_command(*arguments, "--output", "-").stdout)
    command = ["ingest", dataset, path, "--schema", cluster.write_schema(SCHEMA)]
    assert "pass --remove-apostrophes" in cluster.run_command(*command, expected_status=2).stderr
    cluster.run_command(*command, "--remove-apostrophes")
    assert read_names(cluster, dataset) == NAMES


@pytest.mark.parametrize(
    "dataset, text, options",
    [("other_fields", "name,port\n'=1,1\n", []), ("explicit", "name,count\n'=1,1\n", ["--keep-apostrophes"])],
)
def test_other_files_keep_their_apostrophes(cluster, dataset, text, options):
    cluster.run_command(
        "ingest", dataset, write_text(cluster, text), "--schema", cluster.write_schema(SCHEMA), *options
    )
    assert read_names(cluster, dataset) == ["'=1"]


def test_a_limit_sort_prints_a_late_year_without_an_apostrophe(cluster):
    schema = {"time": "timestamp"}
    cluster.ingest_table("times", build_table(schema, {"time": [400_000_000_000_000]}), schema)
    (row,) = read_csv_rows(cluster, "sort", "times", "--key", "time", "--limit", 10)
    assert row["time"] == "+014645-06-30T15:06:40.000Z"


def test_a_reader_of_a_non_blocking_pipe_may_pause(cluster):
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    command = cluster.build_command("sort", "t", "--key", "value", "--output", "-")
    with (
        subprocess.Popen(command, env=cluster.environment, stdout=write_descriptor) as process,
        os.fdopen(read_descriptor) as stream,
    ):
        wait_until(lambda: not select.select([], [write_descriptor], [], 0)[1], "the pipe is full")
        os.close(write_descriptor)
        poll_until(lambda: process.poll() is not None, 5)
        row_count = len(stream.readlines()) - 1
    assert (process.returncode, row_count) == (0, ROW_COUNT)
