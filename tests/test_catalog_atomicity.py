"""A failure at any step of a catalog change loses no acknowledged ingest, and leaves a history that can be loaded."""

import struct

import pytest
from support.cluster import read_process_state, wait_until
from support.storage import DAY_MS, assert_dataset_equals, generate_rows, ingest_rows, start_ingest

LOG_STEPS = ["catalog.before_apply", "catalog.after_apply", "catalog.after_write"]
RECORD_STEPS = ["commit_record.before_write", "commit_record.after_write"]
STREAM_OFFSET = 4096
RECORD_HEADER = struct.Struct("<9Q")  # CommitRecordHeader of src/catalog/dataset_history.h


def finish_with_restarts(cluster, command):
    """Restart the servers that exit, as systemd would, until `command` ends. Return its exit status."""

    def has_finished():
        is_finished = command.poll() is not None
        for process_id, process in list(cluster.known_processes.items()):
            if read_process_state(process["pid"]) is None:
                cluster.start_process(process_id)
        return is_finished

    wait_until(has_finished, "the command ends")
    return cluster.finish_command(command, expected_status=None).returncode


def lose_etcd(cluster):
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0")


def assert_history_is_intact(cluster, tables):
    """Check the history in etcd, and then the one on the recorders."""
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", tables)
    lose_etcd(cluster)
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


@pytest.mark.parametrize("action", ["bad_alloc", "crash"])
@pytest.mark.parametrize("step", ["commit.before_catalog", *LOG_STEPS, *RECORD_STEPS, "commit.before_acknowledgement"])
def test_failure_during_a_commit_loses_no_acknowledged_ingest(start_cluster, step, action):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(100, seed) for seed in range(3)]
    ingest_rows(cluster, "t", tables[0])
    failpoint_path = cluster.set_failpoint(step, f"once {action}")
    exit_status = finish_with_restarts(cluster, start_ingest(cluster, "t", tables[1], "--batch-id", "interrupted"))
    assert not failpoint_path.exists()
    ingest_rows(cluster, "t", tables[2])
    if exit_status != 0:
        ingest_rows(cluster, "t", tables[1], "--batch-id", "interrupted")
    assert_history_is_intact(cluster, tables)


@pytest.mark.parametrize("action", ["bad_alloc", "crash"])
@pytest.mark.parametrize("step", ["rewrite.before_commit", *LOG_STEPS])
def test_failure_during_an_expiry_loses_no_acknowledged_ingest(start_cluster, step, action):
    cluster = start_cluster(worker_count=2)
    first_table, second_table = generate_rows(100, 0, day_count=2), generate_rows(100, 1, first_day=1)
    ingest_rows(cluster, "t", first_table)
    failpoint_path = cluster.set_failpoint(step, f"once {action}")
    command = ["dataset", "expire", "t", "--before", "1970-01-01T12:00:00Z"]
    exit_status = finish_with_restarts(cluster, cluster.start_command(*command))
    assert not failpoint_path.exists()
    ingest_rows(cluster, "t", second_table)
    if exit_status != 0:
        cluster.run_command(*command)
    unexpired_rows = first_table.filter(first_table["time"].cast("int64").to_numpy() >= DAY_MS // 2)
    assert_history_is_intact(cluster, [unexpired_rows, second_table])


@pytest.mark.parametrize("action", ["bad_alloc", "crash"])
def test_failure_during_a_checkpoint_loses_no_acknowledged_ingest(start_cluster, action):
    cluster = start_cluster(worker_count=2)
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    failpoint_path = cluster.set_failpoint("catalog.before_checkpoint", f"once {action}")
    tables = []

    def ingest_table():
        tables.append(generate_rows(100, len(tables)))
        assert finish_with_restarts(cluster, start_ingest(cluster, "t", tables[-1])) == 0

    wait_until(lambda: ingest_table() or log_path.read_text().count("event=started") > 1, "the leader restarts")
    assert not failpoint_path.exists()
    ingest_table()
    assert_history_is_intact(cluster, tables)


@pytest.mark.parametrize("action", ["bad_alloc", "crash"])
@pytest.mark.parametrize("step", ["recover.before_write", "catalog.before_checkpoint", "catalog.after_replacement"])
def test_failure_during_a_recovery_loses_no_acknowledged_ingest(start_cluster, step, action):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    lose_etcd(cluster)
    failpoint_path = cluster.set_failpoint(step, f"once {action}")
    recovery = cluster.start_command("cluster", "recover")
    cluster.wait_for_failpoint(failpoint_path)
    cluster.get_status()
    if finish_with_restarts(cluster, recovery) != 0:
        assert finish_with_restarts(cluster, cluster.start_command("cluster", "recover")) == 0
    ingest_rows(cluster, "t", tables[1])
    assert_dataset_equals(cluster, "t", tables)
    assert_history_is_intact(cluster, tables)


def remove_commit_record(path, sequence):
    """Cut the first record with `sequence` out of a recorder's file, as a leader of version 0.2.0 could omit it."""
    content, offset = path.read_bytes(), STREAM_OFFSET
    while True:
        _, body_size, _, _, _, record_sequence, *_ = RECORD_HEADER.unpack_from(content, offset)
        end = offset + RECORD_HEADER.size + body_size
        if record_sequence == sequence:
            path.write_bytes(content[:offset] + content[end:])
            return
        offset = end


def test_recovery_keeps_the_history_before_a_gap(start_cluster):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(100, seed) for seed in range(3)]
    receipts = [ingest_rows(cluster, "t", table) for table in tables]
    lose_etcd(cluster)
    for worker_id in ("worker-0", "worker-1"):
        remove_commit_record(cluster.get_data_directory(worker_id) / "commit_records", receipts[1]["sequence"])
    assert "--force" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    cluster.run_command("cluster", "recover", "--force")
    assert_dataset_equals(cluster, "t", tables[:1])
