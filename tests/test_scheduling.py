"""What the scheduler shares, keeps and moves. Failpoints make the tasks long, and the oracle checks every result."""

import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import wait_until
from support.data import generate_flows
from support.http_api import read_metrics
from support.storage import SCHEMA, build_sort_job, generate_rows

from bench.oracle import FLOW_SCHEMA

WORKER_COUNT = 4
RECORD_COUNT = 4_000_000  # Above 8 MiB per worker, so no job is interactive.
SORT = build_sort_job("large")
RANKS = {"name": "ranks", "kind": "ranks", "dataset": "large", "column": "value", "values": [2**62]}
DISTINCT = {"name": "distinct", "kind": "distinct", "dataset": "large", "key": ["value"], "epsilon": 0.1}


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster):
    cluster = start_module_cluster(WORKER_COUNT, "128MiB")
    for seed in range(8):
        cluster.ingest_table("large", generate_rows(RECORD_COUNT // 8, seed), SCHEMA)
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture
def cluster(loaded_cluster):
    yield loaded_cluster
    loaded_cluster.clear_failpoints()
    for process in loaded_cluster.list_processes():
        if process["pid"] is None:
            loaded_cluster.start_process(process["id"])
    loaded_cluster.wait_until_healthy()


def list_scanned_counts(cluster):
    return [read_metrics(cluster, f"worker-{index}")["tercet_scanned_records_total"] for index in range(WORKER_COUNT)]


def start_slow_sort(cluster, output_directory, **fields):
    """Start SORT with slow fetches, and return its process once a part is finished and others are being read."""
    cluster.set_failpoint("exchange.before_serve", "sleep 150")
    run_id = output_directory.name
    manifest_path = cluster.write_json({"seed": 0, "jobs": [SORT | {"rounds": 2}]} | fields)
    process = cluster.start_command("run", manifest_path, "--json", "--output", output_directory, "--run-id", run_id)

    def has_finished_part():
        if run_id not in cluster.run_command("batch", "list").stdout:
            return False
        rounds = cluster.run_json("batch", "show", run_id, expected_status=None)["jobs"][0]["round_details"]
        return len(rounds) == 2 and rounds[1]["finished_task_count"] > 0

    wait_until(has_finished_part, "the sort has finished a part")
    return process


def finish_sort(cluster, process, output_directory):
    """Return the details of the shuffle."""
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([SORT | {"rounds": 2}], report, output_directory)
    return report["jobs"][0]["round_details"][1]


def test_three_job_families_read_the_dataset_together(cluster):
    def count_scans(jobs):
        initial_count = sum(list_scanned_counts(cluster))
        cluster.run_checked_batch(jobs)
        return round((sum(list_scanned_counts(cluster)) - initial_count) / RECORD_COUNT)

    jobs = [SORT, RANKS, DISTINCT]
    assert count_scans(jobs) < sum(count_scans([job]) for job in jobs)


def test_streamed_parts_are_not_written_to_scratch(cluster):
    report = cluster.run_checked_batch([SORT])
    assert report["io"]["scratch_written_bytes"] < 1.1 * report["jobs"][0]["round_details"][1]["bytes_sent"]


def test_slow_worker_gives_up_its_units_and_is_named(cluster):
    initial_counts = list_scanned_counts(cluster)
    cluster.set_failpoint("task.scan.after_claim", "sleep 300")
    cluster.set_failpoint("task.scan.after_claim", "sleep 3000", "worker-2")
    report = cluster.run_checked_batch([RANKS])
    assert list_scanned_counts(cluster)[2] - initial_counts[2] < 0.6 * RECORD_COUNT / WORKER_COUNT
    assert [machine["worker"] for machine in report["slow_machines"]] == ["worker-2"]


def test_reducers_keep_their_input_when_a_producer_is_lost(cluster):
    output_directory = cluster.create_path()
    survivor_ids = [f"worker-{index}" for index in range(1, WORKER_COUNT)]

    def count_failed_attempts():
        return sum(
            read_metrics(cluster, name).get('tercet_attempts_total{outcome="failed"}', 0) for name in survivor_ids
        )

    initial_count = count_failed_attempts()
    process = start_slow_sort(cluster, output_directory, stall_timeout_seconds=1)
    cluster.kill_process("worker-0")
    shuffle = finish_sort(cluster, process, output_directory)
    assert shuffle["retry_count"] > 0
    assert shuffle["retry_bytes"] <= 2.5 * shuffle["bytes_sent"] / shuffle["task_count"]  # The lost worker's parts.
    assert count_failed_attempts() == initial_count


def test_outputs_survive_a_restart_of_the_cluster(cluster):
    cluster.set_failpoint("task.round.before_start", "sleep 100000")
    process = cluster.start_batch([RANKS])
    scratch_directories = [cluster.get_data_directory(f"worker-{index}") / "scratch" for index in range(WORKER_COUNT)]
    wait_until(lambda: all(any(path.glob("*.output")) for path in scratch_directories), "every scan is saved")
    cluster.stop_cluster()
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up")
    cluster.oracle.check_batch([RANKS], cluster.finish_batch(process), None)
    assert sum(list_scanned_counts(cluster)) == 0


def test_higher_priority_starts_before_long_scans_end(cluster):
    cluster.set_failpoint("task.scan.after_claim", "sleep 1000")
    long_processes = [cluster.start_batch([RANKS]) for _ in range(2)]
    wait_until(lambda: read_metrics(cluster, "worker-0")["tercet_active_attempts"] == 2, "both scans hold worker-0")
    initial_count = list_scanned_counts(cluster)[0]
    marker = cluster.set_failpoint("task.scan.before_start", "once sleep 0", "worker-0")
    urgent_process = cluster.start_batch([RANKS | {"priority": 1000}])
    cluster.wait_for_failpoint(marker)
    assert all(process.poll() is None for process in long_processes)
    assert 0 < list_scanned_counts(cluster)[0] - initial_count < 1.5 * RECORD_COUNT / WORKER_COUNT
    cluster.clear_failpoints()
    for process in [urgent_process, *long_processes]:
        cluster.oracle.check_batch([RANKS], cluster.finish_batch(process), None)


@pytest.mark.skipif(not has_network_namespaces(), reason="needs network namespaces and nftables")
def test_jobs_finish_on_the_larger_side_of_a_partition_between_workers(tmp_path):
    jobs = [
        {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]},
        {"name": "skew", "kind": "f2", "dataset": "flows", "key": ["src_addr"], "epsilon": 0.05},
        {"name": "sizes", "kind": "percentiles", "dataset": "flows", "column": "bytes", "percentiles": [50, 99]},
    ]
    cluster = IsolatedCluster(tmp_path)
    try:
        cluster.start_cluster(5, "64MiB", 1)
        cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
        cluster.wait_until_healthy()
        majority_ids = ["worker-2", "worker-3", "worker-4"]
        with (
            cluster.partition_process("worker-0", majority_ids, "both"),
            cluster.partition_process("worker-1", majority_ids, "both"),
        ):
            cluster.run_checked_batch(jobs)
    finally:
        cluster.close_cluster()


def test_the_only_task_of_a_scan_gets_a_backup(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("large", generate_rows(100, 0), SCHEMA)
    cluster.wait_until_healthy()
    cluster.set_failpoint("task.scan.before_start", "once sleep 100000")
    cluster.run_checked_batch([RANKS | {"deadline_seconds": 60}])
    for worker_id in cluster.list_process_ids("worker"):  # Ends the sleeping attempt.
        cluster.kill_process(worker_id)
