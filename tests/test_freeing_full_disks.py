"""Full disks block neither the commands that free them, nor ingest into the other disks."""

import contextlib
import shutil
import subprocess

import numpy as np
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.disks import fill_disk, get_mounted_directory, limit_free_space, mount_small_disks
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows, read_parts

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
    assert sorted(device for part in parts for device in part["src_device"].to_pylist()) == list(range(600, 1000))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an expiry writes all new segments before it frees any")
def test_an_expiry_rewrites_more_than_the_free_space(cluster):
    table = generate_rows(1_000_000, seed=1, day_count=2)
    ingest_rows(cluster, "t", table.sort_by("value"))
    cluster.wait_until_healthy()
    limit_free_space(cluster, BELOW_RESERVE_BYTES)
    process = cluster.start_command("dataset", "expire", "t", "--before", SECOND_DAY)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=15)
    process.kill()
    process.communicate()
    assert process.returncode == 0
