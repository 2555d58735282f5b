"""Repair, scrubbing, orphan collection and rebalancing."""

import time

import pytest
from support.cluster import wait_until
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    count_copies,
    count_copies_after_decommission,
    generate_rows,
    ingest_rows,
    list_segment_files,
    measure_stored_bytes,
    read_if_present,
    restart_worker,
    wait_for_copies,
)


def test_dead_worker_is_repaired_and_trimmed_on_return(start_cluster):
    cluster = start_cluster(worker_count=4)
    table = generate_rows(300_000, seed=1)
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    cluster.wait_until_healthy()  # The leader replaces a copy at once if its worker dies before reporting it.
    configure_storage(cluster, repair_grace_seconds=3600)
    lost_count = len(list_segment_files(cluster, "worker-3"))
    cluster.kill_process("worker-3")
    wait_until(lambda: cluster.get_status()["under_replicated_segment_count"] == lost_count, "the loss is reported")
    assert set(count_copies(cluster).values()) == {3}
    configure_storage(cluster, repair_grace_seconds=1)
    wait_for_copies(cluster, 3, ["worker-0", "worker-1", "worker-2"])
    cluster.start_process("worker-3")
    wait_for_copies(cluster, 3)
    assert_dataset_equals(cluster, "t", [table])


def test_repair_keeps_to_its_rate(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100_000, seed=1))
    wait_for_copies(cluster, 3)
    configure_storage(cluster, repair_bytes_per_second=measure_stored_bytes(cluster, "worker-0") // 3)
    start_time = time.monotonic()
    restart_worker(cluster, "worker-0")
    wait_for_copies(cluster, 3)
    assert time.monotonic() - start_time > 2.9


def test_empty_and_old_disks_are_reconciled(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(20_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    ingest_rows(cluster, "dropped", tables[0])
    wait_for_copies(cluster, 3)
    cluster.kill_process("worker-0")
    backup_directory = cluster.copy_data_directory("worker-0")
    cluster.start_process("worker-0")
    ingest_rows(cluster, "t", tables[1])
    cluster.run_command("dataset", "drop", "dropped")
    wait_for_copies(cluster, 3)
    orphan_name = f"{1:016x}.segment"
    (backup_directory / "segments" / orphan_name).write_text("The catalog never knew this file.")
    restart_worker(cluster, "worker-0", backup_directory)
    restart_worker(cluster, "worker-1")
    wait_for_copies(cluster, 3)
    cluster.kill_process("worker-2")
    assert_dataset_equals(cluster, "t", tables)
    assert orphan_name in [path.name for path in list_segment_files(cluster, "worker-0", "quarantine")]
    configure_storage(cluster, quarantine_seconds=1)
    wait_until(lambda: not list_segment_files(cluster, directory="quarantine"), "the quarantine is emptied")


@pytest.mark.parametrize("detector", ["reader", "scrubber"])
def test_damaged_copies_are_replaced(start_cluster, detector):
    cluster = start_cluster(worker_count=2)
    table = generate_rows(400_000, seed=2)
    ingest_rows(cluster, "t", table)
    contents = {path: path.read_bytes() for path in list_segment_files(cluster, "worker-0")}
    for index, (path, content) in enumerate(contents.items()):
        middle = len(content) // 2
        path.write_bytes(content[:middle] + (bytes([content[middle] ^ 1]) + content[middle + 1 :]) * (index % 2))

    def count_repaired_files():
        return sum(read_if_present(path) == content for path, content in contents.items())

    if detector == "reader":
        assert_dataset_equals(cluster, "t", [table])
        wait_until(count_repaired_files, "a file that the job read is repaired")
    else:
        configure_storage(cluster, scrub_interval_seconds=1)
        wait_until(lambda: count_repaired_files() == len(contents), "every file is repaired")


def test_data_moves_to_an_empty_worker_and_off_a_decommissioned_one(start_cluster):
    cluster = start_cluster(worker_count=4)
    cluster.kill_process("worker-3")
    tables = [generate_rows(100_000, seed) for seed in range(8)]
    for table in tables:
        ingest_rows(cluster, "t", table, "--replicas", 2)
    cluster.start_process("worker-3")
    share_bytes = 2 * cluster.run_json("dataset", "describe", "t")["size_bytes"] / 4
    wait_until(
        lambda: measure_stored_bytes(cluster, "worker-3") >= 0.75 * share_bytes, "worker-3 has most of its share"
    )
    wait_for_copies(cluster, 2)
    assert count_copies_after_decommission(cluster, "worker-0", ["worker-1", "worker-2", "worker-3"]) >= 2
    assert_dataset_equals(cluster, "t", tables)
