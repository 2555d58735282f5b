"""`dataset delete` and `ingest --replace`."""

import contextlib
import signal
import time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from support.cluster import TERCET_PROGRAM, wait_until
from support.data import build_table
from support.failpoint_gate import FailpointGate
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    expire_before,
    finish_ingest,
    generate_rows,
    ingest_rows,
    list_groups,
    list_segment_files,
    select_from,
    start_ingest,
)
from tercet import Client, TercetError
from test_ingest_skip_stored import Spool

LIMIT = 2**62
WHERE = f"value < {LIMIT}"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def select_kept_rows(tables):
    return [table.filter(table["value"].to_numpy() >= LIMIT) for table in tables]


def delete_records(cluster, dataset, where=WHERE):
    return Client(cluster.cluster_directory, TERCET_PROGRAM).delete_records(dataset, where=where)[
        "removed_record_count"
    ]


def test_deleted_records_and_retractions_stay_deleted(cluster):
    tables = [generate_rows(9000, seed, day_count=2) for seed in range(3)]
    retractions = tables[0].slice(0, 500)
    tables.append(retractions.set_column(2, "sign", pc.negate(retractions["sign"])))
    for index, table in enumerate(tables):
        ingest_rows(cluster, "d", table, "--batch-id", index)
    cluster.run_command("dataset", "compact", "d")
    kept = select_kept_rows(tables)
    assert [delete_records(cluster, "d") for _ in range(2)] == [sum(map(len, tables)) - sum(map(len, kept)), 0]
    assert cluster.run_json("dataset", "describe", "d")["retraction_count"] == len(kept[3])
    assert ingest_rows(cluster, "d", tables[2], "--batch-id", 2)["duplicate"]
    assert ingest_rows(cluster, "d", tables[2], "--skip-stored")["record_count"] == 0
    ingest_rows(cluster, "d", tables[2], expected_status=2)
    assert cluster.run_json("dataset", "undo", "d", 1)["removed_record_count"] == len(kept.pop(1))
    for where in [" ", "absent = 1", "value <", "customer(value) = 'x'"]:
        with pytest.raises(TercetError) as error:
            delete_records(cluster, "d", where)
        assert error.value.code == "invalid_input"
    assert_dataset_equals(cluster, "d", kept)
    delete_records(cluster, "d", "time < '1970-01-02'")
    assert_dataset_equals(cluster, "d", [select_from(table, 1) for table in kept])


def test_an_invalid_filter_is_refused_without_a_time_column(cluster):
    spool = Spool(cluster)
    spool.write_file("a.csv", [1])
    spool.run_ingest()
    result = cluster.run_command("dataset", "delete", spool.dataset, "--where", "m = 1", expected_status=2)
    assert 'unknown column "m"' in result.stderr
    assert spool.read_values() == [1]


def test_a_deletion_rewrites_only_the_matching_members_of_a_group(start_cluster):
    cluster = start_cluster(2)
    configure_storage(cluster, groups_per_worker=1)
    tables = [generate_rows(150_000, seed) for seed in range(8)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    cluster.run_command("dataset", "compact", "t")
    assert max(group["segment_count"] for group in list_groups(cluster)) > 1
    names = {path.name for path in list_segment_files(cluster)}
    assert delete_records(cluster, "t", f"value = {tables[3]['value'][0]} or value = {tables[5]['value'][0]}") == 2
    assert len({path.name for path in list_segment_files(cluster)} - names) in (1, 2)
    tables[3], tables[5] = tables[3].slice(1), tables[5].slice(1)
    delete_records(cluster, "t", f"value < {2**63 - 2**56}")
    assert_dataset_equals(cluster, "t", [table.filter(table["value"].to_numpy() >= 2**63 - 2**56) for table in tables])


def test_a_deletion_includes_an_ingest_that_commits_before_it(start_cluster):
    cluster = start_cluster(3)
    tables = [generate_rows(1000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    gate = FailpointGate(cluster, "deletion.before_match")
    process = cluster.start_command("dataset", "delete", "t", "--where", WHERE, "--json")
    gate.wait_for_thread()
    ingest_sequence = ingest_rows(cluster, "t", tables[1])["sequence"]
    gate.release_thread()
    # After 10 s, another holder takes over the blocked task.
    filtered_count = 2 if finish_ingest(cluster, process)["sequence"] > ingest_sequence else 1
    assert_dataset_equals(cluster, "t", select_kept_rows(tables[:filtered_count]) + tables[filtered_count:])


def test_a_repeat_does_not_restore_deleted_records_of_a_lost_ingest(start_cluster):
    cluster = start_cluster(2)
    table = generate_rows(1000, seed=1)
    ingest_rows(cluster, "t", table, "--batch-id", "a")
    delete_records(cluster, "t")
    cluster.run_command("cluster", "down")
    for path in list_segment_files(cluster):
        path.unlink()
    cluster.run_command("cluster", "up", expected_status=None)
    assert '--replace "a"' in ingest_rows(cluster, "t", table, "--batch-id", "a", expected_status=1)["error"]["message"]
    ingest_rows(cluster, "t", table, "--batch-id", "b", "--replace", "a")
    assert_dataset_equals(cluster, "t", [table])


def test_a_replacement_takes_one_sequence_and_can_be_repeated(start_cluster):
    cluster = start_cluster(3)
    old, other, new = (generate_rows(5000, seed, day_count=2) for seed in range(3))
    ingest_rows(cluster, "r", old, "--batch-id", "old")
    ingest_rows(cluster, "r", other, "--batch-id", "other")
    cluster.run_command("dataset", "compact", "r")
    sequence = expire_before(cluster, "r", 1)["sequence"]
    receipts = [ingest_rows(cluster, "r", new, "--batch-id", "new", "--replace", "old") for _ in range(2)]
    assert [(receipt["sequence"], receipt["duplicate"]) for receipt in receipts] == [
        (sequence + 1, False),
        (sequence + 1, True),
    ]
    for options, text in [
        (["--batch-id", "third", "--replace", "old"], "already undone or replaced"),
        (["--batch-id", "third", "--replace", "absent"], "has no batch"),
        (["--batch-id", "new", "--replace", "other"], "already used"),
        (["--batch-id", "other", "--replace", "other"], "already used"),
        (["--replace", "other"], "has the same"),
        (["--replace", "other", "--skip-stored"], "excludes"),
    ]:
        assert text in ingest_rows(cluster, "r", new, *options, expected_status=2)["error"]["message"]
    assert_dataset_equals(cluster, "r", [select_from(pa.concat_tables([other, new]), 1)])
    cluster.run_command("dataset", "undo", "r", "new")
    cluster.run_command("dataset", "compact", "r", "--net")
    assert "net records" in ingest_rows(cluster, "r", new, "--replace", "other", expected_status=1)["error"]["message"]
    assert_dataset_equals(cluster, "r", [select_from(other, 1)])


def test_a_directory_with_edited_and_unchanged_files_replaces_its_ingest(cluster):
    spool, client = Spool(cluster), Client(cluster.cluster_directory, TERCET_PROGRAM)
    spool.write_file("a.csv", [1, 2])
    spool.write_file("b.csv", [3, 4, 5])
    batch_id = spool.run_ingest()["batch_id"]
    spool.write_file("b.csv", [3, "x"])
    spool.get_error("--replace", batch_id)
    for values in ([3, 6, 5], [3, 6, 5, 7], [3]):
        spool.write_file("b.csv", values)
        batch_id = client.ingest_files(spool.dataset, spool.directory, replace=batch_id)["batch_id"]
        assert spool.store_new() == (0, 2)
        assert spool.read_values() == sorted([1, 2, *values])


def test_only_one_of_two_replacements_commits(start_cluster):
    cluster = start_cluster(2)
    tables = [generate_rows(100, seed) for seed in range(3)]
    ingest_rows(cluster, "t", tables[0], "--batch-id", "old")
    gate = FailpointGate(cluster, "ingest.before_commit")
    process = start_ingest(cluster, "t", tables[1], "--replace", "old")
    gate.wait_for_thread()
    ingest_rows(cluster, "t", tables[2], "--replace", "old")
    gate.release_thread()
    finish_ingest(cluster, process, expected_status=2)
    assert_dataset_equals(cluster, "t", tables[2:])


def test_now_is_resolved_once_across_a_failover(start_cluster):
    cluster = start_cluster(2)

    def ingest_current_row(dataset):
        path = cluster.create_path().with_suffix(".csv")
        path.write_text(f"time,value\n{time.time_ns() // 10**6},1\n")
        cluster.run_command("ingest", dataset, path, "--time-unit", "ms")

    for verb, options in {
        "delete": ["--where", "time < 'now'"],
        "expire": ["--before", "now", "--allow-empty"],
    }.items():
        ingest_rows(cluster, verb, generate_rows(10, seed=1))
        gate = FailpointGate(cluster, "operation.before_start")
        process = cluster.start_command("dataset", verb, verb, *options)
        gate.wait_for_thread()
        process.send_signal(signal.SIGSTOP)
        cluster.kill_process("coordinator-0")
        gate.release_thread()
        cluster.start_process("coordinator-0")
        ingest_current_row(verb)
        process.send_signal(signal.SIGCONT)
        assert "Removed 10 records" in cluster.finish_command(process).stdout
        assert cluster.run_json("dataset", "describe", verb)["record_count"] == 1


def test_deleted_records_leave_the_disks_with_the_batch_that_the_deletion_names(start_cluster):
    cluster = start_cluster(2)
    schema, random = {"user": "u32", "secret": "bytes(32)"}, np.random.default_rng(1)
    # The two extremes keep the encoding from subtracting a minimum or dropping bits.
    secrets = [b"\0" * 32, *(random.bytes(32) for _ in range(7)), b"\xff" * 32]
    cluster.ingest_table("t", build_table(schema, {"user": range(9), "secret": secrets}), schema)

    def is_stored(secret):
        # A stored word has 8 bytes of a value, in either order.
        for path in cluster.cluster_directory.glob("data/worker-*/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                if secret[8:16] in content or secret[8:16][::-1] in content:
                    return True
        return False

    gate = FailpointGate(cluster, "round.before_open")
    cluster.run_command("totals", "t", "--run-id", "holder", "--no-wait")
    gate.wait_for_thread()
    cluster.run_command("job", "cancel", "holder.0", expected_status=None)
    gate.release_thread()
    cluster.run_command("batch", "wait", "holder", expected_status=4)
    assert "`tercet batch delete holder`" in cluster.run_command("dataset", "delete", "t", "--where", "user = 4").stderr
    assert is_stored(secrets[4])
    cluster.run_command("batch", "delete", "holder")
    wait_until(lambda: not is_stored(secrets[4]), "no worker's file has the deleted record")
    assert is_stored(secrets[5])
