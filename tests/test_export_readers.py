"""A reader that selects a partitioned export's files by pattern gets one whole export, or an error."""

import signal
import uuid

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pytest
from support.data import build_table
from support.exports import MANIFEST_NAME, make_sort_job, read_manifest

SCHEMA = {"n": "u64", "site": "u8", "rack": "u8"}
OLD_FILTER, NEW_FILTER = "site < 2", "site > 0"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    columns = {"n": range(100), "site": [0, 1, 2, 3] * 25, "rack": [0] * 50 + [1] * 50}
    cluster.ingest_table("numbers", build_table(SCHEMA, columns), SCHEMA)
    return cluster


def count_rows(pattern):
    with duckdb.connect() as connection:
        return connection.execute("select count(*) from read_parquet(?)", [str(pattern)]).fetchone()[0]


@pytest.mark.parametrize("terms", [["site"], ["site", "rack"]])
@pytest.mark.parametrize("step", ["before_remove_parts", "after_replace_part"])
@pytest.mark.parametrize("is_repeat_in_place", [False, True])
def test_an_unfinished_replacement_in_place_fails_a_reader_of_partitions(
    cluster, tmp_path, terms, step, is_repeat_in_place
):
    job, directory = make_sort_job("numbers", key=["n"], partition_by=terms), tmp_path / "sorted"
    file_pattern = "*/" * (len(terms) - 1) + "part-*.parquet"
    cluster.run_batch([job | {"where": OLD_FILTER}], tmp_path)
    (directory / "notes").mkdir()  # A subdirectory prevents the exchange.
    manifest_path = cluster.write_json({"jobs": [job | {"where": NEW_FILTER}]})
    command = ["run", manifest_path, "--run-id", f"night-{uuid.uuid4().hex}", "--output", tmp_path]
    cluster.set_failpoint(f"export.{step}", "once crash")
    cluster.run_command(*command, expected_status=-signal.SIGKILL)
    assert {path.stat().st_size for path in directory.glob("*/**/part-incomplete*")} == {0}  # The disk may be full.
    for site in "*01" if step == "before_remove_parts" else "*0123":
        with pytest.raises(duckdb.Error, match="part-incomplete"):
            count_rows(directory / f"site_value={site}" / file_pattern)

    if not is_repeat_in_place:
        (directory / "notes").rmdir()
    cluster.run_command(*command)
    assert count_rows(directory / "*" / file_pattern) == 75
    assert not (directory / "site_value=0").exists()
    expected_paths = {directory / part["file"] for part in read_manifest(directory)["parts"]}
    assert {path for path in tmp_path.rglob("*") if path.is_file()} == expected_paths | {directory / MANIFEST_NAME}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both exports have the same partition paths")
def test_a_pattern_that_is_expanded_across_the_exchange_matches_every_partition(cluster, tmp_path):
    job = make_sort_job("numbers", key=["n"], partition_by=["site"])
    cluster.run_batch([job | {"where": OLD_FILTER}], tmp_path)
    partitions = list(tmp_path.glob("sorted/*/"))
    cluster.run_batch([job | {"where": NEW_FILTER}], tmp_path)
    assert sum(count_rows(path) for partition in partitions for path in partition.glob("part-*")) in (0, 50, 75)


NULL_PARTITION_FAILURE = pytest.mark.xfail(
    strict=True, raises=pa.ArrowInvalid, reason="pyarrow cannot unify partition dictionaries with nulls"
)


@pytest.mark.parametrize(
    "options", [{"partitioning": ds.partitioning(flavor="hive")}, pytest.param({}, marks=NULL_PARTITION_FAILURE)]
)
def test_pandas_reads_a_partition_with_an_empty_value(cluster, tmp_path, options):
    schema, dataset = {"label": "string(8)"}, f"labels_{len(options)}"
    cluster.ingest_table(dataset, build_table(schema, {"label": ["", "a"]}), schema)
    cluster.run_batch([make_sort_job(dataset, key=["label"], partition_by=["label"])], tmp_path)
    assert sorted(pd.read_parquet(tmp_path / "sorted", **options)["label"]) == ["", "a"]
