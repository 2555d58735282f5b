"""No receipt and no replacement of data rests on a copy that is missing."""

import contextlib
import json
import signal
import subprocess
import time

import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import wait_until
from support.disks import fill_disk, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.storage import (
    SCHEMA,
    assert_dataset_equals,
    configure_storage,
    count_copies,
    expire_before,
    finish_ingest,
    generate_rows,
    ingest_rows,
    kill_workers,
    list_segment_files,
    restart_worker,
    select_from,
    start_ingest,
    wait_for_copies,
)

REPAIR_TIMEOUT_SECONDS = 60
REWRITES = {
    "expire": ["expire", "t", "--before", "1970-01-02"],
    "compact": ["compact", "t"],
    "net": ["compact", "t", "--net"],
}


def list_holders(cluster):
    return [name for name in cluster.list_process_ids("worker") if list_segment_files(cluster, name)]


def count_new_copies_at(cluster, gate, old_names):
    """Return the lowest copy count of a new file at the moment when the leader reaches `gate`."""
    gate.wait_for_thread()
    counts = {count for name, count in count_copies(cluster).items() if name not in old_names}
    gate.release_thread()
    return min(counts)


@pytest.mark.parametrize(("operation", "replica_count"), [("expire", 3), ("expire", 5), ("compact", 3), ("net", 4)])
def test_a_rewrite_keeps_the_tolerance_of_lost_disks(start_cluster, operation, replica_count):
    cluster = start_cluster(6)
    ingest_rows(cluster, "t", generate_rows(10, seed=9), "--replicas", 2, "--batch-id", "trial")
    cluster.run_command("dataset", "undo", "t", "trial")
    tables = [generate_rows(500, seed, day_count=2) for seed in range(2)]
    for table in tables:
        ingest_rows(cluster, "t", table, "--replicas", replica_count)
    wait_for_copies(cluster, replica_count)
    old_names = set(count_copies(cluster))
    configure_storage(cluster, repair_bytes_per_second=1)  # No copy is completed after the commit.
    cluster.run_command("dataset", *REWRITES[operation])
    # The ID of a job's output starts with a digit of 4 or more.
    name = max(name for name in set(count_copies(cluster)) - old_names if name < "4")
    holder_ids = [worker_id for worker_id in list_holders(cluster) if name in count_copies(cluster, [worker_id])]
    assert len(holder_ids) >= replica_count
    for step in (cluster.kill_process, cluster.replace_data_directory):
        for worker_id in holder_ids[: replica_count - 1]:
            step(worker_id)
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", [select_from(table, int(operation == "expire")) for table in tables])


@pytest.mark.parametrize("fault", ["down", "failing"])
def test_an_expiry_does_not_need_a_faulty_third_machine(start_cluster, fault):
    cluster = start_cluster()
    table = generate_rows(1000, seed=1, day_count=2)
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    cluster.kill_process("worker-0") if fault == "down" else cluster.set_failpoint("file.write", "error", "worker-0")
    expire_before(cluster, "t", 1)
    cluster.clear_failpoints()
    assert_dataset_equals(cluster, "t", [select_from(table, 1)])


@pytest.mark.skipif(not has_network_namespaces(), reason="needs user namespaces and nft")
def test_an_expiry_does_not_need_a_rack_that_is_cut_off(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.close_cluster)
        cluster.start_cluster(12, "64MiB", 1, "--coordinators", 1, "--racks", 3)
        racks = {worker["id"]: worker["rack"] for worker in cluster.list_processes("worker")}
        table = generate_rows(1000, seed=1, day_count=2)
        ingest_rows(cluster, "t", table)
        wait_for_copies(cluster, 3)
        old_names = set(count_copies(cluster))
        other_ids = [worker_id for worker_id, rack in racks.items() if rack != "rack-2"]
        with contextlib.ExitStack() as partitions:
            for worker_id in racks.keys() - other_ids:
                partitions.enter_context(cluster.partition_process(worker_id, other_ids, "both"))
            gate = FailpointGate(cluster, "rewrite.before_commit")
            expiry = cluster.start_command("dataset", *REWRITES["expire"])
            gate.wait_for_thread()
            counts = [count for name, count in count_copies(cluster, other_ids).items() if name not in old_names]
            gate.release_thread()
            cluster.finish_command(expiry)
        assert max(counts) >= 3
        assert_dataset_equals(cluster, "t", [select_from(table, 1)])


@pytest.mark.parametrize("free_percent", [1.8, 0.8])
def test_an_expiry_runs_within_the_reserve_of_full_disks(start_cluster, free_percent):
    cluster = start_cluster()
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "16m")
    table = generate_rows(1000, seed=1, day_count=2)
    ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    for worker_id in worker_ids:
        fill_disk(cluster, worker_id, int(2**24 * free_percent / 100))
    wait_until(
        lambda: all(worker["free_disk_bytes"] < 2**20 for worker in cluster.run_json("storage", "status")["workers"]),
        "the workers report their full disks",
    )
    assert expire_before(cluster, "t", 1)["removed_record_count"] == len(table) - len(select_from(table, 1))


def test_an_index_file_is_committed_with_all_its_copies(start_cluster):
    cluster = start_cluster(7)
    for seed in range(2):
        ingest_rows(cluster, "t", generate_rows(10, seed))
    old_names = set(count_copies(cluster))
    gate = FailpointGate(cluster, "index.before_commit")
    configure_storage(cluster, index_buffer_entry_count=2)
    assert count_new_copies_at(cluster, gate, old_names) >= 5


def test_a_restored_ingest_keeps_its_replica_count(start_cluster):
    cluster = start_cluster(7)
    ingest_rows(cluster, "t", generate_rows(10, seed=9), "--replicas", 2, "--batch-id", "trial")
    cluster.run_command("dataset", "undo", "t", "trial")
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table, "--replicas", 3, "--batch-id", "lost")
    wait_for_copies(cluster, 3)
    holder_ids = list_holders(cluster)
    for step in (cluster.pause_process, cluster.kill_process, cluster.replace_data_directory):
        for worker_id in holder_ids:
            step(worker_id)
    cluster.run_command("cluster", "up")
    gate = FailpointGate(cluster, "rewrite.before_commit")
    process = start_ingest(cluster, "t", table, "--batch-id", "lost")
    assert count_new_copies_at(cluster, gate, ()) >= 3
    assert finish_ingest(cluster, process)["restored"]
    assert_dataset_equals(cluster, "t", [table])


def test_a_drop_during_a_restoring_repeat_loses_no_later_ingest(start_cluster):
    cluster = start_cluster(5)
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table, "--replicas", 2, "--batch-id", "first")
    wait_for_copies(cluster, 2)
    original_files = set(list_segment_files(cluster))
    kill_workers(cluster, list_holders(cluster))
    gate = FailpointGate(cluster, "rewrite.before_commit")
    repeat = start_ingest(cluster, "t", table, "--batch-id", "first")
    gate.wait_for_thread()
    restored_files = set(list_segment_files(cluster)) - original_files
    # The client's pending request times out on the leader, and its next one follows the drop.
    repeat.send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.8)
        gate.release_thread()
        cluster.run_command("dataset", "drop", "t")
    finally:
        repeat.send_signal(signal.SIGCONT)
    cluster.finish_command(repeat, expected_status=None)
    ingest_rows(cluster, "t", table, "--batch-id", "first")
    assert restored_files
    wait_until(lambda: not any(path.exists() for path in restored_files), "the dropped dataset's files are deleted")
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_the_receipt_of_a_quarantined_copy_does_not_count(start_cluster, has_new_leader):
    cluster = start_cluster()
    configure_storage(cluster, scrub_interval_seconds=1)
    table = generate_rows(400_000, seed=1)
    options = ["--schema", cluster.write_schema(SCHEMA), "--replicas", 2, "--threads", 1]
    process = subprocess.Popen(
        cluster.build_command("ingest", "t", "-", *options), env=cluster.environment, stdin=subprocess.PIPE, text=True
    )
    cluster.commands.append(process)
    rows = zip(table["time"].cast("int64").to_numpy().astype("datetime64[ms]"), table["value"].to_pylist(), strict=True)
    process.stdin.write("time,value\n" + "".join(f"{time}Z,{value}\n" for time, value in rows))
    process.stdin.flush()
    name = wait_until(
        lambda: [name for name, count in count_copies(cluster).items() if count >= 2], "a segment is uploaded"
    )[0]
    damaged_path, other_path, *_ = (path for path in list_segment_files(cluster) if path.name == name)
    damaged_path.write_bytes(b"damaged")
    wait_until(lambda: list_segment_files(cluster, directory="quarantine"), "the copy is quarantined")
    if has_new_leader:
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
    # A worker deletes the files of a dropped dataset only after calls to the leader that have reported the quarantine.
    old_names = set(count_copies(cluster))
    ingest_rows(cluster, "other", generate_rows(10, seed=2), "--replicas", 3)
    cluster.wait_until_healthy()
    other_name = max(set(count_copies(cluster)) - old_names)
    cluster.run_command("dataset", "drop", "other")
    wait_until(lambda: other_name not in count_copies(cluster), "every worker has called the leader")
    process.stdin.close()
    assert process.wait(cluster.timeout_seconds) == 0
    assert count_copies(cluster)[name] >= 2
    restart_worker(cluster, other_path.parents[1].name)
    assert_dataset_equals(cluster, "t", [table])


def test_a_repeat_fails_while_its_merged_records_have_no_copy(start_cluster):
    cluster = start_cluster(5)
    tables = [generate_rows(100, seed) for seed in range(2)]
    for index, table in enumerate(tables):
        ingest_rows(cluster, "t", table, "--batch-id", index, "--replicas", 2)
    cluster.run_command("dataset", "compact", "t")
    wait_for_copies(cluster, 2)
    holder_ids = list_holders(cluster)
    kill_workers(cluster, holder_ids)
    result = cluster.finish_command(start_ingest(cluster, "t", tables[0], "--batch-id", 0), expected_status=None)
    assert result.returncode != 0
    assert "start the workers that are down" in json.loads(result.stdout)["error"]["message"]
    cluster.start_process(holder_ids[0])
    assert ingest_rows(cluster, "t", tables[0], "--batch-id", 0)["duplicate"]
    assert_dataset_equals(cluster, "t", tables)


def test_a_repeat_of_netted_records_ignores_the_segments_of_other_datasets(start_cluster):
    cluster = start_cluster(5)
    table = generate_rows(100, seed=0)
    ingest_rows(cluster, "other", table, "--replicas", 2)
    wait_for_copies(cluster, 2)
    holder_ids = list_holders(cluster)
    ingest_rows(cluster, "t", table, "--batch-id", "first")
    cluster.run_command("dataset", "compact", "t", "--net")
    cluster.wait_until_healthy()
    kill_workers(cluster, holder_ids)
    assert ingest_rows(cluster, "t", table, "--batch-id", "first")["duplicate"]
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.parametrize("event", ["limit_removed", "holder_lost", "expiry"])
def test_a_rate_limited_copy_blocks_nothing(start_cluster, event):
    cluster = start_cluster()
    configure_storage(cluster, repair_bytes_per_second=1)
    ingest_rows(cluster, "t", generate_rows(1000, seed=1, day_count=2))
    wait_until(
        lambda: list(cluster.cluster_directory.glob("data/*/incoming/*")) or len(list_holders(cluster)) == 3,
        "the third copy starts",
    )
    if event == "expiry":
        expire_before(cluster, "t", 1)
    elif event == "holder_lost":
        cluster.kill_process(list_holders(cluster)[0])
    else:
        configure_storage(cluster, repair_bytes_per_second=0)
    wait_until(lambda: len(list_holders(cluster)) == 3, "the third worker has a copy", REPAIR_TIMEOUT_SECONDS)


def test_racks_apply_to_running_workers(start_cluster):
    cluster = start_cluster(4)
    tables = [generate_rows(100, seed) for seed in range(24)]
    for index, table in enumerate(tables):
        if index == len(tables) // 2:
            cluster.run_command("cluster", "up", "--racks", 3)
        ingest_rows(cluster, "t", table, "--replicas", 2)
    cluster.run_command("cluster", "wait")
    workers = cluster.list_processes("worker")
    assert [worker["rack"] for worker in workers] == ["rack-0", "rack-0", "rack-1", "rack-2"]
    assert len(count_copies(cluster, ["worker-2", "worker-3"])) == len(tables)
    for worker_id in ("worker-0", "worker-1"):
        cluster.kill_process(worker_id)
    assert_dataset_equals(cluster, "t", tables)


def test_a_restoring_repeat_commits_once_if_its_batch_id_is_forgotten(start_cluster):
    cluster = start_cluster(5)
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table, "--replicas", 2, "--batch-id", "first")
    wait_for_copies(cluster, 2)
    kill_workers(cluster, list_holders(cluster))
    gate = FailpointGate(cluster, "rewrite.before_commit")
    repeat = start_ingest(cluster, "t", table, "--batch-id", "first")
    gate.wait_for_thread()
    # The client's pending request times out on the leader, and its next one follows the purge of the batch ID.
    repeat.send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.8)
        gate.release_thread()
        cluster.run_command("storage", "configure", "batch_retention_seconds=1")
        time.sleep(3)
    finally:
        repeat.send_signal(signal.SIGCONT)
    cluster.finish_command(repeat, expected_status=None)
    assert_dataset_equals(cluster, "t", [table])
