"""A task that does not start, advance or report runs elsewhere, or ends its job with the reason."""

import contextlib
import time

import numpy as np
import pyarrow as pa
from support.cluster import wait_until
from support.data import generate_flows
from support.disks import stall_fsync
from support.storage import list_segment_files

from bench.oracle import FLOW_SCHEMA

HANG = "sleep 3600000"
F2 = {"name": "skew", "kind": "f2", "dataset": "flows", "key": ["src_addr"], "epsilon": 0.05}
SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}
TOTALS = {"name": "totals", "kind": "totals", "dataset": "flows", "group_by": ["dst_port"], "sum": ["bytes"]}


def ingest_flows(cluster, record_count=20_000):
    cluster.ingest_table("flows", generate_flows(record_count), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def start_job(cluster, job, stall_timeout_seconds, *options):
    manifest_path = cluster.write_json({"stall_timeout_seconds": stall_timeout_seconds, "jobs": [job]})
    return cluster.start_command("run", manifest_path, "--json", *options)


def run_job_across_restart(cluster, job, memory, thread_count):
    """Plan `job`, restart the cluster with other limits before a scan ends, and return the batch's report."""
    cluster.set_failpoint("task.scan.before_start", HANG)
    cluster.finish_command(start_job(cluster, job, 10, "--run-id", "resumed", "--no-wait"), 0)
    cluster.stop_cluster()
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up", "--memory", memory, "--threads", thread_count)
    return cluster.run_json("batch", "wait", "resumed", expected_status=None)


def test_only_task_of_a_round_gets_a_backup(start_cluster):
    cluster = ingest_flows(start_cluster())
    failpoint_path = cluster.set_failpoint("task.round.before_start", f"once {HANG}")
    report = cluster.run_checked_batch([SORT])
    assert not failpoint_path.exists()
    assert report["jobs"][0]["round_details"][0]["task_count"] == 1


def test_no_backup_exceeds_the_round_budget(start_cluster):
    cluster = ingest_flows(start_cluster(4, "128MiB"), 200_000)
    # Longer than a stopped task's wait for its backup. The task has read its input by then.
    failpoint_path = cluster.set_failpoint("segment.before_copy_chunk", "once sleep 13000")
    (report,) = cluster.run_batch([TOTALS | {"rounds": 2}])["jobs"]
    assert not failpoint_path.exists() and report["rounds"]["used"] == 2


def test_a_job_survives_a_stall_of_all_disks(start_cluster):
    cluster = ingest_flows(start_cluster(4, "128MiB"), 200_000)
    job = {"name": "medians", "kind": "percentiles", "dataset": "flows", "column": "packets", "percentiles": [50]}
    with contextlib.ExitStack() as stack:
        for worker_id in cluster.list_process_ids("worker"):
            stack.enter_context(stall_fsync(cluster, worker_id))
        client = start_job(cluster, job | {"group_by": ["protocol"]}, 600)
        log_path = cluster.cluster_directory / "logs/coordinator-0.log"
        wait_until(lambda: "attempts_lost" in log_path.read_text(), "the stalled worker is down")
        time.sleep(15)  # A backup that started 10 s after the task would be lost by now too.
    (report,) = cluster.finish_batch(client)["jobs"]
    assert report["retry_bytes"] > 0


def test_slow_replication_of_a_part_is_no_stall(start_cluster):
    cluster = ingest_flows(start_cluster(worker_count=2, memory="512MiB"), 400_000)
    cluster.set_failpoint("segment.before_copy_chunk", "sleep 8000")
    client = start_job(cluster, SORT, 1)
    time.sleep(22)  # Exceeds the leader's limit of 15 s without progress, plus the stall timeout.
    is_running = client.poll() is None
    cluster.clear_failpoints()
    cluster.finish_batch(client)
    assert is_running


def test_stalled_plans_do_not_block_the_other_jobs_of_their_batch(start_cluster):
    cluster = ingest_flows(start_cluster(), 1000)
    segment_paths = list_segment_files(cluster)
    cluster.ingest_table("intact", pa.table({"key": np.arange(1000, dtype=np.uint64)}), {"key": "u64"})
    for path in segment_paths:
        path.unlink()
    jobs = [{"name": f"stalled-{index}", "kind": "totals", "dataset": "flows"} for index in range(200)]
    jobs.append({"name": "intact", "kind": "totals", "dataset": "intact"})
    manifest_path = cluster.write_json({"stall_timeout_seconds": 60, "jobs": jobs})
    cluster.run_command("run", manifest_path, "--run-id", "night", "--no-wait")
    wait_until(lambda: cluster.run_json("job", "show", "night.intact")["state"] == "succeeded", "the job succeeds")
    assert cluster.run_json("job", "show", "night.intact")["result"]["rows"] == [{"count": 1000}]
    assert cluster.run_json("job", "show", "night.stalled-0", expected_status=None)["stall_reason"]


def test_task_whose_report_does_not_arrive_runs_elsewhere(start_cluster):
    cluster = ingest_flows(start_cluster())
    failpoint_path = cluster.set_failpoint("task.before_send_report", f"once {HANG}")
    cluster.run_checked_batch([F2])
    assert not failpoint_path.exists()


def test_job_aborts_with_the_reason_if_its_tasks_hang_on_every_worker(start_cluster):
    cluster = ingest_flows(start_cluster(worker_count=2))
    cluster.set_failpoint("task.round.before_start", HANG)
    (job,) = cluster.finish_batch(start_job(cluster, F2, 1), expected_status=4)["jobs"]
    assert "a running task does not advance" in job["error"]


def test_resumed_round_runs_on_workers_with_fewer_threads(start_cluster):
    cluster = start_cluster(memory="1GiB", thread_count=4)
    # The number of devices determines the threads of the labelling task.
    devices = np.arange(400_000, dtype=np.uint64).reshape(2, -1)
    schema = dict.fromkeys(["device_a", "device_b"], "u64")
    cluster.ingest_table("links", pa.table(dict(zip(schema, devices, strict=True))), schema)
    job = {"name": "topology", "kind": "components", "dataset": "links", "membership": True, "rounds": 2}
    (actual,) = run_job_across_restart(cluster, job, "1GiB", 1)["jobs"]
    assert actual["state"] == "succeeded", actual["error"]
    (expected,) = cluster.run_checked_batch([job])["jobs"]
    assert actual["result"]["component_count"] == expected["result"]["component_count"]


def test_failed_part_write_releases_its_memory(start_cluster):
    cluster = ingest_flows(start_cluster(worker_count=2, memory="32MiB"))
    random = np.random.default_rng(1)
    schema = {f"text_{index}": "string(1000)" for index in range(4)}
    table = pa.table({name: [random.bytes(500).hex() for _ in range(9000)] for name in schema})
    cluster.ingest_table("wide", table, schema)
    cluster.set_failpoint("part.before_write", "error")
    cluster.finish_batch(start_job(cluster, SORT, 1, "--output", cluster.create_path()), expected_status=4)
    cluster.clear_failpoints()
    # Its tasks need all of a worker's task memory.
    cluster.run_checked_batch([SORT | {"dataset": "wide", "key": ["text_0"], "where": "text_0 != ''"}])
