"""Segment groups and the ingest index, with limits that make small datasets use them."""

import collections

import numpy as np
import pyarrow as pa
import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import wait_until
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    count_copies,
    expire_before,
    finish_ingest,
    generate_rows,
    ingest_rows,
    list_groups,
    list_segment_files,
    read_if_present,
    restart_worker,
    select_from,
    start_ingest,
    wait_for_copies,
)


def ingest_tables(cluster, tables):
    """Ingest each table under its key, a few at a time."""
    ingest_ids = list(tables)
    for first_index in range(0, len(ingest_ids), 8):
        ids = ingest_ids[first_index : first_index + 8]
        for process in [start_ingest(cluster, "t", tables[ingest_id], "--batch-id", ingest_id) for ingest_id in ids]:
            finish_ingest(cluster, process)


def ingest_grouped_dataset(cluster):
    """Ingest 16 tables that each span two days, wait until their segments are grouped, and return them by ID."""
    # Groups form from 6 segments on. This size compacts into about 9, however the concurrent ingests were divided.
    tables = {index: generate_rows(18_500, seed=index, first_day=index % 2 * 2, day_count=2) for index in range(16)}
    ingest_tables(cluster, tables)
    cluster.run_command("dataset", "compact", "t")
    wait_for_copies(cluster, 3)
    configure_storage(cluster, groups_per_worker=1)
    cluster.run_command("dataset", "compact", "t")
    configure_storage(cluster, groups_per_worker=2)
    assert any(group["segment_count"] > 1 for group in list_groups(cluster))
    wait_for_copies(cluster, 3)
    return tables


def test_groups_survive_undo_expiry_an_empty_disk_and_a_new_leader(start_cluster):
    cluster = start_cluster()
    tables = ingest_grouped_dataset(cluster)
    assert_dataset_equals(cluster, "t", tables.values())
    for ingest_id in range(0, 16, 3):
        assert cluster.run_json("dataset", "undo", "t", ingest_id)["removed_record_count"] == len(tables.pop(ingest_id))
    restart_worker(cluster, "worker-0")
    cluster.kill_process("coordinator-0")
    names_before_failover = {path.name for path in cluster.get_data_directory("worker-2").rglob("*.segment")}
    cluster.start_process("coordinator-0")
    wait_for_copies(cluster, 3)
    live_group_ids = {group["id"] for group in list_groups(cluster)}
    cluster.kill_process("worker-1")
    for day in (1, 3):
        expire_before(cluster, "t", day)
        assert_dataset_equals(cluster, "t", [select_from(table, day) for table in tables.values()])
    cluster.start_process("worker-1")
    wait_for_copies(cluster, 3)
    # The second leader has quarantined the replaced files that the first had not yet deleted.
    directory = cluster.get_data_directory("worker-2")
    quarantined_paths = set((directory / "quarantine").rglob("*.segment"))
    assert {path.name for path in quarantined_paths} <= names_before_failover
    assert live_group_ids.isdisjoint(path.stem for path in (directory / "quarantine").iterdir())
    cluster.run_command("dataset", "drop", "t")
    wait_until(lambda: set(directory.rglob("*.segment")) == quarantined_paths, "every link is deleted")


@pytest.mark.parametrize("detector", ["reader", "scrubber"])
def test_replicas_that_are_each_damaged_repair_each_other(start_cluster, detector):
    cluster = start_cluster()
    tables = ingest_grouped_dataset(cluster)
    paths = [path for path in list_segment_files(cluster) if path.parent.suffix == ".group"]
    intact_workers = {name: f"worker-{index % 3}" for index, name in enumerate(sorted({path.name for path in paths}))}
    damaged_paths = [
        path for path in paths if not path.is_relative_to(cluster.get_data_directory(intact_workers[path.name]))
    ]
    damaged_paths.append(paths[0].with_name("members"))
    contents = {path: path.read_bytes() for path in damaged_paths}
    for path, content in contents.items():
        middle = len(content) // 2
        path.write_bytes(content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :])
    if detector == "reader":
        assert_dataset_equals(cluster, "t", tables.values())
    configure_storage(cluster, scrub_interval_seconds=1)
    wait_until(lambda: all(read_if_present(path) == content for path, content in contents.items()), "all are repaired")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("failpoint", ["group.before_assembly", "group.before_publish", "rewrite.before_commit"])
def test_change_of_a_group_survives_a_crash_at_each_step(start_cluster, failpoint):
    cluster = start_cluster()
    tables = ingest_grouped_dataset(cluster)
    # Undo leaves some members of a group whole, so that a new version is published.
    path = cluster.set_failpoint(failpoint, "once crash")
    while path.exists():
        ingest_id, _ = tables.popitem()
        process = cluster.start_command("dataset", "undo", "t", ingest_id)
        wait_until(lambda process=process: process.poll() is not None or not path.exists(), "the undo ends or crashes")
        if failpoint == "rewrite.before_commit":
            cluster.kill_process("coordinator-0")
            cluster.start_process("coordinator-0")
        cluster.finish_command(process)
    expire_before(cluster, "t", 1)
    assert_dataset_equals(cluster, "t", [select_from(table, 1) for table in tables.values()])


def test_groups_are_merged_and_split_as_their_intended_size_changes(start_cluster):
    cluster = start_cluster(worker_count=2)
    table = generate_rows(800_000, seed=1)
    ingest_rows(cluster, "t", table)
    job = {"name": "all", "kind": "sort", "dataset": "t", "key": ["time"]}
    expected = cluster.run_batch([job], cluster.create_path())["jobs"][0]["result"]
    group_counts = [len(list_groups(cluster))]
    for groups_per_worker in (1, 32):
        configure_storage(cluster, groups_per_worker=groups_per_worker)
        cluster.run_command("dataset", "compact", "t")
        group_counts.append(len(list_groups(cluster)))
        wait_for_copies(cluster, 2)
        assert cluster.run_batch([job], cluster.create_path())["jobs"][0]["result"]["checksum"] == expected["checksum"]
    assert 3 * group_counts[1] < min(group_counts[0], group_counts[2]), group_counts


def test_late_records_do_not_make_an_expiry_rewrite_the_current_day(start_cluster):
    cluster = start_cluster()
    current_rows, late_rows = generate_rows(200_000, seed=1, first_day=9), generate_rows(2000, seed=2, day_count=9)
    table = pa.concat_tables([current_rows, late_rows])
    ingest_rows(cluster, "t", table.take(np.random.default_rng(1).permutation(len(table))))
    old_ids = {group["id"] for group in list_groups(cluster)}
    expire_before(cluster, "t", 5)
    assert sum(group["record_count"] for group in list_groups(cluster) if group["id"] in old_ids) >= len(current_rows)
    assert_dataset_equals(cluster, "t", [select_from(table, 5)])


def test_index_on_the_workers_remembers_ingests_through_damage_and_recovery(start_cluster):
    cluster = start_cluster()
    configure_storage(cluster, index_buffer_entry_count=2)
    tables = {index: generate_rows(10 + index, seed=index) for index in range(24)}
    ingest_tables(cluster, tables)
    cluster.run_command("dataset", "undo", "t", 3)
    ingest_tables(cluster, {"last": tables[3]})

    def list_shard_files(worker_id):
        return [
            path for path in list_segment_files(cluster, worker_id) if (read_if_present(path) or b"")[:6] == b"TCTIDX"
        ]

    def get_default_seed():
        job = {"name": "count", "kind": "distinct", "dataset": "t", "key": ["value"]}
        return cluster.run_json("run", cluster.write_json({"jobs": [job]}))["jobs"][0]["seed"]

    wait_until(lambda: len(list_shard_files("worker-0")) >= 4, "the index is split")
    seed = get_default_seed()
    cluster.run_command("cluster", "down")
    for path in list_shard_files("worker-0") + list_shard_files("worker-1"):
        content = path.read_bytes()
        path.write_bytes(content[:60] + bytes([content[60] ^ 1]) + content[61:])
    cluster.replace_data_directory("metadata-0")
    cluster.run_command("cluster", "recover")
    assert get_default_seed() == seed
    for index, table in tables.items():
        if index != 3:
            assert ingest_rows(cluster, "t", table, "--batch-id", index)["duplicate"]
    assert "was undone" in ingest_rows(cluster, "t", tables[3], "--batch-id", 3, expected_status=2)["error"]["message"]
    assert 'batch "7"' in ingest_rows(cluster, "t", tables[7], expected_status=2)["error"]["message"]
    assert cluster.run_json("dataset", "undo", "t", 0)["removed_record_count"] == len(tables.pop(0))
    assert_dataset_equals(cluster, "t", tables.values())
    configure_storage(cluster, batch_retention_seconds=1)
    wait_until(lambda: cluster.run_json("dataset", "describe", "t")["batch_count"] == 0, "the ingests are forgotten")
    error = ingest_rows(cluster, "t", tables[1], "--batch-id", 1, expected_status=2)["error"]
    assert "beyond the retention limits" in error["message"]
    assert not ingest_rows(cluster, "t", tables[2], "--batch-id", 1)["duplicate"]
    assert_dataset_equals(cluster, "t", [*tables.values(), tables[2]])
    cluster.run_command("dataset", "drop", "t")  # The shards hold the file registry until then.
    wait_until(lambda: not list_shard_files("*"), "the shards are deleted")


def test_acknowledgement_needs_two_racks_and_copies_reach_all_three(start_cluster):
    cluster = start_cluster(worker_count=6, options=("--racks", 3))
    racks = [[f"worker-{2 * rack + index}" for index in range(2)] for rack in range(3)]

    def count_racks_per_segment():
        return set(collections.Counter(name for rack in racks for name in count_copies(cluster, rack)).values())

    tables = [generate_rows(60_000, seed) for seed in range(2)]
    cluster.set_failpoint("repair.before_copy", "error")
    ingest_rows(cluster, "t", tables[0])
    assert count_racks_per_segment() == {2}
    cluster.clear_failpoints()
    cluster.wait_until_healthy()
    wait_for_copies(cluster, 3)
    assert count_racks_per_segment() == {3}
    for worker_id in racks[1] + racks[2]:
        cluster.kill_process(worker_id)
    process = start_ingest(cluster, "t", tables[1])
    assert_dataset_equals(cluster, "t", tables[:1])
    assert process.poll() is None
    cluster.start_process(racks[2][0])
    finish_ingest(cluster, process)
    assert min(count_racks_per_segment()) == 2
    for worker_id in racks[1] + racks[2][1:]:
        cluster.start_process(worker_id)
    cluster.wait_until_healthy()
    wait_for_copies(cluster, 3)
    assert count_racks_per_segment() == {3}
    assert_dataset_equals(cluster, "t", tables)


def test_expiry_rewrites_a_new_segment_again_if_its_holders_die(start_cluster):
    cluster = start_cluster(worker_count=6)
    table = generate_rows(60_000, seed=1, day_count=2)
    table = table.sort_by("value")  # Every segment has both days.
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    worker_ids = cluster.list_process_ids("worker")
    old_names = set(count_copies(cluster))
    path = cluster.set_failpoint("rewrite.before_task", "once sleep 4000")
    process = cluster.start_command("dataset", "expire", "t", "--before", "1970-01-02")
    cluster.wait_for_failpoint(path)
    name = wait_until(
        lambda: [name for name, count in count_copies(cluster).items() if count == 2 and name not in old_names],
        "a new segment has two copies",
    )[0]
    holder_ids = [worker_id for worker_id in worker_ids if name in count_copies(cluster, [worker_id])]
    for worker_id in holder_ids[:2]:
        cluster.kill_process(worker_id)
    # The expiry must also apply to an ingest that is committed meanwhile.
    late_rows = generate_rows(100, seed=2, day_count=2)
    ingest_rows(cluster, "t", late_rows)
    cluster.finish_command(process)
    assert_dataset_equals(cluster, "t", [select_from(table, 1), select_from(late_rows, 1)])


@pytest.mark.skipif(not has_network_namespaces(), reason="needs user namespaces and nft")
def test_ingest_compaction_and_expiry_go_on_while_a_worker_is_cut_off_from_its_peers(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    try:
        cluster.start_cluster(5, "64MiB", 1, "--coordinators", 1)
        worker_ids = cluster.list_process_ids("worker")
        tables = {index: generate_rows(1500, seed=index, day_count=4) for index in range(24)}
        ingest_tables(cluster, dict(list(tables.items())[:16]))
        wait_for_copies(cluster, 3)
        with cluster.partition_process(worker_ids[0], worker_ids[1:], "both"):
            ingest_tables(cluster, dict(list(tables.items())[16:]))
            cluster.run_command("dataset", "compact", "t")
            expire_before(cluster, "t", 2)
        assert cluster.run_json("dataset", "describe", "t")["segment_count"] < 10
        assert_dataset_equals(cluster, "t", [select_from(table, 2) for table in tables.values()])
    finally:
        cluster.close_cluster()
