"""A whole rack, with its coordinator and etcd member, can be destroyed at any time."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.injection import stop_process
from support.cluster import read_process_state, wait_until
from support.data import generate_flows, generate_links, load_nightly_jobs
from support.storage import assert_dataset_equals, finish_ingest, generate_rows, start_ingest

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

JOBS = [
    {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr", "start_time"]},
    {"name": "sizes", "kind": "percentiles", "dataset": "flows", "column": "bytes", "percentiles": [50, 99]},
    {"name": "sources", "kind": "distinct", "dataset": "flows", "key": ["src_addr"]},
]


def list_racks(cluster, role):
    return [process["rack"] for process in cluster.list_processes(role)]


def ingest_flows(cluster, record_count):
    cluster.ingest_table("flows", generate_flows(record_count, seed=len(cluster.commands)), FLOW_SCHEMA)


def list_rack(cluster, rack):
    return [process_id for process_id, process in cluster.known_processes.items() if process["rack"] == rack]


def destroy_rack(cluster, rack):
    process_ids = list_rack(cluster, rack)
    for process_id in reversed(process_ids):
        cluster.pause_process(process_id)
    for process_id in process_ids:
        stop_process(cluster, process_id)
        cluster.replace_data_directory(process_id)


def test_workers_and_control_processes_span_the_racks(start_cluster):
    cluster = start_cluster(7, coordinator_count=3, options=["--racks", 3])
    assert list_racks(cluster, "worker") == [f"rack-{index}" for index in (0, 0, 0, 1, 1, 2, 2)]
    assert list_racks(cluster, "coordinator") == list_racks(cluster, "metadata") == ["rack-0", "rack-1", "rack-2"]
    assert "2 racks" in cluster.run_command("cluster", "decommission", "worker-5", "worker-6", expected_status=2).stderr
    cluster.run_command("cluster", "up", "--workers", 9)
    assert list_racks(cluster, "worker") == [f"rack-{index}" for index in (0, 0, 0, 1, 1, 2, 2, 1, 2)]


def test_a_rack_is_destroyed_right_after_an_acknowledgement(start_cluster):
    """The first rack has the first five workers. The others are slow, so its copies are always the first."""
    cluster = start_cluster(15, coordinator_count=3, options=["--racks", 3])
    ingest_flows(cluster, 1000)
    cluster.wait_until_healthy()
    cluster.set_failpoint("repair.before_copy", "error")
    for process_id in list_rack(cluster, "rack-1") + list_rack(cluster, "rack-2"):
        for name in ("segment.before_sync", "commit_record.before_write"):
            cluster.set_failpoint(name, "sleep 200", process_id)
    for _ in range(5):
        ingest_flows(cluster, 1000)
    destroy_rack(cluster, "rack-0")
    cluster.clear_failpoints()
    cluster.run_checked_batch(JOBS)
    ingest_flows(cluster, 1000)
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    cluster.run_checked_batch(JOBS)


def test_an_acknowledgement_needs_a_commit_record_in_a_second_rack(start_cluster):
    cluster = start_cluster(6, options=["--racks", 3])
    ingest_flows(cluster, 1000)
    for process_id in list_rack(cluster, "rack-1") + list_rack(cluster, "rack-2"):
        cluster.set_failpoint("commit_record.before_write", "error", process_id)
    path = cluster.write_table(generate_flows(1000, seed=99))
    ingest = cluster.start_command("ingest", "flows", path, "--batch-id", "second-ingest")
    record_paths = [cluster.get_data_directory(f"worker-{index}") / "commit_records" for index in range(2)]
    wait_until(lambda: all(b"second-ingest" in path.read_bytes() for path in record_paths), "rack-0 has the record")
    with pytest.raises(TimeoutError):
        wait_until(lambda: ingest.poll() is not None, "the ingest ends", timeout_seconds=2)
    cluster.clear_failpoints()
    cluster.finish_command(ingest)


@pytest.mark.parametrize("is_streaming", [True, False])
def test_the_rack_of_the_leader_is_destroyed_during_a_batch(start_cluster, is_streaming):
    cluster = start_cluster(9, coordinator_count=3, options=["--racks", 3])
    for _ in range(3):
        ingest_flows(cluster, 70_000)
    leader = cluster.known_processes[cluster.wait_for_leader()]
    output_directory = cluster.create_path()
    worker_ids = [name for name in list_rack(cluster, leader["rack"]) if name.startswith("worker")]
    for worker_id in worker_ids:
        cluster.set_failpoint("task.round.before_report", "pause", worker_id)
    batch = cluster.start_batch(JOBS, output_directory if is_streaming else None)
    pids = [cluster.get_pid(worker_id) for worker_id in worker_ids]
    wait_until(lambda: "T" in map(read_process_state, pids), "a task in the rack has read its input")
    destroy_rack(cluster, leader["rack"])
    report = cluster.finish_batch(batch)
    if not is_streaming:
        cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / "sorted")
    cluster.oracle.check_batch(JOBS, report, output_directory)


def test_the_loss_of_the_leaders_rack_aborts_no_nightly_job_and_fails_no_ingest(start_cluster):
    cluster = start_cluster(9, coordinator_count=3, options=["--racks", 3])
    ingest_flows(cluster, 100_000)
    cluster.ingest_table("links", generate_links(), EDGE_SCHEMA)
    cluster.wait_until_healthy()
    tables, ingests = [], []

    def ingest_until(condition, description):
        """Return with three ingests that have just been seen running."""

        def replace_ended_ingests():
            for process in [process for process in ingests if process.poll() is not None]:
                finish_ingest(cluster, process)
                ingests.remove(process)
            while len(ingests) < 3:
                tables.append(generate_rows(500, seed=len(tables)))
                ingests.append(start_ingest(cluster, "t", tables[-1]))
            return condition()

        wait_until(replace_ended_ingests, description, timeout_seconds=600)

    rack = cluster.known_processes[cluster.wait_for_leader()]["rack"]
    worker_ids = [name for name in list_rack(cluster, rack) if name.startswith("worker")]
    paths = [cluster.set_failpoint("task.round.before_report", "once sleep 600000", name) for name in worker_ids]
    jobs, output_directory = load_nightly_jobs(), cluster.create_path()
    batch = cluster.start_batch(jobs, output_directory)
    ingest_until(lambda: not all(path.exists() for path in paths), "a task in the rack has read its input")
    destroy_rack(cluster, rack)
    with ThreadPoolExecutor() as executor:
        report = executor.submit(cluster.finish_batch, batch)
        ingest_until(report.done, "the batch ends")
    for process in ingests:
        finish_ingest(cluster, process)
    cluster.oracle.check_batch(jobs, report.result(), output_directory)
    assert_dataset_equals(cluster, "t", tables)


def test_existing_data_moves_when_racks_are_declared(start_cluster):
    cluster = start_cluster(9, coordinator_count=3)
    for _ in range(12):
        cluster.ingest_table("flows", generate_flows(1000, len(cluster.commands)), FLOW_SCHEMA, "--replicas", 2)
    cluster.stop_cluster()
    cluster.run_command("cluster", "up", "--racks", 3)
    cluster.wait_until_healthy()
    for rack in ("rack-0", "rack-1", "rack-2"):
        worker_ids = [name for name in list_rack(cluster, rack) if name.startswith("worker")]
        for worker_id in worker_ids:
            cluster.kill_process(worker_id)
        cluster.run_checked_batch(JOBS[1:])
        cluster.run_command("cluster", "up")
