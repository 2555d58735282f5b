"""Undo, expiry, compaction and dropping, and their effect on snapshots and disk use."""

import re
import signal

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.data import set_signs
from support.storage import (
    SCHEMA,
    assert_dataset_equals,
    build_sort_job,
    configure_storage,
    count_rows,
    expire_before,
    finish_ingest,
    generate_rows,
    ingest_rows,
    list_segment_files,
    read_parts,
    select_from,
    start_ingest,
    start_paused_ingest,
    wait_for_copies,
)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(memory="32MiB")


def test_drop_frees_the_name_and_the_disk(cluster):
    table = generate_rows(20_000, seed=1)
    ingest_rows(cluster, "dropped", table, "--batch-id", "a")
    description = cluster.run_json("dataset", "describe", "dropped")
    assert (description["record_count"], description["batches"][0]["batch_id"]) == (20_000, "a")
    assert "dropped" in cluster.run_command("dataset", "list").stdout
    assert cluster.run_json("dataset", "drop", "dropped")["removed_record_count"] == 20_000
    cluster.run_command("dataset", "describe", "dropped", expected_status=1)
    assert ingest_rows(cluster, "dropped", table[:7], "--batch-id", "a")["duplicate"] is False
    assert_dataset_equals(cluster, "dropped", [table[:7]])
    wait_for_copies(cluster, 3)


def test_expiry_takes_retractions_along_and_skips_late_rows(cluster):
    table = generate_rows(60_000, seed=2, day_count=6)
    retractions = set_signs(table.take(np.random.default_rng(1).permutation(5000) * 12), -1)
    ingest_rows(cluster, "expired", table)
    ingest_rows(cluster, "expired", retractions)
    expected = [select_from(table, 3), select_from(retractions, 3)]
    assert expire_before(cluster, "expired", 3)["removed_record_count"] == 65_000 - sum(map(len, expected))
    assert expire_before(cluster, "expired", 2)["removed_record_count"] == 0
    late = generate_rows(10_000, seed=3, first_day=2, day_count=2)
    receipt = ingest_rows(cluster, "expired", late, "--batch-id", "late")
    expected.append(select_from(late, 3))
    assert (receipt["record_count"], receipt["expired_record_count"]) == (
        len(expected[-1]),
        len(late) - len(expected[-1]),
    )
    assert ingest_rows(cluster, "expired", late, "--batch-id", "late") == receipt | {"duplicate": True}
    assert_dataset_equals(cluster, "expired", expected)
    result = cluster.run_command("dataset", "expire", "expired", "--before", "2999-01-01", expected_status=2)
    assert "future" in result.stderr


def test_expiry_applies_to_an_ingest_in_flight(start_cluster):
    cluster = start_cluster()
    table = generate_rows(60_000, seed=4, day_count=4)
    ingest_rows(cluster, "t", table[:0])
    process = start_paused_ingest(cluster, "t", table, "--batch-id", "a")
    expire_before(cluster, "t", 2)
    process.send_signal(signal.SIGCONT)
    assert finish_ingest(cluster, process)["record_count"] == len(select_from(table, 2))
    assert_dataset_equals(cluster, "t", [select_from(table, 2)])
    wait_for_copies(cluster, 3)
    cluster.run_command("dataset", "undo", "t", "a")
    assert_dataset_equals(cluster, "t", [])


@pytest.mark.parametrize("action", ["crash", "pause", "error"])
def test_expiry_survives_a_worker_fault_during_a_rewrite(start_cluster, action):
    cluster = start_cluster()
    table = generate_rows(30_000, seed=4, day_count=4)
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    failpoint_path = cluster.set_failpoint("rewrite.before_task", f"once {action}")
    expected = select_from(table, 2)
    assert expire_before(cluster, "t", 2)["removed_record_count"] == len(table) - len(expected)
    assert not failpoint_path.exists()
    assert_dataset_equals(cluster, "t", [expected])


def test_batches_can_be_undone_after_automatic_compaction_and_expiry(cluster):
    tables = {index: generate_rows(50 + index, seed=index, day_count=4) for index in range(70)}
    for first_index in range(0, 70, 10):
        indexes = range(first_index, first_index + 10)
        for process in [start_ingest(cluster, "small", tables[index], "--batch-id", index) for index in indexes]:
            finish_ingest(cluster, process)
    wait_until(lambda: cluster.run_json("dataset", "describe", "small")["segment_count"] < 10, "segments are merged")
    assert cluster.run_json("dataset", "undo", "small", 5)["removed_record_count"] == len(tables[5])
    assert cluster.run_json("dataset", "undo", "small", 5)["removed_record_count"] == 0
    error = ingest_rows(cluster, "small", tables.pop(5), "--batch-id", 5, expected_status=2)["error"]
    assert "was undone" in error["message"]
    expire_before(cluster, "small", 1)
    cluster.run_command("dataset", "undo", "small", 40)
    del tables[40]
    assert_dataset_equals(cluster, "small", [select_from(table, 1) for table in tables.values()])
    wait_for_copies(cluster, 3)


def test_net_compaction_keeps_net_counts(cluster):
    table = generate_rows(40_000, seed=5)
    unmatched = set_signs(generate_rows(10, seed=6), -1)
    ingest_rows(cluster, "net", pa.concat_tables([table, table[:100]]), "--batch-id", "a")
    ingest_rows(cluster, "net", pa.concat_tables([set_signs(table[50:30_000], -1), unmatched]))
    assert cluster.run_json("dataset", "compact", "net", "--net")["removed_record_count"] == 2 * 29_950
    assert_dataset_equals(cluster, "net", [table[:100], table[:50], table[30_000:], unmatched])
    assert "cannot be undone" in cluster.run_command("dataset", "undo", "net", "a", expected_status=1).stderr
    wait_for_copies(cluster, 3)


def test_pinned_snapshot_outlives_removal_and_a_leader_restart(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(30_000, seed, day_count=2) for seed in range(2)]
    for index, table in enumerate(tables):
        ingest_rows(cluster, "t", table, "--batch-id", index)
    ingest_rows(cluster, "unpinned", tables[0][:1])
    cluster.run_command("dataset", "drop", "unpinned")
    wait_for_copies(cluster, 3)
    files = list_segment_files(cluster)
    # The batch holds its snapshot until its output is exported, and its client is paused before that.
    path = cluster.set_failpoint("export.before_fetch", "once pause")
    directory = cluster.create_path()
    process = cluster.start_batch([build_sort_job("t")], directory)
    cluster.wait_for_failpoint(path)
    cluster.run_command("dataset", "undo", "t", 0)
    expire_before(cluster, "t", 1)
    cluster.run_command("dataset", "drop", "t")
    for process_id in [cluster.wait_for_leader(), *cluster.list_process_ids("worker")]:
        cluster.kill_process(process_id)
        cluster.start_process(process_id)
    assert all(file.exists() for file in files)
    process.send_signal(signal.SIGCONT)
    cluster.finish_batch(process)
    assert count_rows(read_parts(directory / "all")) == count_rows(tables)
    wait_until(lambda: not list_segment_files(cluster), "the released segments are deleted")


@pytest.mark.parametrize(("column_count", "column_bytes"), [(1, 64), (4, 1000)])
def test_rewrites_beside_a_sort_stay_within_the_memory_cap(start_cluster, column_count, column_bytes):
    cluster = start_cluster(2, "32MiB")
    random = np.random.default_rng(1)
    row_count = (64 << 20) // (column_count * column_bytes)
    # Shuffled times make each expiry rewrite every segment.
    table = generate_rows(row_count, seed=1, day_count=1000).take(random.permutation(row_count))
    payload_schema = {f"payload{index}": f"bytes({column_bytes})" for index in range(column_count)}
    for name in payload_schema:
        buffers = [None, pa.py_buffer(random.bytes(row_count * column_bytes))]
        table = table.append_column(name, pa.Array.from_buffers(pa.binary(column_bytes), row_count, buffers))
    cluster.ingest_files("t", [cluster.write_table(table)], "--schema", cluster.write_schema(SCHEMA | payload_schema))
    process = cluster.start_batch([build_sort_job("t") | {"name": name, "key": [name]} for name in SCHEMA])
    day = 0
    while day < 2 or (process.poll() is None and day < 6):
        day += 1
        assert expire_before(cluster, "t", day)["removed_record_count"] > 0
    jobs = cluster.finish_batch(process)["jobs"]
    # A retry can hide a lack of memory, so no attempt may fail. A host that stalls a worker loses its attempts.
    # Each counts four times at most: its loss, its repetition on both workers, and its replacement as a source.
    leader_log = (cluster.cluster_directory / "logs/coordinator-0.log").read_text()
    lost_attempt_count = sum(map(int, re.findall(r"attempts_lost .* count=(\d+)", leader_log)))
    retry_count = max(entry["retry_count"] for job in jobs for entry in job["round_details"])
    assert "attempt_failed" not in leader_log and retry_count <= 4 * lost_attempt_count, leader_log
    assert cluster.run_json("dataset", "describe", "t")["record_count"] == len(select_from(table, day))
    assert not any("alloc" in path.read_text() for path in cluster.cluster_directory.glob("logs/worker*"))
    cluster.check_peak_memory(32 << 20)


def test_thirty_nights_keep_disk_and_catalog_flat(start_cluster):
    cluster = start_cluster()
    configure_storage(cluster, batch_retention_count=5)
    tables, disk_sizes, catalog_sizes = [], [], []
    for night in range(30):
        tables.append(generate_rows(20_000, seed=night, first_day=night, day_count=2))
        ingest_rows(cluster, "t", tables[-1], "--batch-id", night)
        expire_before(cluster, "t", night - 2)
        status = cluster.run_json("storage", "status")
        catalog_sizes += [status["catalog_bytes"], *(worker["commit_record_bytes"] for worker in status["workers"])]
        if night % 10 == 9:
            wait_for_copies(cluster, 3)
            disk_sizes.append(sum(path.stat().st_size for path in list_segment_files(cluster)))
    assert max(disk_sizes) < 1.05 * min(disk_sizes)
    assert max(catalog_sizes) < 100_000
    assert cluster.run_json("dataset", "describe", "t")["batch_count"] == 5
    assert "retention limits" in cluster.run_command("dataset", "undo", "t", 0, expected_status=1).stderr
    assert_dataset_equals(cluster, "t", [select_from(table, 27) for table in tables])
