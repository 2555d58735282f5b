"""One fault at a named point of a batch. The results must equal the oracle's, within the round budget."""

import contextlib
import json

import pytest
from support.cluster import wait_until
from support.data import generate_flows, generate_links
from support.failpoint_gate import FailpointBarrier, FailpointGate
from support.storage import kill_workers
from test_retry_charges import hold_next_round

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}
JOBS = [
    SORT,
    SORT | {"name": "ranked", "key": ["dst_port"], "rank_column": True},
    {"name": "sizes", "kind": "percentiles", "dataset": "flows", "column": "bytes", "percentiles": [50, 99]},
    {"name": "skew", "kind": "f2", "dataset": "flows", "key": ["src_addr"], "epsilon": 0.05},
    {"name": "talkers", "kind": "heavy_hitters", "dataset": "flows", "key": ["src_addr"], "phi": 0.01},
    {"name": "topology", "kind": "components", "dataset": "links"},
]


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster):
    cluster = start_module_cluster(worker_count=4, coordinator_count=3)
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.ingest_table("links", generate_links(50_000), EDGE_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture
def cluster(loaded_cluster):
    yield loaded_cluster
    loaded_cluster.clear_failpoints()
    for process in loaded_cluster.list_processes():
        if process["pid"] is None:
            loaded_cluster.start_process(process["id"])
        elif process["state"] == "down":
            loaded_cluster.resume_process(process["id"])
    loaded_cluster.wait_until_healthy()


@pytest.mark.parametrize(
    ("failpoint", "action"),
    [
        ("task.scan.before_report", "crash"),
        ("task.scan.before_start", "pause"),
        ("task.scan.before_report", "disk_full"),
        ("task.round.before_report", "crash"),
        ("exchange.before_serve", "crash"),
        ("exchange.before_serve", "pause"),
        ("exchange.duplicate_delivery", "enable"),
        ("exchange.drop_delivery", "enable"),
        ("part.before_serve", "crash"),
        ("batch.after_submit", "crash"),
        ("round.after_open", "crash"),
        ("round.after_barrier", "crash"),
        ("round.after_barrier", "pause"),
        ("job.before_store_outcome", "crash"),
        ("job.after_store_outcome", "crash"),
    ],
)
def test_fault_changes_no_result(cluster, failpoint, action):
    path = cluster.set_failpoint(failpoint, f"once {action}")
    cluster.run_checked_batch(JOBS)
    assert not path.exists(), "the failpoint was never reached"


def test_stored_output_survives_leader_crash_before_its_commit(cluster):
    path = cluster.set_failpoint("job.before_commit_output", "once crash")
    report = cluster.run_batch([SORT])
    output_directory = cluster.create_path()
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / SORT["name"])
    cluster.oracle.check_batch([SORT], report, output_directory)
    assert not path.exists()


def test_new_leader_reuses_finished_tasks(cluster):
    cluster.set_failpoint("job.before_commit_output", "once pause")
    process = cluster.start_batch([SORT])
    wait_until(lambda: not list(cluster.failpoint_directory.iterdir()), "every task has finished")
    rerun_markers = [cluster.set_failpoint(f"task.{kind}.before_start", "once sleep 0") for kind in ("scan", "round")]
    assert cluster.finish_batch(process)["jobs"][0]["rounds"]["used"] == 2
    assert all(marker.exists() for marker in rerun_markers)


def test_straggler_gets_a_backup(cluster):
    cluster.set_failpoint("task.scan.before_start", "once sleep 100000")
    (job,) = cluster.run_checked_batch([SORT | {"deadline_seconds": 90}])["jobs"]
    assert job["rounds"]["used"] == 2
    for worker_id in cluster.list_process_ids("worker"):  # Ends the sleeping attempt.
        cluster.kill_process(worker_id)


def test_corrupt_shuffle_files_are_recomputed(cluster):
    job = SORT | {"rounds": 2}  # Without a spare round, the shuffle does not stay in memory.
    output_directory = cluster.create_path()
    # An earlier test can leave shuffle files, or a penalized worker that gets no scan.
    pattern = "data/worker-*/scratch/*.chunks"
    old_paths = set(cluster.cluster_directory.glob(pattern))
    sample_gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_batch([job], output_directory)
    sample_gate.wait_for_thread()
    shuffle_gate = hold_next_round(cluster, sample_gate)
    barrier = FailpointBarrier(cluster, "task.round.before_start")
    shuffle_gate.release_thread()
    barrier.wait_for_thread()

    def find_shuffle_file():
        new_paths = set(cluster.cluster_directory.glob(pattern)) - old_paths
        with contextlib.suppress(FileNotFoundError):
            return next((path for path in new_paths if path.stat().st_size > 500_000), None)

    with wait_until(find_shuffle_file, "a worker has written its shuffle file").open("r+b") as file:
        file.seek(100_000)
        file.write(b"\xff" * 64)
    barrier.release_thread()
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([job], report, output_directory)
    assert report["jobs"][0]["round_details"][1]["retry_count"] > 0


def test_repeated_shuffle_traffic_uses_up_the_budget(cluster):
    cluster.set_failpoint("part.before_serve", "error")
    output_directory = cluster.create_path()
    (job,) = cluster.run_batch([SORT], output_directory, expected_status=4)["jobs"]
    assert job["state"] == "aborted" and "repeated its full shuffle" in job["error"]
    assert job["rounds"]["used"] <= 3 and job["retry_bytes"] >= 2 * job["round_details"][1]["bytes_sent"]
    assert not list(output_directory.rglob("_manifest.json"))


def test_job_waits_for_a_lost_segment_then_aborts_naming_it(cluster):
    worker_ids = cluster.list_process_ids("worker")[1:]
    for worker_id in worker_ids:
        cluster.kill_process(worker_id)
    manifest_path = cluster.write_json({"stall_timeout_seconds": 1, "jobs": JOBS[2:3]})
    (job,) = json.loads(cluster.run_command("run", manifest_path, "--json", expected_status=4).stdout)["jobs"]
    assert "every replica of segment" in job["error"] and "result" not in job
    process = cluster.start_batch(JOBS[2:3])
    for worker_id in worker_ids:
        cluster.start_process(worker_id)
    cluster.oracle.check_batch(JOBS[2:3], cluster.finish_batch(process), None)


def test_stored_sort_waits_for_a_second_machine(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.ingest_table("flows", generate_flows(20_000), FLOW_SCHEMA)
    cluster.kill_process("worker-0")
    manifest_path = cluster.write_json({"stall_timeout_seconds": 3, "jobs": [SORT]})
    (job,) = cluster.run_json("run", manifest_path, expected_status=4)["jobs"]
    assert "needs workers on 2 machines" in job["error"]
    process = cluster.start_batch([SORT])
    cluster.start_process("worker-0")
    assert cluster.finish_batch(process)["jobs"][0]["result"]["record_count"] == 20_000


def test_stored_sort_waits_for_a_second_rack(start_cluster):
    cluster = start_cluster(worker_count=6, options=("--racks", 3))
    cluster.ingest_table("flows", generate_flows(20_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    kill_workers(cluster, [worker["id"] for worker in cluster.list_processes("worker") if worker["rack"] != "rack-0"])
    manifest_path = cluster.write_json({"stall_timeout_seconds": 5, "jobs": [SORT]})
    (job,) = cluster.run_json("run", manifest_path, expected_status=4)["jobs"]
    assert "needs workers in 2 racks" in job["error"]
    assert job["retry_bytes"] == 0


def test_one_crash_does_not_use_up_the_budget_of_a_sort_with_one_task(cluster):
    job = SORT | {"where": "src_port = 443 and bytes < 100"}
    failpoint_path = cluster.set_failpoint("part.before_serve", "once crash")
    shuffle = cluster.run_checked_batch([job])["jobs"][0]["round_details"][1]
    assert not failpoint_path.exists()
    assert shuffle["task_count"] == 1 and shuffle["retry_bytes"] >= shuffle["bytes_sent"] > 0
