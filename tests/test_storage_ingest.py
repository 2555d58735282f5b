"""Ingest is atomic, idempotent and durable, also under faults."""

import signal
import subprocess

import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    count_copies,
    finish_ingest,
    generate_rows,
    ingest_rows,
    list_segment_files,
    start_ingest,
    start_paused_ingest,
    wait_for_copies,
)


@pytest.fixture(scope="module")
def replicated_cluster(start_module_cluster):
    return start_module_cluster(worker_count=4, coordinator_count=3)


def test_repeated_batch_id_compares_the_multiset_of_records(cluster):
    table = generate_rows(30_000, seed=1)
    first = ingest_rows(cluster, "repeated", table, "--batch-id", "a")
    assert (first["record_count"], first["duplicate"]) == (30_000, False)
    reordered = pa.concat_tables([table[12_345:], table[:12_345]])
    repeat = ingest_rows(cluster, "repeated", reordered, "--batch-id", "a")
    assert repeat == first | {"duplicate": True}
    for other in (table[1:], pa.concat_tables([table[1:], table[1:2]])):
        error = ingest_rows(cluster, "repeated", other, "--batch-id", "a", expected_status=2)["error"]
        assert "already used for other records" in error["message"]
    assert ingest_rows(cluster, "repeated-elsewhere", table[:5], "--batch-id", "a")["duplicate"] is False
    assert_dataset_equals(cluster, "repeated", [table])


def test_concurrent_repeats_commit_once(cluster):
    table = generate_rows(20_000, seed=2)
    processes = [start_ingest(cluster, "concurrent", table, "--batch-id", "a") for _ in range(5)]
    receipts = [finish_ingest(cluster, process) for process in processes]
    assert sorted(receipt["duplicate"] for receipt in receipts) == [False, True, True, True, True]
    assert len({receipt["sequence"] for receipt in receipts}) == 1
    assert_dataset_equals(cluster, "concurrent", [table])
    wait_for_copies(cluster, 3)


def test_empty_batch_creates_the_dataset_and_fixes_its_schema(cluster):
    table = generate_rows(10, seed=3)
    assert ingest_rows(cluster, "empty", table[:0])["record_count"] == 0
    assert_dataset_equals(cluster, "empty", [])
    schema_path = cluster.write_schema({"time": "timestamp", "value": "i64"})
    result = cluster.run_command(
        "ingest", "empty", cluster.write_table(table), "--schema", schema_path, expected_status=2
    )
    assert "schema" in result.stderr


@pytest.mark.parametrize("options", [("../escape",), ("valid", "--replicas", 1), ("valid", "--batch-id", "x" * 257)])
def test_invalid_arguments_are_refused(cluster, options):
    ingest_rows(cluster, options[0], generate_rows(1, seed=1), *options[1:], expected_status=2)


def test_one_machine_refuses_ingest(start_cluster):
    error = ingest_rows(start_cluster(worker_count=1), "t", generate_rows(10, seed=1), expected_status=1)["error"]
    assert "2 machines" in error["message"]


def test_workers_hold_equal_shares(start_cluster):
    cluster = start_cluster(worker_count=5)
    ingest_rows(cluster, "t", generate_rows(5 * 4 * 32_768, seed=1), "--replicas", 2)
    wait_for_copies(cluster, 2)
    sizes = [worker["stored_bytes"] for worker in cluster.run_json("storage", "status")["workers"]]
    assert max(sizes) < 1.15 * min(sizes)


@pytest.mark.parametrize(
    ("role", "failpoint", "action"),
    [
        ("worker", "segment.before_sync", "crash"),
        ("worker", "segment.after_sync", "pause"),
        ("worker", "commit_record.before_write", "crash"),
        ("coordinator", "commit.before_catalog", "crash"),
        ("coordinator", "catalog.after_write", "pause"),
        ("coordinator", "commit.before_acknowledgement", "crash"),
    ],
)
def test_ingest_survives_a_fault_at_each_step(replicated_cluster, role, failpoint, action):
    cluster = replicated_cluster
    process_id = "worker-1" if role == "worker" else cluster.wait_for_leader()
    table = generate_rows(50_000, seed=4)
    path = cluster.set_failpoint(failpoint, f"once {action}", process_id)
    receipt = ingest_rows(cluster, failpoint, table)
    assert (receipt["record_count"], receipt["duplicate"]) == (50_000, False)
    cluster.wait_for_failpoint(path)
    assert_dataset_equals(cluster, failpoint, [table])
    cluster.kill_process(process_id)
    cluster.start_process(process_id)
    cluster.wait_until_healthy()


def test_copy_wiped_before_the_commit_does_not_count(start_cluster):
    cluster = start_cluster()
    table = generate_rows(50_000, seed=5)
    process = start_paused_ingest(cluster, "t", table, "--replicas", 2)
    cluster.kill_process("worker-0")
    cluster.replace_data_directory("worker-0")
    cluster.start_process("worker-0")
    assert min(count_copies(cluster).values()) == 1
    cluster.set_failpoint("repair.before_copy", "sleep 300")
    process.send_signal(signal.SIGCONT)
    finish_ingest(cluster, process)
    assert min(count_copies(cluster).values()) == 2
    assert_dataset_equals(cluster, "t", [table])


def test_disk_failures_yield_no_acknowledgement(start_cluster):
    cluster = start_cluster()
    table = generate_rows(20_000, seed=6)
    for failpoint, action in [("file.sync", "error"), ("file.write", "disk_full")]:
        cluster.set_failpoint(failpoint, action, "worker-0")
        ingest_rows(cluster, f"one-disk-{action}", table)
        cluster.set_failpoint(failpoint, action, "worker-1")
        error = ingest_rows(cluster, "two-disks", table, expected_status=1)["error"]
        assert "the batch is not stored" in error["message"]
        cluster.clear_failpoints()
    names = [dataset["name"] for dataset in cluster.run_json("dataset", "list")["datasets"]]
    assert names == ["one-disk-disk_full", "one-disk-error"]
    wait_for_copies(cluster, 3)


def test_acknowledgement_waits_for_two_commit_records(start_cluster):
    cluster = start_cluster()
    for worker_id in ("worker-0", "worker-1"):
        cluster.set_failpoint("commit_record.before_write", "error", worker_id)
    process = start_ingest(cluster, "t", generate_rows(100, seed=7))
    wait_until(lambda: cluster.run_json("dataset", "list")["datasets"], "the catalog has the batch")
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(timeout=1)
    cluster.clear_failpoints()
    assert finish_ingest(cluster, process)["duplicate"] is False


def test_expired_lease_collects_the_files_and_fails_the_commit(start_cluster):
    cluster = start_cluster()
    configure_storage(cluster, upload_lease_seconds=3)
    process = start_paused_ingest(cluster, "t", generate_rows(20_000, seed=8))
    wait_until(lambda: not list_segment_files(cluster), "the upload's files are deleted")
    process.send_signal(signal.SIGCONT)
    assert "expired" in finish_ingest(cluster, process, expected_status=1)["error"]["message"]
    assert cluster.run_json("dataset", "list")["datasets"] == []


def test_unused_upload_expires_and_is_not_handed_out(start_cluster):
    def count_open_uploads():
        return cluster.run_json("storage", "status")["open_upload_count"]

    cluster = start_cluster()
    tables = [generate_rows(100, seed) for seed in range(5)]
    for table in tables[:3]:
        ingest_rows(cluster, "rows", table)
        assert count_open_uploads() == 1  # Each ingest takes the upload that the previous commit opened.
    configure_storage(cluster, upload_lease_seconds=5)
    ingest_rows(cluster, "rows", tables[3])
    wait_until(lambda: count_open_uploads() == 0, "the spare upload expires")
    ingest_rows(cluster, "rows", tables[4])
    assert_dataset_equals(cluster, "rows", tables)
