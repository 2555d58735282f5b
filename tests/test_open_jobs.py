"""Open bugs of jobs and their plans."""

import numpy as np
import pyarrow as pa
from support.cluster import read_process_state, wait_until
from support.commands import read_log, try_job
from support.daily_log import DailyLog
from support.disks import limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointBarrier, FailpointGate
from support.links import ingest_links
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from test_retry_charges import run_until_round


@mark_open_bug("`compact --net` drops the devices whose links are all down")
def test_a_net_compaction_keeps_the_isolated_devices(cluster):
    ingest_links(cluster, "links", [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)])
    cluster.run_command("dataset", "compact", "links", "--net")
    report = try_job(cluster, {"kind": "components", "dataset": "links"})
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["isolated_device_count"] == 2


@mark_open_bug("the disk check assumes that a grouped job's tasks spill equally much")
def test_grouped_percentiles_with_a_dominant_group_succeed_or_are_refused(start_cluster):
    cluster = start_cluster(6, memory="32MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "100m")
    random, row_count = np.random.default_rng(1), 4_000_000
    groups = np.where(random.random(row_count) < 0.8, 0, random.integers(0, 1000, row_count))
    table = pa.table({"customer": groups, "bytes": random.integers(0, 2**63, row_count)})
    cluster.ingest_files("t", [cluster.write_table(table)])
    cluster.wait_until_healthy()
    limit_free_space(cluster, 36 << 20)
    job = {"kind": "percentiles", "dataset": "t", "group_by": ["customer"], "column": "bytes", "percentiles": [95]}
    report = try_job(cluster, job | {"rounds": 2}, stall_timeout_seconds=5)
    with raise_as_bug():
        assert report["state"] in ("succeeded", "refused"), report["error"]


@mark_open_bug("a lost task is charged its input once, even if it read a part of that twice")
def test_a_lost_task_is_charged_what_it_has_read_again(start_cluster):
    cluster = start_cluster(2)
    random, schema = np.random.default_rng(1), {"value_0": "bytes(800)", "value_1": "bytes(800)"}
    for _ in range(10):
        columns = {name: pa.array([random.bytes(800) for _ in range(120)], pa.binary(800)) for name in schema}
        cluster.ingest_table("t", pa.table(columns), schema)
    cluster.wait_until_healthy()
    cluster.ignore_host_stalls()  # Both workers then scan, so the task has a remote source.
    worker_pids = [worker["pid"] for worker in cluster.list_processes("worker")]
    job = {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value_0"]}
    process, round_gate = run_until_round(cluster, job, 1)
    read_gate = FailpointGate(cluster, "exchange.during_read")
    round_gate.release_thread()
    read_gate.wait_for_thread()
    cluster.kill_process("coordinator-0")  # The task can report no further progress.
    # The task discards what it has read from that source, reads it again, and is lost.
    error_path = cluster.set_failpoint("exchange.during_read", "once error")
    crash_path = cluster.set_failpoint("task.round.before_report", "once crash")
    read_gate.release_thread()
    cluster.wait_for_failpoint(crash_path)
    assert not error_path.exists()
    wait_until(lambda: not all(map(read_process_state, worker_pids)), "a worker crashes")
    cluster.run_command("cluster", "up")
    details = cluster.finish_batch(process)["jobs"][0]["round_details"][1]
    assert details["task_count"] == 1
    with raise_as_bug():
        assert details["retry_bytes"] > 1.05 * details["bytes_sent"], details


@mark_open_bug("audits omit the jobs that export rows")
def test_an_audit_finds_a_grouped_jobs_wrong_summary(start_cluster):
    log = DailyLog(start_cluster(), "log")
    cluster = log.cluster
    log.ingest_days([0, 1], 1000)
    job = {"name": "hosts", "kind": "totals", "dataset": log.dataset, "group_by": ["host"], "incremental": True}
    failpoint_path = cluster.set_failpoint("summary.omit_chunk", "enable")
    (correct_report,) = cluster.run_batch([job], cluster.create_path())["jobs"]
    failpoint_path.unlink()
    (report,) = cluster.run_batch([job], cluster.create_path())["jobs"]
    assert report["result"]["record_count"] < correct_report["result"]["record_count"]
    cluster.run_command("storage", "configure", "scrub_interval_seconds=1")
    with raise_as_bug():
        assert poll_until(lambda: "is_correct=false" in read_log(cluster, "coordinator-0"), 5)


@mark_open_bug("one task has all the bytes of a full shuffle with one key", is_strict=False)
def test_one_crash_aborts_no_grouped_job_that_selects_one_key(start_cluster):
    log = DailyLog(start_cluster(), "log")
    cluster = log.cluster
    log.ingest_days([0], 200_000)
    job = {"name": "flows", "kind": "totals", "dataset": log.dataset, "group_by": ["host"], "distinct": ["flow"]}
    job["where"] = f"flow = {log.get_records()['flow'][0]}"
    # The key's task is on any worker.
    for worker_id in 3 * cluster.list_process_ids("worker"):
        cluster.wait_until_healthy()
        process, round_gate = run_until_round(cluster, job, 1)
        barrier = FailpointBarrier(cluster, "task.round.before_report")
        round_gate.release_thread()
        barrier.wait_for_thread()
        cluster.kill_process(worker_id)
        barrier.release_thread()
        (report,) = cluster.finish_batch(process, expected_status=None)["jobs"]
        with raise_as_bug():
            assert report["state"] == "succeeded", report["error"]
        cluster.start_process(worker_id)
        cluster.run_command("batch", "delete", "held")
