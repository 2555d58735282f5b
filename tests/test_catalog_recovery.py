"""A lost or rolled-back catalog is not served, and `cluster recover` restores it."""

import base64
import contextlib
import signal
import subprocess
import time

import pytest
from support.cluster import wait_until
from support.etcd import EtcdHistory, encode_text
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from support.storage import (
    DAY_MS,
    assert_dataset_equals,
    build_sort_job,
    count_copies,
    generate_rows,
    ingest_rows,
    list_segment_files,
    start_ingest,
    wait_for_copies,
)

CONTROL_PLANE = ["metadata-0", "coordinator-0"]


def list_worker_ids(indexes):
    return [f"worker-{index}" for index in indexes]


def start_processes(cluster, process_ids):
    for process_id in process_ids:
        cluster.start_process(process_id)


def kill_processes(cluster, process_ids):
    for process_id in process_ids:
        cluster.kill_process(process_id)


def back_up_processes(cluster, process_ids):
    """Stop the cluster, and return copies of the processes' directories."""
    cluster.stop_cluster()
    return {process_id: cluster.copy_data_directory(process_id) for process_id in process_ids}


def restore_directories(cluster, backups):
    """A backup of None leaves an empty directory."""
    for process_id, backup_directory in backups.items():
        cluster.replace_data_directory(process_id, backup_directory)


def roll_back_processes(cluster, backups):
    cluster.stop_cluster()
    restore_directories(cluster, backups)


def wait_for_refusal(cluster):
    return wait_until(lambda: cluster.get_status()["refusal"], "the leader refuses to serve")


def test_settings_survive_a_loss_of_etcd_before_the_first_ingest(start_cluster):
    cluster = start_cluster(coordinator_count=1)
    expected_settings = cluster.run_json("storage", "configure", "quarantine_seconds=1234")
    roll_back_processes(cluster, {"metadata-0": None})
    cluster.run_command("cluster", "up", expected_status=None)
    cluster.run_command("cluster", "recover")
    assert cluster.run_json("storage", "configure") == expected_settings


def test_settings_on_one_worker_delay_no_job(start_cluster):
    cluster = start_cluster(worker_count=2, coordinator_count=1)
    cluster.kill_process("worker-1")
    cluster.run_command("storage", "configure", "quarantine_seconds=1234")
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    result = cluster.run_command("run", cluster.write_json({"jobs": [build_sort_job("t")]}), expected_status=None)
    assert "does not exist" in result.stdout + result.stderr


def test_recover_restores_acknowledged_changes_after_etcd_is_lost(start_cluster):
    cluster = start_cluster(worker_count=7)
    tables = [generate_rows(30_000, seed, first_day=seed, day_count=2) for seed in range(4)]
    for index, table in enumerate(tables[:3]):
        ingest_rows(cluster, "t", table, "--batch-id", index)
    ingest_rows(cluster, "dropped", tables[0])
    # Removed files stay on the disks, so only the commit records keep their rows from returning.
    cluster.set_failpoint("collection.before_delete", "error")
    cluster.run_command("dataset", "undo", "t", 1)
    cluster.run_command("dataset", "expire", "t", "--before", "1970-01-02")
    cluster.run_command("dataset", "drop", "dropped")
    receipt = ingest_rows(cluster, "t", tables[3], "--batch-id", 3)
    kill_processes(cluster, list(cluster.known_processes))
    roll_back_processes(cluster, dict.fromkeys(["metadata-0", "worker-0"]))
    cluster.clear_failpoints()
    report = cluster.run_json("cluster", "recover")
    assert (report["sequence"], report["dataset_count"]) == (receipt["sequence"], 1)
    cluster.wait_until_healthy()
    unexpired = tables[0].filter(tables[0]["time"].cast("int64").to_numpy() >= DAY_MS)
    assert_dataset_equals(cluster, "t", [unexpired, tables[2], tables[3]])
    assert ingest_rows(cluster, "t", tables[3], "--batch-id", 3) == receipt | {"duplicate": True}
    wait_for_copies(cluster, 3)


def test_rolled_back_catalog_refuses_to_serve_and_deletes_nothing(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(20_000, seed) for seed in range(3)]
    ingest_rows(cluster, "t", tables[0])
    backups = back_up_processes(cluster, ["metadata-0"])
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1])
    wait_for_copies(cluster, 3)
    roll_back_processes(cluster, backups)
    files = list_segment_files(cluster)
    assert "cluster recover" in cluster.run_command("cluster", "up", expected_status=1).stderr
    assert "cluster recover" in ingest_rows(cluster, "t", tables[2], expected_status=1)["error"]["message"]
    assert list_segment_files(cluster) == files
    cluster.run_command("cluster", "recover")
    ingest_rows(cluster, "t", tables[2])
    assert_dataset_equals(cluster, "t", tables)


def test_rollback_is_detected_while_the_workers_with_later_batches_are_down(start_cluster):
    cluster = start_cluster(worker_count=4)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    backups = back_up_processes(cluster, ["metadata-0"])
    start_processes(cluster, [*CONTROL_PLANE, "worker-0", "worker-1"])
    cluster.run_command("cluster", "recover", "--force")  # A cold start waits for the other two workers.
    ingest_rows(cluster, "t", tables[1])
    roll_back_processes(cluster, backups)
    start_processes(cluster, [*CONTROL_PLANE, "worker-2", "worker-3"])
    errors = cluster.run_command("distinct", "t", "--key", "value", expected_status=1).stderr
    assert "the leading coordinator has a commit record" in errors and "cluster recover" in errors
    start_processes(cluster, ["worker-0", "worker-1"])
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def test_client_names_the_remedy_when_etcd_cannot_start(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.kill_process("metadata-0")
    cluster.replace_data_directory("metadata-0")
    cluster.start_process("metadata-0")
    assert "cluster recover" in cluster.run_command("distinct", "t", "--key", "value", expected_status=1).stderr


# With 8 workers, two recorders witness their peers' replacement. With 12, all five fail, so most workers witness it.
@pytest.mark.parametrize(
    ("worker_count", "failed_indexes", "restarted_indexes"),
    [(4, [2, 3], [2, 3]), (8, [0, 1, 2], range(4)), (12, range(5), range(5))],
)
def test_rollback_of_etcd_and_the_coordinator_is_not_served(
    start_cluster, worker_count, failed_indexes, restarted_indexes
):
    cluster = start_cluster(worker_count=worker_count)
    tables = [generate_rows(2_000, seed) for seed in range(3)]
    ingest_rows(cluster, "t", tables[0])
    backups = back_up_processes(cluster, CONTROL_PLANE + list_worker_ids(failed_indexes))
    cluster.run_command("cluster", "up")
    kill_processes(cluster, list_worker_ids(failed_indexes))
    ingest_rows(cluster, "t", tables[1])
    roll_back_processes(cluster, backups)
    start_processes(cluster, CONTROL_PLANE + list_worker_ids(restarted_indexes))
    assert "cluster recover" in wait_for_refusal(cluster)
    assert "--force" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    start_processes(cluster, list_worker_ids(range(worker_count)))
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    ingest_rows(cluster, "t", tables[2])
    assert_dataset_equals(cluster, "t", tables)


def test_rollback_of_one_of_two_machines_is_not_served_before_the_other_reports(start_cluster):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    process_ids = [*CONTROL_PLANE, "worker-0"]
    backups = back_up_processes(cluster, process_ids)
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1])
    kill_processes(cluster, process_ids)
    restore_directories(cluster, backups)
    cluster.pause_process("worker-1")
    command = cluster.start_command("dataset", "describe", "t")
    start_processes(cluster, process_ids[::-1])
    # The backup can precede the first write of the membership, so the list may start empty.
    wait_until(
        lambda: any(worker["is_up"] for worker in cluster.run_json("storage", "status")["workers"]),
        "worker-0 has reported",
    )
    time.sleep(0.3)
    cluster.resume_process("worker-1")
    assert "cluster recover" in cluster.finish_command(command, expected_status=1).stderr
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def assert_leader_waits(cluster, text):
    """Each request waits 2.5 s, so the last is answered after the leader has ceased to expect the workers' reports."""
    cluster.wait_for_leader()
    for path in ("/v1/datasets", "/v1/datasets", "/v1/datasets", "/v1/batches"):
        status, document = send_request(cluster, "get", path)
        assert status == 503, document
    assert text in document


def test_rollback_of_one_of_two_machines_is_not_served_while_the_other_is_down(start_cluster):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    backups = back_up_processes(cluster, [*CONTROL_PLANE, "worker-0"])
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1])
    roll_back_processes(cluster, backups)
    start_processes(cluster, backups)
    assert_leader_waits(cluster, "worker-1 must confirm")
    cluster.start_process("worker-1")
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def test_decommissioned_workers_do_not_confirm_a_rolled_back_catalog(start_cluster):
    cluster = start_cluster(worker_count=2)
    ingest_rows(cluster, "t", generate_rows(2_000, 0))
    old_worker_ids = list_worker_ids(range(2))
    backups = back_up_processes(cluster, CONTROL_PLANE + old_worker_ids)
    configs = {path: path.read_text() for path in cluster.cluster_directory.glob("config/worker-*.json")}
    cluster.run_command("cluster", "up", "--workers", 4)
    cluster.run_command("cluster", "decommission", *old_worker_ids)
    ingest_rows(cluster, "t", generate_rows(2_000, 1))
    roll_back_processes(cluster, backups)
    start_processes(cluster, CONTROL_PLANE)
    with contextlib.ExitStack() as stack:
        for path, text in configs.items():
            path.write_text(text)
            worker = stack.enter_context(subprocess.Popen([cluster.program.with_name("tercet-server"), path]))
            stack.callback(worker.kill)
        assert_leader_waits(cluster, "confirm")


def test_rolled_back_leader_neither_serves_nor_deletes_batches(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, 0))
    submission = ["totals", "t", "--run-id", "nightly"]
    cluster.run_command(*submission)
    backups = back_up_processes(cluster, ["metadata-0"])
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", generate_rows(100, 1))
    roll_back_processes(cluster, backups)
    start_processes(cluster, CONTROL_PLANE + list_worker_ids(range(3)))
    wait_for_refusal(cluster)
    for arguments in (submission, ["batch", "list"], *(["batch", verb, "nightly"] for verb in ("show", "delete"))):
        assert "cluster recover" in cluster.run_command(*arguments, expected_status=1).stderr
    assert send_request(cluster, "delete", "/v1/workers/0/drain")[0] == 409


@pytest.mark.parametrize("is_leader_restarted", [False, True])
def test_no_job_reads_a_batch_with_one_commit_record(start_cluster, is_leader_restarted):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(1_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.set_failpoint("commit_record.before_write", "error", "worker-1")
    ingest = start_ingest(cluster, "t", tables[1])
    wait_until(lambda: cluster.run_json("storage", "status")["sequence"] == 2, "etcd has the second batch")
    if is_leader_restarted:  # The new leader cannot tell whether its predecessor sent the receipt.
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
        cluster.wait_until_healthy()
        status, document = send_request(
            cluster, "put", "/v1/batches/early", {"manifest": {"jobs": [build_sort_job("t")]}}
        )
        assert status == 503, document
    else:
        assert_dataset_equals(cluster, "t", tables[:1])
    cluster.clear_failpoints()
    cluster.finish_command(ingest)
    assert_dataset_equals(cluster, "t", tables)


def test_a_job_reads_a_dataset_whose_drop_has_one_commit_record(start_cluster):
    cluster = start_cluster(worker_count=2)
    ingest_rows(cluster, "t", table := generate_rows(1_000, 0))
    cluster.kill_process("worker-1")
    cluster.start_command("dataset", "drop", "t")
    wait_until(lambda: cluster.run_json("storage", "status")["sequence"] == 2, "etcd has the drop")
    assert_dataset_equals(cluster, "t", [table])


def test_rollback_to_before_most_workers_joined_is_not_served(start_cluster):
    cluster = start_cluster(worker_count=3)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    old_worker_ids = list_worker_ids(range(3))
    backups = back_up_processes(cluster, CONTROL_PLANE + old_worker_ids)
    cluster.run_command("cluster", "up", "--workers", 8)
    kill_processes(cluster, old_worker_ids)
    ingest_rows(cluster, "t", tables[1])
    roll_back_processes(cluster, backups)
    start_processes(cluster, CONTROL_PLANE + old_worker_ids)
    assert "5 of 8 workers" in wait_for_refusal(cluster)
    start_processes(cluster, list_worker_ids(range(3, 8)))
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def test_recover_needs_no_decommissioned_worker(start_cluster):
    cluster = start_cluster(worker_count=4)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    backups = back_up_processes(cluster, CONTROL_PLANE)
    cluster.run_command("cluster", "up")
    cluster.run_command("cluster", "decommission", "worker-0", "worker-3")
    assert not cluster.run_json("cluster", "recover")["was_rebuilt"]
    ingest_rows(cluster, "t", tables[1])
    roll_back_processes(cluster, backups)
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert [worker["id"] for worker in cluster.run_json("storage", "status")["workers"]] == ["worker-1", "worker-2"]
    assert_dataset_equals(cluster, "t", tables)


def test_decommission_waits_until_other_workers_hold_the_commit_records(start_cluster):
    cluster = start_cluster(worker_count=7)
    table = generate_rows(2_000, 0)
    ingest_rows(cluster, "t", table)
    cluster.set_failpoint("commit_record.before_write", "error")
    command = cluster.start_command("cluster", "decommission", *list_worker_ids(range(5)))
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(timeout=5)
    cluster.clear_failpoints()
    cluster.finish_command(command)
    roll_back_processes(cluster, dict.fromkeys(CONTROL_PLANE))
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.parametrize("is_running", [False, True], ids=["expired", "running"])
def test_batch_in_a_rolled_back_etcd_does_not_stop_the_leader(start_cluster, is_running):
    cluster = start_cluster()
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    if is_running:
        cluster.set_failpoint("job.before_commit_output", "sleep 600000")
    manifest_path = cluster.write_json({"retention_seconds": 4, "jobs": [build_sort_job("t")]})
    cluster.run_command("run", manifest_path, *["--no-wait"] * is_running)
    backups = back_up_processes(cluster, ["metadata-0"])
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1])
    wait_until(lambda: not cluster.run_json("batch", "list")["batches"], "the batch has expired")
    roll_back_processes(cluster, backups)
    start_processes(cluster, CONTROL_PLANE)
    assert "cluster recover" in wait_for_refusal(cluster)
    start_processes(cluster, list_worker_ids(range(3)))
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def test_stored_sort_aborts_when_a_rollback_is_detected(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(2_000, 0))
    wait_for_copies(cluster, 3)
    process_ids = [*CONTROL_PLANE, "worker-0", "worker-1"]
    backups = back_up_processes(cluster, process_ids)
    cluster.run_command("cluster", "up")
    cluster.kill_process("worker-1")
    ingest_rows(cluster, "t", generate_rows(2_000, 1))
    roll_back_processes(cluster, backups)
    start_processes(cluster, process_ids)
    cluster.run_command("cluster", "recover", "--force")  # A cold start waits for worker-2.
    gate = FailpointGate(cluster, "job.before_commit_output")
    command = cluster.start_batch([build_sort_job("t")])
    gate.wait_for_thread()
    cluster.start_process("worker-2")
    wait_for_refusal(cluster)
    gate.release_thread()
    assert "cluster recover" in cluster.finish_batch(command, expected_status=1)["error"]["message"]
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    wait_until(lambda: "batch_ended" in log_path.read_text(), "the batch ends")
    # The leader serves no report, so the job's error is read from etcd.
    all_keys = {"key": encode_text("\0"), "range_end": encode_text("\0")}
    entries = EtcdHistory(cluster).call_until_answered("metadata-0", "kv/range", all_keys)["kvs"]
    assert any(b"cluster recover" in base64.b64decode(entry.get("value", "")) for entry in entries)
    assert cluster.run_json("storage", "status")["output_bytes"] == 0
    assert cluster.run_json("cluster", "recover")["sequence"] == 2


def test_recover_reaches_workers_that_have_seen_an_epoch_ahead_of_the_clock(start_cluster):
    cluster = start_cluster()
    table = generate_rows(2_000, 0)
    cluster.kill_process("coordinator-0")
    (cluster.get_data_directory("coordinator-0") / "epoch").write_text(str(int(time.time()) + 86_400))
    cluster.start_process("coordinator-0")
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    kill_processes(cluster, CONTROL_PLANE)
    restore_directories(cluster, dict.fromkeys(CONTROL_PLANE))
    start_processes(cluster, CONTROL_PLANE)
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", [table])


def test_segment_ids_that_are_ahead_of_the_clock_are_not_reused_after_recovery(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(2_000, seed) for seed in range(4)]
    cluster.set_failpoint("upload.clock_ahead", "once enable")
    ingest_rows(cluster, "t", tables[0])
    cluster.set_failpoint("commit_record.before_write", "error")
    commands = [start_ingest(cluster, "t", table) for table in tables[1:3]]
    wait_until(lambda: len(count_copies(cluster)) == 3, "two unacknowledged batches have segments")
    old_names = set(count_copies(cluster))
    for command in commands:
        command.kill()
    roll_back_processes(cluster, dict.fromkeys(CONTROL_PLANE))
    cluster.clear_failpoints()
    cluster.run_command("cluster", "recover")
    ingest_rows(cluster, "t", tables[3])
    assert len(set(count_copies(cluster)) - old_names) == 1
    assert_dataset_equals(cluster, "t", [tables[0], tables[3]])


@pytest.mark.parametrize("action", ["crash", "sleep 1000"])
def test_no_change_is_lost_around_a_checkpoint(start_cluster, action):
    cluster = start_cluster(coordinator_count=3)
    failpoint_path = cluster.set_failpoint("catalog.before_checkpoint", f"once {action}")
    tables = []

    def ingest_table():
        tables.append(generate_rows(2_000, len(tables)))
        ingest_rows(cluster, "t", tables[-1])

    while failpoint_path.exists():
        assert len(tables) < 100, "the leader starts no checkpoint"
        ingest_table()
    for _ in range(3):
        ingest_table()
    time.sleep(1)
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", tables)


def test_no_job_reads_a_batch_that_recovery_can_discard(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(row_count, 0) for row_count in (1_000, 2_000, 4_000)]
    ingest_rows(cluster, "t", tables[0])
    cluster.set_failpoint("commit_record.before_write", "error")
    ingest = start_ingest(cluster, "t", tables[1])
    wait_until(lambda: cluster.run_json("storage", "status")["sequence"] == 2, "only etcd has the second batch")
    batch = cluster.start_batch([build_sort_job("t")])
    with contextlib.suppress(subprocess.TimeoutExpired):
        batch.wait(timeout=4)
    ingest.kill()
    batch.send_signal(signal.SIGSTOP)
    roll_back_processes(cluster, dict.fromkeys(CONTROL_PLANE))
    cluster.clear_failpoints()
    cluster.run_command("cluster", "recover")
    assert ingest_rows(cluster, "t", tables[2])["sequence"] == 2
    batch.send_signal(signal.SIGCONT)
    assert cluster.finish_batch(batch)["jobs"][0]["snapshot"] == {"sequence": 2, "record_count": 5_000}


def test_recover_waits_for_the_recorder_that_was_not_rolled_back(start_cluster):
    cluster = start_cluster(worker_count=2)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    backups = back_up_processes(cluster, ["worker-0"])
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1])
    roll_back_processes(cluster, backups | dict.fromkeys(CONTROL_PLANE))
    start_processes(cluster, [*CONTROL_PLANE, "worker-0"])
    assert "worker-1 may hold commit records" in cluster.run_command("cluster", "recover", expected_status=1).stderr
    cluster.start_process("worker-1")
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def fork_history(cluster, common_table, abandoned_tables, current_table):
    """Ingest after a forced start from a backup, without worker-0 and worker-1, which were not restored."""
    ingest_rows(cluster, "t", common_table)
    backups = back_up_processes(cluster, [*CONTROL_PLANE, "worker-2", "worker-3"])
    cluster.run_command("cluster", "up")
    kill_processes(cluster, ["worker-2", "worker-3"])
    cluster.run_command("storage", "configure", "quarantine_seconds=1234")
    for table in abandoned_tables:
        ingest_rows(cluster, "t", table)
    roll_back_processes(cluster, backups)
    start_processes(cluster, [*CONTROL_PLANE, "worker-2", "worker-3"])
    cluster.run_command("cluster", "recover", "--force")
    ingest_rows(cluster, "t", current_table)


def start_unrestored_workers(cluster):
    start_processes(cluster, ["worker-0", "worker-1"])
    assert "not in the catalog" in wait_for_refusal(cluster)


@pytest.mark.parametrize("keeps_current", [True, False], ids=["current", "abandoned"])
def test_recover_gives_up_forked_batches_only_when_forced(start_cluster, keeps_current):
    cluster = start_cluster(worker_count=4)
    common_table, abandoned_table, current_table = tables = [generate_rows(2_000, seed) for seed in range(3)]
    fork_history(cluster, common_table, [abandoned_table], current_table)
    start_unrestored_workers(cluster)
    message = cluster.run_command("cluster", "recover", expected_status=1).stderr
    assert "change_count=1" in message
    stopped_ids = [] if keeps_current else ["worker-2", "worker-3"]
    assert ", ".join(stopped_ids) in message
    kill_processes(cluster, stopped_ids)
    cluster.run_command("cluster", "recover", "--force")
    start_processes(cluster, stopped_ids)
    kept_table, lost_table = (current_table, abandoned_table) if keeps_current else (abandoned_table, current_table)
    assert_dataset_equals(cluster, "t", [common_table, kept_table])
    ingest_rows(cluster, "t", lost_table)
    assert_dataset_equals(cluster, "t", tables)


def test_recover_keeps_the_ingests_after_a_forced_start(start_cluster):
    cluster = start_cluster(worker_count=4)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    fork_history(cluster, tables[0], [], tables[1])
    start_unrestored_workers(cluster)
    cluster.run_command("cluster", "recover")
    assert_dataset_equals(cluster, "t", tables)


def test_settings_after_a_forced_start_on_empty_disks_do_not_displace_the_datasets(start_cluster):
    cluster = start_cluster(worker_count=2)
    table = generate_rows(2_000, 0)
    ingest_rows(cluster, "t", table)
    cluster.run_command("cluster", "up", "--workers", 4)
    empty_ids = [*CONTROL_PLANE, "worker-2", "worker-3"]
    roll_back_processes(cluster, dict.fromkeys(empty_ids))
    start_processes(cluster, empty_ids)
    cluster.run_command("cluster", "recover", "--force")
    cluster.run_command("storage", "configure", "quarantine_seconds=1234")
    start_unrestored_workers(cluster)
    cluster.run_command("cluster", "recover", "--force")
    assert_dataset_equals(cluster, "t", [table])


def test_recover_does_not_choose_between_forked_histories_after_a_loss_of_etcd(start_cluster):
    cluster = start_cluster(worker_count=4)
    tables = [generate_rows(2_000, seed) for seed in range(4)]
    fork_history(cluster, tables[0], tables[2:], tables[1])
    roll_back_processes(cluster, {"metadata-0": None})
    message = cluster.run_command("cluster", "recover", expected_status=1).stderr
    assert "worker-0, worker-1 reached sequence=3, and worker-2, worker-3 reached sequence=2" in message
    kill_processes(cluster, ["worker-0", "worker-1"])
    cluster.run_command("cluster", "recover", "--force")
    start_processes(cluster, ["worker-0", "worker-1"])
    assert_dataset_equals(cluster, "t", tables[:2])


@pytest.mark.parametrize("is_recorder_down", [False, True])
def test_cold_start_proceeds_without_other_workers_and_if_forced_without_a_recorder(start_cluster, is_recorder_down):
    cluster = start_cluster(worker_count=8)
    ingest_rows(cluster, "t", generate_rows(2_000, 0))
    cluster.stop_cluster()
    start_processes(cluster, CONTROL_PLANE + list_worker_ids(range(int(is_recorder_down), 5)))
    if is_recorder_down:
        assert_leader_waits(cluster, "worker-0 must confirm")
        assert not cluster.run_json("cluster", "recover", "--force")["was_rebuilt"]
    table = generate_rows(2_000, 1)
    ingest_rows(cluster, "u", table)
    assert_dataset_equals(cluster, "u", [table])


@pytest.mark.parametrize("is_etcd_restarted", [False, True])
def test_new_leader_needs_no_recorder_that_is_down_while_etcd_kept_running(start_cluster, is_etcd_restarted):
    cluster = start_cluster(worker_count=4)
    tables = [generate_rows(2_000, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    wait_for_copies(cluster, 3)
    if is_etcd_restarted:
        cluster.stop_cluster()
        cluster.run_command("cluster", "up")
        assert_dataset_equals(cluster, "t", tables[:1])
    kill_processes(cluster, ["worker-0", "worker-1", "coordinator-0"])
    cluster.start_process("coordinator-0")
    ingest_rows(cluster, "t", tables[1])
    assert_dataset_equals(cluster, "t", tables)


def test_jobs_run_after_a_recovery_while_a_worker_is_down(start_cluster):
    cluster = start_cluster(worker_count=4)
    ingest_rows(cluster, "t", table := generate_rows(2_000, 0))
    wait_for_copies(cluster, 3)
    cluster.stop_cluster()
    restore_directories(cluster, dict.fromkeys(CONTROL_PLANE))
    start_processes(cluster, list_worker_ids(range(3)) + CONTROL_PLANE)
    assert cluster.run_json("cluster", "recover", "--force")["was_rebuilt"]
    wait_until(lambda: len(cluster.run_json("storage", "status")["workers"]) == 4, "worker-3 is a member again")
    assert_dataset_equals(cluster, "t", [table])
