"""`cluster recover` restores the ended batches, with their results and stored output."""

import os
import shutil
import signal
import time

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import Cluster, wait_until
from support.commands import read_log, try_command
from support.data import build_table
from support.disks import fill_disk, get_mounted_directory, limit_free_space, stall_fsync, start_on_small_disks
from support.failpoint_gate import FailpointBarrier, FailpointGate
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.storage import (
    assert_dataset_equals,
    build_sort_job,
    count_rows,
    generate_rows,
    ingest_rows,
    kill_workers,
    read_parts,
    restart_worker,
)
from test_catalog_recovery import list_worker_ids
from test_decommission import request_drain
from test_leader_limits import SCHEMA, TOP_ROWS, build_jobs, restart_with_cap
from test_rollback_witnesses import TABLES, start_loaded_cluster
from test_witness_quorum import restore_snapshots, take_snapshots
from upgrade import create_disks_fixture
from upgrade.archives import extract_archive

SUM_JOB = {"name": "sum", "kind": "totals", "dataset": "t", "sum": ["value"]}
JOBS = [SUM_JOB, build_sort_job("t")]


def run_named_batch(cluster, run_id, jobs=JOBS, expected_status=0):
    manifest_path = cluster.write_json({"jobs": jobs})
    return cluster.run_json("run", manifest_path, "--run-id", run_id, expected_status=expected_status)


def show_batch(cluster, run_id):
    return cluster.run_json("batch", "show", run_id, expected_status=None)


def list_batch_ids(cluster):
    return sorted(batch["batch_id"] for batch in cluster.run_json("batch", "list")["batches"])


def list_archives(cluster, worker_id="worker-*"):
    return list(cluster.cluster_directory.glob(f"data/{worker_id}/**/batches/*"))


def erase_control_plane(cluster):
    process_ids = cluster.list_process_ids("metadata") + cluster.list_process_ids("coordinator")
    cluster.stop_cluster()
    for process_id in process_ids:
        cluster.replace_data_directory(process_id)


def assert_output_equals(cluster, run_id, tables):
    cluster.run_command("export", f"{run_id}.1", "--output", directory := cluster.create_path())
    assert count_rows(read_parts(directory)) == count_rows(tables)


@pytest.mark.parametrize(("coordinator_count", "options"), [(1, []), (3, ["--disks", 2])], ids=["lone", "standbys"])
def test_a_recovery_keeps_results_and_stored_output(start_cluster, coordinator_count, options):
    cluster = start_cluster(coordinator_count=coordinator_count, options=options)
    ingest_rows(cluster, "t", TABLES[0])
    report = run_named_batch(cluster, "night")
    run_named_batch(cluster, "deleted")
    expected_report = show_batch(cluster, "night")
    cluster.run_command("batch", "delete", "deleted")
    for _ in range(2):
        erase_control_plane(cluster)
        recovery = cluster.run_json("cluster", "recover")
        assert (recovery["batch_count"], recovery["lost_batch_count"]) == (1, 0)
        assert list_batch_ids(cluster) == ["night"]
        assert show_batch(cluster, "night") == expected_report
        assert_output_equals(cluster, "night", TABLES[:1])
    ingest_rows(cluster, "t", TABLES[1])
    assert run_named_batch(cluster, "night") == report | {"is_replayed": True}
    cluster.run_command("batch", "delete", "night")
    wait_until(lambda: not list_archives(cluster), "the workers delete the archives")


def test_an_etcd_without_the_latest_results_is_not_served(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    run_named_batch(cluster, "kept")
    run_named_batch(cluster, "deleted")
    snapshots = take_snapshots(cluster, ["metadata-0"])
    cluster.run_command("batch", "delete", "deleted")
    run_named_batch(cluster, "night")
    expected_report = show_batch(cluster, "night")
    restore_snapshots(cluster, snapshots)
    result = try_command(cluster, "cluster", "up")
    assert result.returncode != 0 and "cluster recover" in result.stderr
    cluster.run_command("cluster", "recover")
    assert list_batch_ids(cluster) == ["kept", "night"]
    assert show_batch(cluster, "night") == expected_report
    assert_output_equals(cluster, "kept", TABLES[:1])


def test_a_batch_that_runs_in_the_old_etcd_keeps_its_later_output(start_cluster):
    """etcd starts before the workers, so its log is kept, and the leader resumes the batch."""
    cluster = start_loaded_cluster(start_cluster, 3)
    cluster.set_failpoint("job.before_commit_output", "pause")
    process = cluster.start_command("run", cluster.write_json({"jobs": JOBS}), "--run-id", "night")
    wait_until(lambda: cluster.get_process("coordinator-0")["is_paused"], "the leader stops before the commit")
    cluster.kill_process("metadata-0")
    backup_directory = cluster.copy_data_directory("metadata-0")
    cluster.clear_failpoints()
    cluster.kill_process("coordinator-0")
    cluster.run_command("cluster", "up")
    cluster.finish_command(process)
    expected_report = show_batch(cluster, "night")
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0", backup_directory)
    for process_id in ("metadata-0", "coordinator-0"):
        cluster.run_command("cluster", "start", process_id, expected_status=None)
    try_command(cluster, "cluster", "up")
    assert not cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    assert show_batch(cluster, "night") == expected_report
    assert_output_equals(cluster, "night", TABLES[:1])


def kill_leader_at_failpoint(cluster, name, jobs):
    """Start batch "night", and return its client."""
    cluster.set_failpoint(name, "once pause")
    process = cluster.start_command("run", cluster.write_json({"jobs": jobs}), "--run-id", "night")
    wait_until(lambda: cluster.get_process("coordinator-0")["is_paused"], f"the leader reaches {name}")
    cluster.kill_process("coordinator-0")
    return process


def assert_reported_batch_survives(cluster, process):
    leader_pid = cluster.get_pid("coordinator-0")
    cluster.finish_command(process)
    os.kill(leader_pid, signal.SIGKILL)
    cluster.clear_failpoints()
    erase_control_plane(cluster)
    assert cluster.run_json("cluster", "recover")["batch_count"] == 1
    assert show_batch(cluster, "night")["jobs"][0]["state"] == "succeeded"


def test_a_new_leader_archives_an_ended_batch_before_it_reports_it(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    process = kill_leader_at_failpoint(cluster, "job.after_store_outcome", [SUM_JOB])
    cluster.set_failpoint("archive.before_commit", "sleep 2500")
    cluster.run_command("cluster", "up")
    assert_reported_batch_survives(cluster, process)


def test_a_new_leader_awaits_the_reports_of_the_recorders(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    process = kill_leader_at_failpoint(cluster, "job.after_store_outcome", [SUM_JOB])
    late_ids = list_worker_ids([1, 2])
    cluster.pause_processes(late_ids)
    cluster.set_failpoint("archive.extend_report_timeout", "enable")
    cluster.start_process("coordinator-0")
    wait_until(lambda: "name=archive.extend_report_timeout" in read_log(cluster), "the leader awaits the recorders")
    assert poll_until(lambda: process.poll() is not None, 2) is None
    for worker_id in late_ids:
        cluster.resume_process(worker_id)
    assert_reported_batch_survives(cluster, process)


def test_a_new_leader_reports_a_batch_although_the_recorders_stay_down(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    process = kill_leader_at_failpoint(cluster, "job.after_store_outcome", [SUM_JOB])
    for worker_id in list_worker_ids([1, 2]):
        cluster.kill_process(worker_id)
    cluster.start_process("coordinator-0")
    cluster.finish_command(process)
    assert show_batch(cluster, "night")["jobs"][0]["state"] == "succeeded"


def test_a_batch_that_ends_before_the_history_is_confirmed_is_reported_with_its_archive(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    process = kill_leader_at_failpoint(cluster, "job.before_store_outcome", [SUM_JOB])
    cluster.kill_process("worker-2")
    cluster.kill_process("metadata-0")
    cluster.set_failpoint("archive.before_commit", "sleep 2500")
    cluster.start_process("metadata-0")
    start_command = cluster.start_command("cluster", "start", "coordinator-0")
    wait_until(lambda: "batch_ended batch=night" in read_log(cluster), "the resumed batch ends")
    assert poll_until(lambda: process.poll() is not None, 2) is None
    cluster.start_process("worker-2")
    cluster.finish_command(start_command)
    assert_reported_batch_survives(cluster, process)


def test_a_restored_batch_is_rerun_on_its_snapshot(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    job = {"name": "count", "kind": "totals", "dataset": "t"}
    failpoint_path = cluster.set_failpoint("task.scan.before_start", "once sleep 3000")
    report = run_named_batch(cluster, "night", [job | {"deadline_seconds": 0.001}], expected_status=None)
    assert report["jobs"][0]["state"] == "aborted"
    failpoint_path.unlink(missing_ok=True)
    cluster.run_command("dataset", "delete", "t", "--where", f"value < {2**62}")
    erase_control_plane(cluster)
    cluster.run_command("cluster", "recover")
    report = cluster.run_json("batch", "rerun", "night", expected_status=None)
    assert report["jobs"][0]["snapshot"]["record_count"] == len(TABLES[0])


def test_an_interrupted_restoration_continues(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    run_ids = [f"night-{index}" for index in range(3)]
    for run_id in run_ids:
        run_named_batch(cluster, run_id)
    erase_control_plane(cluster)
    failpoint_path = cluster.set_failpoint("recover.after_batch", "once crash")
    process = cluster.start_command("cluster", "recover")
    cluster.wait_for_failpoint(failpoint_path)
    process.kill()
    process.communicate()
    cluster.stop_cluster()
    cluster.run_command("cluster", "recover")
    assert list_batch_ids(cluster) == run_ids
    for run_id in run_ids:
        assert_output_equals(cluster, run_id, TABLES[:1])


@pytest.mark.parametrize("do_workers_return", [True, False])
def test_an_outage_during_the_restoration_loses_no_batch_without_consent(start_cluster, do_workers_return):
    cluster = start_loaded_cluster(start_cluster, 3)
    run_named_batch(cluster, "first")
    run_named_batch(cluster, "second")
    wait_until(lambda: len(list_archives(cluster)) == 6, "each worker has both archives")
    erase_control_plane(cluster)
    for path in list_archives(cluster, "worker-0"):
        path.unlink()
    gate = FailpointGate(cluster, "recover.after_batch")
    process = cluster.start_command("cluster", "recover", "--force")
    gate.wait_for_thread()
    cluster.get_status()
    kill_workers(cluster, list_worker_ids([1, 2]))
    gate.release_thread()
    assert "2 workers that are down" in cluster.finish_command(process, expected_status=1).stderr
    if do_workers_return:
        cluster.run_command("cluster", "up")
    report = cluster.run_json("cluster", "recover", "--force")
    assert (report["batch_count"], report["lost_batch_count"]) == ((2, 0) if do_workers_return else (1, 1))
    for run_id in list_batch_ids(cluster):
        assert_output_equals(cluster, run_id, TABLES[:1])


def test_a_large_result_is_restored(start_cluster):
    cluster = start_cluster()
    table = generate_rows(60_000, 0)
    ingest_rows(cluster, "t", table)
    job = {"kind": "totals", "dataset": "t", "group_by": ["value"], "order_by": "count", "limit": 10_000}
    jobs = [job | {"name": f"j{index}", "where": f"value > {index * 2**60}"} for index in range(6)]
    report = run_named_batch(cluster, "night", jobs)
    wait_until(lambda: len(list_archives(cluster)) == 3, "each worker has the archive")
    assert np.min([path.stat().st_size for path in list_archives(cluster)]) > 256 * 1024  # More than one chunk.
    erase_control_plane(cluster)
    cluster.run_command("cluster", "recover")
    assert [job["result"] for job in show_batch(cluster, "night")["jobs"]] == [job["result"] for job in report["jobs"]]


@pytest.mark.parametrize("is_cap_raised", [True, False])
def test_a_batch_above_the_cap_is_refused_and_kept(start_cluster, is_cap_raised):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", "1GiB"])
    keys = np.random.default_rng(0).integers(0, 2**62, 10_000).tolist()
    cluster.ingest_table("keys", build_table(SCHEMA, {"key": keys}), SCHEMA)
    run_named_batch(cluster, "large", build_jobs(150, **TOP_ROWS))
    run_named_batch(cluster, "small", build_jobs(1))
    restart_with_cap(cluster, "32MiB")
    erase_control_plane(cluster)
    assert "--coordinator-memory" in cluster.run_command("cluster", "recover", "--force", expected_status=1).stderr
    if is_cap_raised:
        restart_with_cap(cluster, "1GiB")
    cluster.run_command("cluster", "recover", "--force")
    assert list_batch_ids(cluster) == ["large"] * is_cap_raised + ["small"]
    assert "bad_alloc" not in read_log(cluster)


def test_a_batch_waits_briefly_for_a_stalled_recorder(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 2)
    with stall_fsync(cluster, "worker-0"):
        start_time = time.monotonic()
        run_named_batch(cluster, "night", [SUM_JOB])
        assert time.monotonic() - start_time < 15  # The leader waits 3 s.
    wait_until(lambda: list_archives(cluster, "worker-0"), "the recorder gets the archive")


@mark_open_bug("the reserve is kept for expiries")
def test_a_batch_on_full_disks_is_archived(start_cluster):
    cluster = start_on_small_disks(start_cluster, 2, 64 << 20)
    ingest_rows(cluster, "t", TABLES[0])
    limit_free_space(cluster, 1 << 20)
    run_named_batch(cluster, "night", [SUM_JOB])
    directory = get_mounted_directory(cluster, "worker-0")
    with raise_as_bug():
        assert list(directory.glob("batches/*"))


def test_a_batch_is_archived_once_the_disks_have_space(start_cluster):
    cluster = start_on_small_disks(start_cluster, 2, 64 << 20)
    ingest_rows(cluster, "t", TABLES[0])
    limit_free_space(cluster, 1 << 20)
    run_named_batch(cluster, "night", [SUM_JOB])
    limit_free_space(cluster, 8 << 20)
    directory = get_mounted_directory(cluster, "worker-0")
    wait_until(lambda: list(directory.glob("batches/*")), "the recorder has the archive")


def test_damaged_archives_are_skipped_and_a_lost_one_is_counted(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    run_named_batch(cluster, "lost")
    wait_until(lambda: len(list_archives(cluster)) == 3, "each worker has the archive")
    lost_paths = list_archives(cluster)
    run_named_batch(cluster, "kept")
    wait_until(lambda: len(list_archives(cluster)) == 6, "each worker has both archives")
    erase_control_plane(cluster)
    for path in {*lost_paths, *list_archives(cluster, "worker-[01]")}:
        path.write_bytes(path.read_bytes()[::-1])
    assert cluster.run_json("cluster", "recover")["lost_batch_count"] == 1
    assert list_batch_ids(cluster) == ["kept"]
    assert_output_equals(cluster, "kept", TABLES[:1])


def test_archives_follow_the_recorders(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 7)
    run_named_batch(cluster, "night", [SUM_JOB])
    kill_workers(cluster, list_worker_ids([0, 1]))
    restart_worker(cluster, "worker-2")
    wait_until(lambda: len(list_archives(cluster, "worker-[2-6]")) == 5, "the new recorders have the archive")
    cluster.run_command("cluster", "up")
    wait_until(lambda: not list_archives(cluster, "worker-[56]"), "the former recorders delete it")
    assert len(list_archives(cluster)) == 5


def run_batch_beside_full_disks(start_cluster, full_ids):
    """Return three workers, of which `full_ids` have less space above their reserve than the batch's archive takes."""
    disk_bytes = 48 << 20
    cluster = start_on_small_disks(start_cluster, 3, disk_bytes)
    generator = np.random.default_rng(1)
    table = pa.table({name: generator.integers(1 << 62, size=5000) for name in "abcd"})
    cluster.ingest_files("t", [cluster.write_table(table)])
    cluster.wait_until_healthy()
    for worker_id in full_ids:
        fill_disk(cluster, worker_id, disk_bytes // 50 + (48 << 10))
    cluster.run_batch([{"name": name, "kind": "sort", "dataset": "t", "key": [name], "limit": 1000} for name in "abcd"])
    return cluster


def test_a_decommission_does_not_wait_for_archives_that_fit_no_disk(start_cluster):
    cluster = run_batch_beside_full_disks(start_cluster, list_worker_ids(range(3)))
    kill_workers(cluster, ["worker-2"])
    cluster.run_command("cluster", "decommission", "worker-2")
    assert cluster.list_process_ids("worker") == ["worker-0", "worker-1"]


def count_mounted_archives(cluster, worker_id):
    return len(list(get_mounted_directory(cluster, worker_id).glob("**/batches/*")))


def decommission_only_archive_holder(start_cluster):
    """Return the cluster and its waiting decommission of worker-2, which alone had space for a batch's archive."""
    cluster = run_batch_beside_full_disks(start_cluster, full_ids := list_worker_ids(range(2)))
    wait_until(lambda: count_mounted_archives(cluster, "worker-2") == 1, "worker-2 has the archive")
    process = cluster.start_command("cluster", "decommission", "worker-2")
    wait_until(
        lambda: process.poll() is not None or request_drain(cluster, "worker-2").get("may_hold_last_archive"),
        "the decommission ends, or waits for the archive",
    )
    assert poll_until(lambda: process.poll() is not None, 3) is None
    assert not any(count_mounted_archives(cluster, worker_id) for worker_id in full_ids)
    return cluster, process


def test_a_decommission_keeps_the_only_copy_of_an_archive(start_cluster):
    cluster, process = decommission_only_archive_holder(start_cluster)
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    assert poll_until(lambda: process.poll() is not None, 8) is None  # The leader awaits the reports for 5 s.
    fill_disk(cluster, "worker-0", 8 << 20)
    cluster.finish_command(process)
    assert count_mounted_archives(cluster, "worker-0") == 1
    assert cluster.list_process_ids("worker") == ["worker-0", "worker-1"]


@pytest.mark.parametrize("is_forced", [True, False], ids=["force", "delete"])
def test_the_only_copy_of_an_archive_can_be_given_up(start_cluster, is_forced):
    cluster, process = decommission_only_archive_holder(start_cluster)
    assert any("no remaining worker has the archive" in line for line in process.stderr)
    process.kill()
    process.communicate()
    if not is_forced:
        cluster.run_command("batch", "delete", *list_batch_ids(cluster))
    cluster.run_command("cluster", "decommission", "worker-2", *["--force"] * is_forced)
    assert cluster.list_process_ids("worker") == ["worker-0", "worker-1"]


def test_a_decommission_waits_for_the_archives(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 2)
    run_ids = [f"night-{index}" for index in range(3)]
    for run_id in run_ids:
        run_named_batch(cluster, run_id)
    barrier = FailpointBarrier(cluster, "archive.before_commit")
    cluster.run_command("cluster", "up", "--workers", 4)
    barrier.wait_for_thread()  # The repair has copied one archive.
    old_ids = list_worker_ids([0, 1])
    old_directories = [cluster.get_data_directory(worker_id) for worker_id in old_ids]
    process = cluster.start_command("cluster", "decommission", *old_ids)

    def is_drained_except_for_archives():
        states = [request_drain(cluster, worker_id) for worker_id in old_ids]
        return all(state["are_archives_pending"] and state["remaining_segment_count"] == 0 for state in states)

    wait_until(is_drained_except_for_archives, "only the archives remain to be moved")
    assert poll_until(lambda: process.poll() is not None, 3) is None
    barrier.release_thread()
    cluster.finish_command(process)
    erase_control_plane(cluster)
    for directory in old_directories:
        shutil.rmtree(directory)
    cluster.run_command("cluster", "recover")
    assert list_batch_ids(cluster) == run_ids
    assert_output_equals(cluster, run_ids[-1], TABLES[:1])


def test_a_batch_that_ended_on_one_machine_is_archived_later(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 3)
    kill_workers(cluster, list_worker_ids([1, 2]))
    run_named_batch(cluster, "night", [SUM_JOB])
    cluster.run_command("cluster", "up")
    wait_until(lambda: len(list_archives(cluster)) == 3, "each worker has the archive")
    ingest_rows(cluster, "t", TABLES[1])
    erase_control_plane(cluster)
    cluster.replace_data_directory("worker-0")
    cluster.run_command("cluster", "recover")
    assert list_batch_ids(cluster) == ["night"]
    assert_dataset_equals(cluster, "t", TABLES)


def test_the_batches_of_the_previous_release_are_archived_after_finalize(tmp_path, request):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, create_disks_fixture.get_archive_path("0.4.0"))
    cluster.run_command("cluster", "up")
    reports = {batch_id: show_batch(cluster, batch_id) for batch_id in list_batch_ids(cluster)}
    assert reports and not list_archives(cluster)
    cluster.run_command("cluster", "finalize")
    wait_until(lambda: len(list_archives(cluster, "worker-0")) == len(reports), "the batches are archived")
    run_named_batch(cluster, "last", [SUM_JOB], expected_status=None)  # Its end waits for all commit records.
    erase_control_plane(cluster)
    cluster.run_command("cluster", "recover")
    assert {batch_id: show_batch(cluster, batch_id) for batch_id in reports} == reports
