"""Full disks block neither the commands that free them, nor ingest into the other disks."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.disks import fill_disk, get_mounted_directory, limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.storage import (
    DAY_MS,
    SCHEMA,
    assert_dataset_equals,
    build_sort_job,
    configure_storage,
    expire_before,
    generate_rows,
    ingest_rows,
    list_groups,
    read_parts,
    select_from,
)

DISK_BYTES = 32 << 20
BELOW_RESERVE_BYTES = DISK_BYTES * 19 // 1000
SECOND_DAY = "1970-01-02T00:00:00Z"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    mount_small_disks(cluster, cluster.list_process_ids("worker"), str(DISK_BYTES))
    return cluster


def test_drop_frees_disks_without_a_free_block(cluster):
    # The commit records of these drops exceed the unused end of a disk block.
    names = [f"dataset_{index:040}" for index in range(20)]
    for name in names:
        ingest_rows(cluster, name, generate_rows(20_000, seed=1))
    cluster.wait_until_healthy()
    limit_free_space(cluster, 0)
    for name in names:
        cluster.run_command("dataset", "drop", name)
        for worker_id in cluster.list_process_ids("worker"):
            directory = get_mounted_directory(cluster, worker_id)
            wait_until(lambda path=directory: shutil.disk_usage(path).free > 64 << 10, f"{name} is deleted")
            with contextlib.suppress(OSError):
                (directory / f"filler-{name}").write_bytes(bytes(1 << 20))


@pytest.mark.parametrize("fault", ["full_disk", "write_error"])
def test_recorders_that_cannot_write_are_replaced(start_cluster, fault):
    cluster = start_cluster(9, options=["--racks", 3])
    recorder_ids = ["worker-0", "worker-1", "worker-6"]
    if fault == "full_disk":
        mount_small_disks(cluster, recorder_ids, "8m")
    tables = [generate_rows(100, seed) for seed in range(13)]
    ingest_rows(cluster, "t", tables[0])
    cluster.wait_until_healthy()
    for worker_id in recorder_ids:
        if fault == "full_disk":
            fill_disk(cluster, worker_id)
        else:
            cluster.set_failpoint("commit_record.before_write", "disk_full", worker_id)
    for table in tables[1:]:
        ingest_rows(cluster, "t", table)
    assert_dataset_equals(cluster, "t", tables)


def test_a_link_log_expires_within_the_reserve(cluster):
    schema = {"time": "timestamp", "src_device": "u64", "dst_device": "u64"}
    devices = np.arange(1000)
    # All links go up on the first day, and the first 600 go down again.
    for time, sign, count in [(0, 1, 1000), (1, -1, 600)]:
        columns = {"time": np.full(count, time), "src_device": devices[:count], "dst_device": devices[:count] + 1}
        cluster.ingest_table("t", build_table(schema, columns, sign), schema)
    cluster.wait_until_healthy()
    limit_free_space(cluster, BELOW_RESERVE_BYTES)
    cluster.run_command("dataset", "expire", "t", "--before", SECOND_DAY)
    output_directory = cluster.create_path()
    cluster.run_batch([build_sort_job("t")], output_directory)
    parts = read_parts(output_directory / "all")
    rows = [row for part in parts for row in part.to_pylist()]
    expected = [(device, 1) for device in range(1000)] + [(device, -1) for device in range(600)]
    assert sorted((row["src_device"], row["sign"]) for row in rows) == sorted(expected)
    assert cluster.run_json("dataset", "describe", "t")["first_time"] == "1970-01-01T23:59:59.999Z"


def ingest_mixed_days(cluster, row_count=200_000, free_bytes=580_000):
    """Store segments that each span two days, and fill the disks. Return the records."""
    table = generate_rows(row_count, seed=1, day_count=2).sort_by("value")
    ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    limit_free_space(cluster, free_bytes)
    return table


def remove_fillers(cluster):
    """Reverse limit_free_space, so that an export has space for its shuffle."""
    for worker_id in cluster.list_process_ids("worker"):
        (get_mounted_directory(cluster, worker_id) / "filler").unlink()

    def is_reported():
        workers = cluster.run_json("storage", "status")["workers"]
        return all(worker["free_disk_bytes"] > DISK_BYTES / 3 for worker in workers)

    wait_until(is_reported, "the workers report their free space")


def read_leader_log(cluster):
    return (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


def list_stored_ids(cluster, worker_id):
    directory = get_mounted_directory(cluster, worker_id)
    return {path.stem for pattern in ["segments/*", "groups/*", "trash/*"] for path in directory.glob(pattern)}


def wait_for_collection(cluster):
    """Wait until each worker has the live groups of dataset t and no others, so that its free space is constant."""

    def is_collected():
        expected_ids = {group["id"] for group in list_groups(cluster)}
        return all(list_stored_ids(cluster, name) == expected_ids for name in cluster.list_process_ids("worker"))

    wait_until(is_collected, "the replaced groups are deleted")


def test_an_expiry_rewrites_more_than_the_free_space(cluster):
    table = ingest_mixed_days(cluster, 1_000_000, BELOW_RESERVE_BYTES)
    expected = select_from(table, 1)
    assert expire_before(cluster, "t", 1)["removed_record_count"] == len(table) - len(expected)
    cluster.wait_until_healthy()
    remove_fillers(cluster)
    assert_dataset_equals(cluster, "t", [expected])


def test_a_deletion_rewrites_more_than_the_free_space(cluster):
    table = ingest_mixed_days(cluster)
    cluster.run_command("dataset", "delete", "t", "--where", f"time < '{SECOND_DAY}'")
    assert "rows_separated" in read_leader_log(cluster)
    cluster.wait_until_healthy()
    remove_fillers(cluster)
    assert_dataset_equals(cluster, "t", [select_from(table, 1)])


@pytest.mark.parametrize("failpoint", ["separation.before_commit", "rewrite.before_commit"])
def test_an_expiry_on_full_disks_is_atomic_across_a_leader_crash(cluster, failpoint):
    table = ingest_mixed_days(cluster)
    configure_storage(cluster, upload_lease_seconds=2, quarantine_seconds=1)  # For the first leader's files.
    gate = FailpointGate(cluster, "separation.before_commit")
    process = cluster.start_command("dataset", "expire", "t", "--before", SECOND_DAY)
    gate.wait_for_thread()
    process.kill()
    process.communicate()
    failpoint_path = cluster.set_failpoint(failpoint, "once crash")
    gate.release_thread()
    cluster.wait_for_failpoint(failpoint_path)
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    description = cluster.run_json("dataset", "describe", "t")
    assert (description["record_count"], description["watermark"]) == (len(table), None)
    expected = select_from(table, 1)
    assert expire_before(cluster, "t", 1)["removed_record_count"] == len(table) - len(expected)
    remove_fillers(cluster)
    assert_dataset_equals(cluster, "t", [expected])


def test_a_job_reads_every_record_during_an_expiry_on_full_disks(cluster):
    table = ingest_mixed_days(cluster)
    gate = FailpointGate(cluster, "separation.before_commit")
    process = cluster.start_command("dataset", "expire", "t", "--before", SECOND_DAY)
    gate.wait_for_thread()
    cluster.set_failpoint("separation.suspend", "enable")
    gate.release_thread()
    remove_fillers(cluster)
    assert "rows_separated" in read_leader_log(cluster)
    assert_dataset_equals(cluster, "t", [table])
    cluster.clear_failpoints()
    cluster.finish_command(process)
    assert_dataset_equals(cluster, "t", [select_from(table, 1)])


def test_an_expiry_separates_no_segment_that_a_batch_keeps(cluster):
    table = ingest_mixed_days(cluster)
    manifest_path = cluster.write_json({"jobs": [build_sort_job("t") | {"rounds": 1}]})
    cluster.run_command("run", manifest_path, "--run-id", "refused", expected_status=3)
    gate = FailpointGate(cluster, "separation.suspend")
    process = cluster.start_command("dataset", "expire", "t", "--before", SECOND_DAY)
    for _ in range(20):  # Each pass could commit a step.
        gate.wait_for_thread()
        previous_gate, gate = gate, FailpointGate(cluster, "separation.suspend")
        previous_gate.release_thread()
    gate.wait_for_thread()
    assert "rows_separated" not in read_leader_log(cluster)
    gate.release_thread()
    cluster.run_command("batch", "delete", "refused")
    cluster.finish_command(process)
    remove_fillers(cluster)
    assert_dataset_equals(cluster, "t", [select_from(table, 1)])


def test_an_expiry_on_full_disks_finishes_beside_short_jobs(cluster):
    table = ingest_mixed_days(cluster)
    process = cluster.start_command("dataset", "expire", "t", "--before", SECOND_DAY)

    def run_jobs():
        while process.poll() is None:
            (report,) = cluster.run_batch([{"name": "count", "kind": "totals", "dataset": "t"}])["jobs"]
            assert report["result"]["rows"][0]["count"] in (len(table), len(select_from(table, 1)))

    with ThreadPoolExecutor(6) as executor:
        for future in [executor.submit(run_jobs) for _ in range(6)]:
            future.result()
    cluster.finish_command(process)


def test_an_expiry_rewrites_groups_that_exceed_the_free_space(cluster):
    # Some members lose all their rows, some none, and the others half.
    random = np.random.default_rng(1)
    noon = DAY_MS // 2
    tables = [
        build_table(SCHEMA, {"time": random.integers(*times, 30_000), "value": random.integers(0, 2**63, 30_000)})
        for times in [(0, DAY_MS), (0, noon), (0, DAY_MS), (noon, DAY_MS), (0, DAY_MS)] * 3
    ]
    for table in tables:
        ingest_rows(cluster, "t", table)
    configure_storage(cluster, groups_per_worker=1)
    cluster.run_command("dataset", "compact", "t")
    assert any(group["segment_count"] > 1 for group in list_groups(cluster))
    wait_for_collection(cluster)
    limit_free_space(cluster, BELOW_RESERVE_BYTES)
    cluster.run_command("dataset", "expire", "t", "--before", "1970-01-01T12:00:00Z")
    remove_fillers(cluster)
    assert_dataset_equals(cluster, "t", [select_from(table, day=0.5) for table in tables])


def test_an_undo_rewrites_more_than_the_free_space(cluster):
    # The first ingest has one block and segment per day, which compaction merges with that day's other ingests.
    tables = [pa.concat_tables(generate_rows(4096, seed=day, first_day=day) for day in range(3))]
    tables += [generate_rows(12_288, seed, first_day=seed % 3) for seed in range(3, 9)]
    for index, table in enumerate(tables):
        ingest_rows(cluster, "t", table, "--batch-id", index)
    cluster.run_command("dataset", "compact", "t")
    wait_for_collection(cluster)
    limit_free_space(cluster, max(group["size_bytes"] for group in list_groups(cluster)) + (96 << 10))
    assert cluster.run_json("dataset", "undo", "t", 0)["removed_record_count"] == len(tables[0])
    assert "rows_separated" in read_leader_log(cluster)
    remove_fillers(cluster)
    assert_dataset_equals(cluster, "t", tables[1:])


def test_an_expiry_needs_no_third_copy_on_disks_just_above_their_reserve(start_cluster):
    cluster = start_cluster(4)
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "16m")
    tables = [generate_rows(10_000, seed).sort_by("value") for seed in range(30)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    cluster.run_command("dataset", "compact", "t")
    cluster.wait_until_healthy()
    wait_until(
        lambda: sum(len(list_stored_ids(cluster, name)) for name in worker_ids) == 3 * len(list_groups(cluster)),
        "the replaced groups are deleted",
    )
    for worker_id in worker_ids[2:]:
        fill_disk(cluster, worker_id, 400_000)  # The reserve is 335,544 bytes.
    result = cluster.run_json("dataset", "expire", "t", "--before", "1970-01-01T03:00:00Z")
    assert result["removed_record_count"] == sum(len(table) - len(select_from(table, 1 / 8)) for table in tables)
