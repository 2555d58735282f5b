"""The grace periods of storage across leader changes."""

import time

from support.cluster import wait_until
from support.data import generate_flows
from support.failpoint_gate import FailpointGate
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    count_copies,
    generate_rows,
    ingest_rows,
    kill_workers,
    list_segment_files,
    wait_for_copies,
)
from test_rollback_witnesses import start_loaded_cluster

from bench.oracle import FLOW_SCHEMA


def test_leader_changes_do_not_postpone_a_repair(start_cluster):
    cluster = start_cluster(worker_count=4)
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    configure_storage(cluster, repair_grace_seconds=12)
    worker_ids = cluster.list_process_ids("worker")
    failed_id = next(worker_id for worker_id in worker_ids if list_segment_files(cluster, worker_id))
    worker_ids.remove(failed_id)
    kill_workers(cluster, [failed_id])
    for _ in range(8):
        time.sleep(8)  # Each term is shorter than the grace period.
        copy_counts = list(count_copies(cluster, worker_ids).values())
        if copy_counts == [3]:
            break
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
        cluster.wait_for_leader()
    assert copy_counts == [3]
    assert_dataset_equals(cluster, "t", [table])


def test_a_resumed_sort_keeps_its_parts_beyond_the_orphan_grace_period(start_cluster):
    cluster = start_cluster(worker_count=3)
    cluster.ingest_table("flows", generate_flows(10_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    configure_storage(cluster, orphan_grace_seconds=1)
    job = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}
    first_gate = FailpointGate(cluster, "job.before_commit_output")
    process = cluster.start_batch([job])
    first_gate.wait_for_thread()
    cluster.kill_process("coordinator-0")
    first_gate.release_thread()
    second_gate = FailpointGate(cluster, "job.before_commit_output")
    cluster.start_process("coordinator-0")
    second_gate.wait_for_thread()
    wait_until(
        lambda: all(worker["is_up"] for worker in cluster.run_json("storage", "status")["workers"]),
        "the workers have reported their files",
    )
    time.sleep(4)
    quarantined_paths = list(cluster.cluster_directory.glob("data/worker-*/quarantine/*"))
    second_gate.release_thread()
    assert not quarantined_paths
    report = cluster.finish_batch(process)
    output_directory = cluster.create_path()
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / job["name"])
    cluster.oracle.check_batch([job], report, output_directory)


def test_very_short_leader_terms_do_not_postpone_a_repair(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 4)
    configure_storage(cluster, repair_grace_seconds=8)
    worker_ids = cluster.list_process_ids("worker")
    failed_id = next(worker_id for worker_id in worker_ids if list_segment_files(cluster, worker_id))
    worker_ids.remove(failed_id)
    kill_workers(cluster, [failed_id])
    for _ in range(16):
        time.sleep(2.5)
        copy_counts = list(count_copies(cluster, worker_ids).values())
        if copy_counts == [3]:
            break
        cluster.kill_process("coordinator-0")
        cluster.start_process("coordinator-0")
        cluster.wait_for_leader()
    assert copy_counts == [3]
