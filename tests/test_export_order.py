"""A directory shows only its latest committed export."""

import os
import shutil

import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM
from support.data import build_table
from support.exports import make_sort_job, read_manifest, store_sort
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug
from tercet import Client

SCHEMA = {"n": "u64", "site": "string(8)"}
FULL_JOB = make_sort_job("numbers", key=["n"])
PREVIEW_JOB = FULL_JOB | {"where": "n < 10"}
PARTITIONED_JOB = FULL_JOB | {"partition_by": ["site"]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": range(100), "site": ["", "lyon"] * 50}), SCHEMA)
    return cluster


def count_rows(directory, pattern="**/*.parquet"):
    return sum(pq.read_metadata(path).num_rows for path in directory.glob(pattern))


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_repair_keeps_the_later_export_of_an_earlier_job(cluster, tmp_path, is_emptied):
    directory = tmp_path / "sorted"
    job_id = store_sort(cluster, FULL_JOB)["job_id"]
    batch_id = cluster.run_batch([PREVIEW_JOB], tmp_path)["batch_id"]
    replaced_manifest = read_manifest(directory)
    if is_emptied:
        shutil.rmtree(directory)
    cluster.run_command("export", job_id, "--output", directory)
    result = cluster.run_command("batch", "repair", batch_id, "--output", tmp_path)
    assert count_rows(directory) == 100
    assert job_id in result.stderr
    assert is_emptied or read_manifest(directory)["generation"] > replaced_manifest["generation"]


def start_uncommitted_export(cluster, directory, batch_id, job):
    cluster.run_batch([PREVIEW_JOB], directory)
    gate = FailpointGate(cluster, "export.before_commit")
    manifest_path = cluster.write_json({"jobs": [job]})
    process = cluster.start_command("run", manifest_path, "--run-id", batch_id, "--output", directory)
    gate.wait_for_thread()
    return gate, process


def test_a_recursive_pattern_matches_no_uncommitted_part(cluster, tmp_path):
    gate, process = start_uncommitted_export(cluster, tmp_path, "recursive", PARTITIONED_JOB)
    row_counts = [count_rows(tmp_path, pattern) for pattern in ("**/*.parquet", "**/part-*")]
    gate.release_thread()
    cluster.finish_command(process)
    assert row_counts == [10, 10]
    assert count_rows(tmp_path) == 100


def test_a_job_is_cancelled_while_its_client_hangs_before_the_commit(cluster, tmp_path):
    gate, process = start_uncommitted_export(cluster, tmp_path, "hanging", FULL_JOB)
    try:
        assert cluster.run_json("batch", "cancel", "hanging")["jobs"][0]["state"] == "aborted"
    finally:
        gate.release_thread()
    cluster.finish_command(process, expected_status=4)
    assert count_rows(tmp_path) == 10
    assert not list(tmp_path.glob("sorted/_staging-*"))


def test_read_output_adds_no_column_for_a_partition(cluster):
    job_id = store_sort(cluster, PARTITIONED_JOB)["job_id"]
    batches = list(Client(cluster.cluster_directory, TERCET_PROGRAM).read_output(job_id))
    assert {tuple(batch.schema.names) for batch in batches} == {("n", "site", "sign")}
    assert sorted(value for batch in batches for value in batch["n"].to_pylist()) == list(range(100))


@mark_open_bug("a replaced directory is emptied after 1 s")
def test_a_slow_listing_of_a_replaced_partition_is_complete(cluster, tmp_path):
    cluster.run_batch([PARTITIONED_JOB], tmp_path)
    with os.scandir(tmp_path / "sorted/site_value=lyon") as entries:
        cluster.run_batch([PARTITIONED_JOB], tmp_path)
        with raise_as_bug():
            assert list(entries)
