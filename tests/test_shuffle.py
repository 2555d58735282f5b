"""What a sort's shuffle writes, and what a slow or lost producer costs. Every result is compared with the oracle."""

import shutil

import pytest
from support.cluster import wait_until
from support.data import generate_flows
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, check_local_export, run_exporters_in

from bench.oracle import FLOW_SCHEMA, read_sorted_output

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}
NET_SORT = SORT | {"key": ["dst_port"], "net": True, "rank_column": True}
SMALL_SORT = SORT | {"where": "dst_port = 53"}


def start_loaded_cluster(start_cluster):
    """Each worker's share of a full shuffle exceeds its run buffer."""
    cluster = start_cluster(worker_count=3, memory="32MiB")
    cluster.ingest_table("flows", generate_flows(1_200_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster):
    return start_loaded_cluster(start_module_cluster)


@pytest.fixture
def cluster(loaded_cluster):
    yield loaded_cluster
    loaded_cluster.clear_failpoints()
    loaded_cluster.run_command("cluster", "up")
    loaded_cluster.wait_until_healthy()
    wait_until(lambda: not list(loaded_cluster.cluster_directory.rglob("*.chunks")), "the shuffle files are deleted")


def get_shuffle_round(report):
    return report["jobs"][0]["round_details"][1]


def test_shuffle_beyond_memory_is_written_and_read_once(cluster):
    cluster.ignore_host_stalls()
    assert get_shuffle_round(cluster.run_checked_batch([SORT]))["bytes_spilled"] == 0
    # Parts that wait for the client count as scratch writes too, so the output is narrow and only the key is wide.
    job = SORT | {"key": list(dict.fromkeys([*SORT["key"], *FLOW_SCHEMA])), "columns": ["protocol"]}
    report = cluster.run_batch([job], output_directory := cluster.create_path())
    protocols = read_sorted_output(output_directory / "sorted")["protocol"]
    assert protocols.sort().to_pylist() == cluster.tables["flows"]["protocol"].sort().to_pylist()
    shuffle = get_shuffle_round(report)
    assert shuffle["bytes_spilled"] == 0
    assert shuffle["bytes_sent"] < report["io"]["scratch_written_bytes"] < 1.1 * shuffle["bytes_sent"]
    assert (
        shuffle["bytes_sent"]
        <= report["io"]["scratch_read_bytes"]
        < 1.1 * shuffle["bytes_sent"] + shuffle["retry_bytes"]
    )
    cluster.check_peak_memory(32 << 20)


@pytest.mark.parametrize("round_budget", [2, 3])
def test_small_shuffle_stays_in_memory_only_with_a_spare_round(cluster, round_budget):
    cluster.ignore_host_stalls()
    report = cluster.run_checked_batch([SMALL_SORT | {"rounds": round_budget}])
    if round_budget == 3:
        assert report["io"]["scratch_written_bytes"] == 0
    else:
        assert report["io"]["scratch_written_bytes"] > get_shuffle_round(report)["bytes_sent"]


def test_busy_producer_is_not_taken_for_dead(cluster):
    """With four requests for its two disk threads, the last waits longer than the fetch timeout of about 4 s."""
    sample_barrier = FailpointGate(cluster, "round.after_barrier")
    output_directory = cluster.create_path()
    process = cluster.start_batch([SMALL_SORT], output_directory)
    sample_barrier.wait_for_thread()
    cluster.set_failpoint("exchange.before_serve", "sleep 2400")
    sample_barrier.release_thread()
    report = cluster.finish_batch(process)
    cluster.oracle.check_batch([SMALL_SORT], report, output_directory)
    assert get_shuffle_round(report)["task_count"] == 6
    assert not any("no answer within" in path.read_text() for path in cluster.cluster_directory.glob("logs/worker-*"))


@pytest.mark.parametrize("job", [SORT, NET_SORT])
def test_failed_read_repeats_only_that_source(cluster, job):
    path = cluster.set_failpoint("exchange.during_read", "once error")
    shuffle = get_shuffle_round(cluster.run_checked_batch([job]))
    assert not path.exists(), "the failpoint was never reached"
    assert 0 < shuffle["retry_bytes"] < shuffle["bytes_sent"] / 3


def test_producer_is_lost_in_the_middle_of_a_read(start_cluster):
    # On the shared cluster, the read errors of earlier tests can make the leader avoid worker-0.
    cluster = start_loaded_cluster(start_cluster)
    cluster.ignore_host_stalls()  # So can a late heartbeat.
    gate = FailpointGate(cluster, f"exchange.during_read@{cluster.get_pid('worker-0')}")
    output_directory = cluster.create_path()
    process = cluster.start_batch([NET_SORT], output_directory)
    gate.wait_for_thread()
    cluster.clear_failpoints()  # The heartbeat timeout decays again, so that the leader detects the kills.
    for worker_id in ("worker-1", "worker-2"):
        cluster.kill_process(worker_id)
    gate.release_thread()
    cluster.oracle.check_batch([NET_SORT], cluster.finish_batch(process), output_directory)


def test_parts_of_an_ended_window_are_computed_again(start_cluster, tmp_path, monkeypatch):
    machines_directory = tmp_path / "machines"
    machines_directory.mkdir()
    cluster = start_cluster(worker_count=4, options=["--export-root", machines_directory])
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    processes = cluster.list_processes("worker") + cluster.list_processes("exporter")
    cluster.set_failpoint("sort.limit_scratch", "enable")
    cluster.set_failpoint("task.scan.before_start", "sleep 300")
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, machines_directory):
        process = cluster.start_command(
            "run", cluster.write_json({"jobs": [SORT]}), "--json", "--output", MACHINE_LOCAL_PATH, "--distributed"
        )
        wait_until(lambda: list(machines_directory.glob("*/output/sorted/_staging-*/20-*")), "several windows end")
        lost_directory = next(machines_directory.glob("*/output/sorted/_staging-*/0-*")).parents[3]
        for entry in processes:
            if entry["machine"] == lost_directory.name:
                cluster.kill_process(entry["id"])
        shutil.rmtree(lost_directory)
        report = cluster.finish_batch(process)["jobs"][0]
    assert report["window_count"] > 4 and report["rounds"]["used"] == 2
    check_local_export(cluster, SORT, report, machines_directory, tmp_path / "output/sorted")
