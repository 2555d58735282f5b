"""A reader that selects a partitioned export's files by pattern gets one whole export, or an error."""

import contextlib
import glob
import os
import signal
import time
import uuid
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.exports import MANIFEST_NAME, make_sort_job, read_manifest, store_sort
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug

SCHEMA = {"n": "u64", "site": "u8", "rack": "u8"}
OLD_FILTER, NEW_FILTER = "site < 2", "site > 0"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    columns = {"n": range(100), "site": [0, 1, 2, 3] * 25, "rack": [0] * 50 + [1] * 50}
    cluster.ingest_table("numbers", build_table(SCHEMA, columns), SCHEMA)
    cluster.ingest_table(
        "many", build_table(SCHEMA, {name: [*values] * 2000 for name, values in columns.items()}), SCHEMA
    )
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
    assert len({path.stat().st_ino for path in directory.glob("**/part-incomplete*")}) == 1  # The disk may be full.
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


def count_with_duckdb(directory, pattern):
    with duckdb.connect(config={"threads": 1}) as connection:
        return connection.execute(f"select count(*) from '{directory / pattern}'").fetchone()[0]


def count_with_pyarrow(directory, pattern):
    return ds.dataset(directory, format=Path(pattern).suffix[1:]).count_rows()


def count_file_rows(path):
    """Read CSV as `wc -l` does, without parsing it."""
    return Path(path).read_bytes().count(b"\n") - 1 if Path(path).suffix == ".csv" else pq.read_metadata(path).num_rows


def count_with_glob(directory, pattern):
    return sum(count_file_rows(path) for path in glob.iglob(str(directory / pattern)))


def count_with_slow_glob(directory, pattern):
    partitions = list(directory.glob("*=*"))
    time.sleep(0.2)
    return sum(count_with_glob(partition, Path(pattern).name) for partition in partitions)


READERS = (count_with_duckdb, count_with_pyarrow, count_with_glob)
READ_ERRORS = (duckdb.Error, pa.ArrowException, OSError, UnicodeError)


def list_row_counts(directory, pattern):
    """Return the count of each reader that gets no error. The promise excludes a reader that the host delays by 1 s."""
    row_counts = []
    for count_with_reader in (*READERS, count_with_slow_glob):
        start_time = time.monotonic()
        with contextlib.suppress(*READ_ERRORS):
            row_count = count_with_reader(directory, pattern)
            row_counts += [row_count] * (time.monotonic() - start_time < 1)
    return row_counts


@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize("format_name", ["parquet", "csv"])
def test_concurrent_readers_get_no_part_of_an_export(cluster, tmp_path, is_in_place, format_name):
    job = make_sort_job("numbers", key=["n"], partition_by=["site"])
    job_ids = [store_sort(cluster, job | {"where": where})["job_id"] for where in (OLD_FILTER, NEW_FILTER)]
    directory, pattern = tmp_path / "sorted", f"*/part-*.{format_name}"
    (directory / ("notes" if is_in_place else "")).mkdir(parents=True)
    for job_id, expected_count in [*zip(job_ids, [50, 75], strict=True)] * 2:
        process = cluster.start_command("export", job_id, "--output", directory, "--format", format_name)
        while process.poll() is None:
            assert set(list_row_counts(directory, pattern)) <= {0, 50, 75}
        cluster.finish_command(process)
        assert [count_with_reader(directory, pattern) for count_with_reader in READERS] == [expected_count] * 3


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_listing_that_spans_either_end_of_the_grace_period_misses_nothing(cluster, tmp_path, is_in_place):
    job, directory = make_sort_job("numbers", key=["n"], partition_by=["site", "rack"]), tmp_path / "sorted"
    cluster.run_batch([job | {"where": OLD_FILTER}], tmp_path)
    if is_in_place:
        (directory / "notes").mkdir()

    def list_files(partitions):
        return [path for partition in partitions for path in partition.glob("part-*.parquet")]

    old_partitions = list(directory.glob("*=*/*/"))
    gate = FailpointGate(cluster, "export.before_grace_period")
    process = cluster.start_batch([job | {"where": NEW_FILTER}], tmp_path)
    gate.wait_for_thread()
    try:
        for partition in old_partitions:
            with pytest.raises(duckdb.Error):
                count_rows(partition / "part-*.parquet")
        if not is_in_place:
            assert sum(count_file_rows(directory / part["file"]) for part in read_manifest(directory)["parts"]) == 50
        partitions = list(directory.glob("*=*/*/"))
        paths = list_files(partitions)
    finally:
        release_time = time.monotonic()
        gate.release_thread()
    wait_until(lambda: not (directory / "site_value=0").exists(), "the old partition is removed")
    assert time.monotonic() - release_time >= 1
    cluster.finish_batch(process)
    assert sum(map(count_file_rows, list_files(partitions))) == 75
    # DuckDB and pyarrow skip a listed name that no longer exists.
    assert sum(count_file_rows(path) for path in paths if path.exists()) == 75


@pytest.mark.parametrize(
    ("terms", "is_in_place", "step"),
    [
        *((terms, True, step) for terms in ([], ["site"]) for step in ("before_remove_parts", "after_replace_part")),
        (["site"], False, "before_grace_period"),
    ],
)
@pytest.mark.parametrize("new_format", ["csv", "parquet"])
def test_a_killed_replacement_fails_csv_readers(cluster, tmp_path, terms, is_in_place, step, new_format):
    job = make_sort_job("many", key=["n"]) | ({"partition_by": terms} if terms else {})
    directory, pattern = tmp_path / "sorted", "*/" * len(terms) + "*."
    cluster.run_command(
        "export", store_sort(cluster, job | {"where": OLD_FILTER})["job_id"], "--output", directory, "--format", "csv"
    )
    if is_in_place:
        (directory / "notes").mkdir()
    command = ["export", store_sort(cluster, job)["job_id"], "--output", directory, "--format", new_format]
    cluster.set_failpoint(f"export.{step}", "once crash")
    cluster.run_command(*command, expected_status=-signal.SIGKILL)
    for count_with_reader in READERS:
        with pytest.raises(READ_ERRORS):
            count_with_reader(directory, pattern + "csv")
    assert "repeat the export" in cluster.run_command("ingest", "copy", directory, expected_status=2).stderr

    cluster.run_command(*command)
    assert [count_with_reader(directory, pattern + new_format) for count_with_reader in READERS] == [200_000] * 3
    assert read_manifest(directory)["part_count"] > 1
    assert not list(tmp_path.rglob("part-incomplete*"))


def test_an_exchange_without_space_for_its_markers_becomes_a_replacement_in_place(cluster, tmp_path):
    job = make_sort_job("numbers", key=["n"], partition_by=["site"])
    cluster.run_batch([job | {"where": OLD_FILTER}], tmp_path)
    inode = (tmp_path / "sorted").stat().st_ino
    cluster.set_failpoint("export.before_grace_period", "once disk_full")
    cluster.run_batch([job | {"where": NEW_FILTER}], tmp_path)
    assert (count_rows(tmp_path / "sorted/**/*.parquet"), (tmp_path / "sorted").stat().st_ino) == (75, inode)


def has_access_times(directory):
    os.utime(directory, (0, 0))
    list(directory.iterdir())
    return directory.stat().st_atime > 0


@pytest.mark.parametrize("listed_path", [None, ".", "site_value=1"])
def test_an_exchange_waits_only_if_a_reader_has_listed_partitions(cluster, tmp_path, listed_path):
    job = make_sort_job("numbers", key=["n"], partition_by=["site", "rack"])
    old_id, new_id = (store_sort(cluster, job | {"where": where})["job_id"] for where in (OLD_FILTER, NEW_FILTER))
    directory = tmp_path / "sorted"
    cluster.run_command("export", old_id, "--output", directory)
    assert count_rows(directory / "*/*/*.parquet") == 50  # This reader ends before the replacement starts.
    gate = FailpointGate(cluster, "export.before_exchange")
    cluster.set_failpoint("export.wait_for_reader", "once crash")
    process = cluster.start_command("export", new_id, "--output", directory)
    gate.wait_for_thread()
    if listed_path:
        list((directory / listed_path).iterdir())
    gate.release_thread()
    expects_wait = listed_path or not has_access_times(tmp_path)
    try:
        cluster.finish_command(process, expected_status=-signal.SIGKILL if expects_wait else 0)
    finally:
        cluster.clear_failpoints()
    assert count_rows(directory / "*/*/*.parquet") == 75


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_reader_that_pauses_after_its_first_partition_gets_an_error(cluster, tmp_path, is_in_place):
    job = make_sort_job("numbers", key=["n"], partition_by=["site"])
    cluster.run_batch([job | {"where": OLD_FILTER}], tmp_path)
    if is_in_place:
        (tmp_path / "sorted/notes").mkdir()
    paths = glob.iglob(str(tmp_path / "sorted/*/part-*.parquet"))
    first_path = next(paths)
    cluster.run_batch([job | {"where": NEW_FILTER}], tmp_path)
    with pytest.raises(FileNotFoundError):
        sum(map(count_file_rows, [first_path, *paths]))


@mark_open_bug("the reader pauses for longer than the markers exist")
def test_a_pattern_that_is_expanded_across_the_exchange_matches_every_partition(cluster, tmp_path):
    job = make_sort_job("numbers", key=["n"], partition_by=["site"])
    cluster.run_batch([job | {"where": OLD_FILTER}], tmp_path)
    partitions = list(tmp_path.glob("sorted/*/"))
    cluster.run_batch([job | {"where": NEW_FILTER}], tmp_path)
    with raise_as_bug():
        assert sum(count_rows(path) for partition in partitions for path in partition.glob("part-*")) in (0, 50, 75)


NULL_PARTITION_FAILURE = mark_open_bug("pyarrow cannot unify partition dictionaries with nulls")


@pytest.mark.parametrize(
    "options", [{"partitioning": ds.partitioning(flavor="hive")}, pytest.param({}, marks=NULL_PARTITION_FAILURE)]
)
def test_pandas_reads_a_partition_with_an_empty_value(cluster, tmp_path, options):
    schema, dataset = {"label": "string(8)"}, f"labels_{len(options)}"
    cluster.ingest_table(dataset, build_table(schema, {"label": ["", "a"]}), schema)
    cluster.run_batch([make_sort_job(dataset, key=["label"], partition_by=["label"])], tmp_path)
    with raise_as_bug(pa.ArrowInvalid):
        frame = pd.read_parquet(tmp_path / "sorted", **options)
    assert sorted(frame["label"]) == ["", "a"]
