"""Open bugs of incremental sorts, ingest and retention. Each has a note in journal/."""

import json
import signal
import time

import numpy as np
import pyarrow.parquet as pq
import pytest
from support.cluster import read_process_state, wait_until
from support.daily_log import SCHEMA as DAILY_LOG_SCHEMA
from support.daily_log import generate_records
from support.data import build_table
from support.http_api import send_request
from support.storage import SCHEMA, finish_ingest, generate_rows, ingest_rows


def mark_open_bug(journal_name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{journal_name}.md")


def build_incremental_sort(name, key, **fields):
    job = {"name": name, "kind": "sort", "dataset": "t", "key": key, "partition_by": ["time/1d"], "incremental": True}
    return job | fields


def list_parts(directory):
    return [directory / part["file"] for part in json.loads((directory / "_manifest.json").read_text())["parts"]]


def start_paused_file_ingest(cluster, path, *options):
    """Return the process of an ingest of `path` without --schema, once it has stopped before its commit."""
    cluster.set_failpoint("ingest.before_commit", "once pause")
    process = cluster.start_command("ingest", "t", path, "--json", *options)
    wait_until(lambda: read_process_state(process.pid) == "T", "the ingest stops at ingest.before_commit")
    return process


def get_record_count(cluster):
    return cluster.run_json("dataset", "describe", "t")["record_count"]


@mark_open_bug("shared-scan-exports-half-of-cancelled-pair")
def test_net_sort_with_a_missing_part_omits_a_day_that_cancels(start_cluster):
    cluster = start_cluster()
    directory = cluster.create_path()
    net_job = build_incremental_sort("net", ["value"], net=True, on_unmatched="keep")
    other_job = build_incremental_sort("other", ["time"])
    cancelled_row = generate_rows(1, seed=2, first_day=1)
    ingest_rows(cluster, "t", generate_rows(100, seed=1))
    ingest_rows(cluster, "t", cancelled_row, "--batch-id", "record")
    cluster.run_batch([net_job, other_job], directory)
    ingest_rows(cluster, "t", cancelled_row, "--batch-id", "retraction", "--retract")
    cluster.run_batch([net_job], directory)
    for name in ("net", "other"):
        list_parts(directory / name)[0].unlink()

    cluster.run_batch([net_job, other_job], directory)

    signs = [sign for path in list_parts(directory / "net") for sign in pq.ParquetFile(path).read()["sign"].to_pylist()]
    assert signs == [1] * 100


@mark_open_bug("missing-parts-in-key-windows-fail-verification")
def test_missing_parts_are_recomputed_in_key_windows(start_cluster):
    cluster = start_cluster(2)
    directory = cluster.create_path()
    table = generate_records(np.random.default_rng(1), days=[0], record_count=300_000)
    cluster.ingest_table("t", table, DAILY_LOG_SCHEMA, "--sort-key", "port,flow")
    cluster.set_failpoint("sort.force_windows", "enable")
    # Only `port` is common to the job's order and the storage order, so each window boundary is a key of many rows.
    job = build_incremental_sort("sort", ["port", "bytes"])
    cluster.run_batch([job], directory)
    for path in list_parts(directory / "sort")[:-1]:
        path.unlink()

    (report,) = cluster.run_batch([job], directory, expected_status=None)["jobs"]

    assert report["error"] is None


@mark_open_bug("added-column-defeats-skip-stored")
def test_skip_stored_detects_a_commit_with_the_previous_schema(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(1, seed=1))
    path = cluster.write_table(generate_rows(100, seed=2))
    first_process = start_paused_file_ingest(cluster, path, "--batch-id", "first")
    cluster.run_command("dataset", "add-column", "t", "site", "--type", "u8", "--default", 0)
    second_process = start_paused_file_ingest(cluster, path, "--skip-stored")
    first_process.send_signal(signal.SIGCONT)
    finish_ingest(cluster, first_process)
    second_process.send_signal(signal.SIGCONT)
    cluster.finish_command(second_process, expected_status=None)

    assert get_record_count(cluster) == 101


@mark_open_bug("repeated-expiry-returns-earlier-result")
def test_equal_relative_expiry_after_an_uncollected_one_removes_records(start_cluster):
    cluster = start_cluster()
    worker_ids = [f"worker-{index}" for index in range(3)]

    def send_expiry():
        return json.loads(send_request(cluster, "post", "/v1/datasets/t/expire", {"before": "now-1s"})[1])

    def ingest_times(times):
        ingest_rows(cluster, "t", build_table(SCHEMA, {"time": times, "value": range(len(times))}))

    # The records are on both sides of the bound, so the expiry needs a worker to rewrite their segment.
    start_ms = int(time.time() * 1000)
    ingest_times([start_ms - 10_000, start_ms + 1_800_000])
    cluster.pause_processes(worker_ids)
    response = send_expiry()
    for worker_id in worker_ids:
        cluster.resume_process(worker_id)
    if response != {"is_finished": False}:
        pytest.fail(f"the first expiry ended while all workers were paused: response={response}")
    wait_until(lambda: get_record_count(cluster) == 1, "the first expiry commits")
    ingest_ms = int(time.time() * 1000)
    ingest_times([ingest_ms] * 100)
    wait_until(lambda: time.time() * 1000 > ingest_ms + 2500, "the new records are below the bound")

    wait_until(lambda: send_expiry()["is_finished"], "the second expiry ends")

    assert get_record_count(cluster) == 1


@mark_open_bug("retraction-recreates-dropped-dataset")
def test_retraction_that_overlaps_a_drop_creates_no_dataset(start_cluster):
    cluster = start_cluster()
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table)
    process = start_paused_file_ingest(cluster, cluster.write_table(table), "--retract")
    cluster.run_command("dataset", "drop", "t")
    process.send_signal(signal.SIGCONT)
    cluster.finish_command(process, expected_status=None)

    assert cluster.run_json("dataset", "list")["datasets"] == []


@mark_open_bug("manifest-checksum-omits-addresses")
def test_export_keeps_nothing_after_an_edit_of_the_address_encoding(start_cluster):
    cluster = start_cluster()
    directory, random = cluster.create_path(), np.random.default_rng(1)
    batch_path = cluster.write_json({"jobs": [build_incremental_sort("sort", ["host"])]})
    cluster.ingest_table("t", generate_records(random, days=[0], record_count=100), DAILY_LOG_SCHEMA)
    cluster.run_command("run", batch_path, "--output", directory, "--addresses", "text")
    manifest_path = directory / "sort/_manifest.json"
    manifest = json.loads(manifest_path.read_text())
    del manifest["addresses"]
    manifest_path.write_text(json.dumps(manifest))
    cluster.ingest_table("t", generate_records(random, days=[1], record_count=100), DAILY_LOG_SCHEMA)

    cluster.run_command("run", batch_path, "--output", directory)

    assert len({pq.read_schema(path).field("host").type for path in list_parts(directory / "sort")}) == 1
