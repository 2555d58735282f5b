"""The lifecycle of a local cluster: up, status, start, stop, restart, down and decommission."""

import json
import shutil
import subprocess
import uuid
from pathlib import Path

import pytest
from support.cluster import (
    TERCET_PROGRAM,
    Cluster,
    is_sanitized_build,
    read_process_state,
    wait_until,
)
from support.data import generate_links

from bench.oracle import EDGE_SCHEMA

SORT_JOB = {"name": "all", "kind": "sort", "dataset": "links", "key": ["src_device"]}


def list_pids(cluster):
    return [pid for process in cluster.list_processes() for pid in (process["pid"], process["supervisor_pid"]) if pid]


def ingest_links(cluster, batch_count=1):
    for seed in range(batch_count):
        cluster.ingest_table("links", generate_links(5000, seed), EDGE_SCHEMA, "--batch-id", uuid.uuid4().hex)


def test_status_describes_every_process(cluster):
    status = cluster.get_status()
    assert status["under_replicated_segment_count"] == 0
    roles = {process["id"]: process["role"] for process in status["processes"]}
    assert roles == {"metadata-0": "metadata", "coordinator-0": "coordinator"} | {
        f"worker-{i}": "worker" for i in range(3)
    }
    for process in status["processes"]:
        assert process["state"] == "up"
        assert process["is_leader"] == (process["role"] != "worker")
        assert process["peak_memory_bytes"] > 0
        assert Path(process["data_directory"]).is_relative_to(cluster.cluster_directory.resolve())
        program = Path(f"/proc/{process['pid']}/comm").read_text().strip()
        assert program == ("etcd" if process["role"] == "metadata" else "tercet-server")
    assert "worker-2" in cluster.run_command("cluster", "status").stdout


def test_up_prints_the_url(cluster):
    url = f"http://{cluster.get_process('coordinator-0')['address']}"
    assert f"URL: {url}\n" in cluster.run_command("cluster", "up").stdout
    assert cluster.run_json("cluster", "up")["url"] == url


def test_an_unknown_option_has_one_prefix(cluster):
    message = cluster.run_command("cluster", "status", "--unknown", expected_status=2).stderr
    assert message.startswith("tercet: The following argument was not expected: --unknown")


def test_wait_says_what_it_waits_for(start_cluster):
    cluster = start_cluster()
    cluster.kill_process("worker-1")
    command = cluster.start_command("cluster", "wait", "--timeout", 180)
    expected_line = "Waiting: 1 of 5 processes are not up; worker-1 is down\n"
    line = command.stderr.readline()
    # On an overloaded host, etcd can stall. Only if its supervisor has logged that may other messages come first.
    if "etcd has no quorum or does not answer" in (cluster.cluster_directory / "logs/metadata-0.log").read_text():
        while line.startswith("Waiting: ") and line != expected_line:
            line = command.stderr.readline()
    assert line == expected_line
    cluster.start_process("worker-1")
    cluster.finish_command(command)


def test_up_is_idempotent(cluster):
    pids = list_pids(cluster)
    cluster.run_command("cluster", "up")
    cluster.run_command("cluster", "start", "metadata-0")
    assert list_pids(cluster) == pids


def test_a_second_server_cannot_use_a_data_directory(cluster):
    config_path = cluster.cluster_directory / "config/worker-0.json"
    result = subprocess.run([TERCET_PROGRAM.with_name("tercet-server"), config_path], capture_output=True, text=True)
    assert result.returncode == 1
    assert "is locked by another process" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up", "--workers", "2"], "decommission"),
        (["up", "--coordinators", "3"], "cannot change"),
        (["up", "--tls"], "cannot change"),
        (["start", "worker-9"], "no process"),
        (["decommission", "coordinator-0"], "not a worker"),
        (["decommission", "worker-0", "worker-1"], "each record needs 2"),
    ],
)
def test_an_invalid_change_is_refused(cluster, arguments, message):
    layout = (cluster.cluster_directory / "cluster.json").read_text()
    assert message in cluster.run_command("cluster", *arguments, expected_status=2).stderr
    assert (cluster.cluster_directory / "cluster.json").read_text() == layout


@pytest.mark.parametrize(
    "arguments",
    [
        ["up"],
        ["up", "--workers", "0"],
        ["up", "--workers", "-1"],
        ["up", "--workers", "100000"],
        ["up", "--workers", "2", "--memory", "1MiB"],
        ["up", "--workers", "2", "--memory", "large"],
        ["up", "--workers", "2", "--threads", "0"],
        ["up", "--workers", "2", "--coordinators", "2"],
        ["up", "--workers", "4", "--racks", "2"],
        ["up", "--workers", "2", "--racks", "3"],
        ["up", "--workers", "2", "--link-rate", "10"],
        ["status"],
        ["down"],
    ],
)
def test_bad_usage_creates_nothing(tmp_path, arguments):
    cluster = Cluster(tmp_path)
    assert cluster.run_command("cluster", *arguments, expected_status=2).stderr
    assert not cluster.cluster_directory.exists()


def test_up_does_not_adopt_foreign_files(tmp_path):
    cluster = Cluster(tmp_path)
    (cluster.cluster_directory / "data/worker-0").mkdir(parents=True)
    assert "choose another" in cluster.run_command("cluster", "up", "--workers", 2, expected_status=2).stderr


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_down_stops_paused_processes_and_up_reopens_with_new_credentials(start_cluster, coordinator_count):
    cluster = start_cluster(coordinator_count=coordinator_count)
    ingest_links(cluster)
    pids = list_pids(cluster)
    for process_id in ("worker-0", "coordinator-0", "metadata-0"):
        cluster.pause_process(process_id)
        wait_until(lambda paused_id=process_id: cluster.get_process(paused_id)["is_paused"], "status shows the pause")
    cluster.stop_cluster()
    assert [pid for pid in pids if read_process_state(pid)] == []
    assert {process["state"] for process in cluster.list_processes()} == {"down"}
    assert "cluster up" in cluster.run_command("sort", "links", "--key", "src_device", expected_status=1).stderr
    cluster.cluster_directory = cluster.cluster_directory.rename(cluster.directory / "moved here")
    old_token = (cluster.cluster_directory / "credentials/token").read_text()
    shutil.rmtree(cluster.cluster_directory / "credentials")
    cluster.run_command("cluster", "up")
    assert (cluster.cluster_directory / "credentials/token").read_text() != old_token
    cluster.run_checked_batch([SORT_JOB])


def test_a_killed_process_stays_down_until_it_is_started(start_cluster):
    cluster = start_cluster()
    ingest_links(cluster)
    cluster.wait_until_healthy()
    process_ids = ["worker-1", "coordinator-0", "metadata-0"]
    supervisor_pid = cluster.get_process("metadata-0")["supervisor_pid"]
    for process_id in process_ids:
        cluster.kill_process(process_id)
    wait_until(lambda: read_process_state(supervisor_pid) is None, "the supervisor exits after its etcd")
    assert [cluster.get_process(process_id)["state"] for process_id in process_ids] == ["down"] * 3
    assert cluster.get_status()["under_replicated_segment_count"] is None
    cluster.replace_data_directory("worker-1")
    shutil.rmtree(cluster.get_data_directory("coordinator-0"))
    for process_id in process_ids:
        cluster.start_process(process_id)
    cluster.run_command("cluster", "wait")
    cluster.run_checked_batch([SORT_JOB])


def test_down_does_not_signal_a_reused_pid(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.kill_process("worker-0")
    pid_path = cluster.cluster_directory / "run/worker-0.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_path.write_text(" ".join([str(unrelated_process.pid), *pid_path.read_text().split()[1:]]))
        assert cluster.get_process("worker-0")["pid"] is None
        cluster.stop_cluster()
    assert unrelated_process.returncode == 0


def test_threads_and_caps_follow_the_options(start_cluster):
    cluster = start_cluster(2, "32MiB", 64, options=["--coordinator-memory", "128MiB"])
    worker_config = json.loads((cluster.cluster_directory / "config/worker-0.json").read_text())
    assert worker_config["thread_count"] == 2
    for process_id, expected_bytes in [("worker-0", 32 << 20), ("coordinator-0", 128 << 20)]:
        limits = Path(f"/proc/{cluster.get_pid(process_id)}/limits").read_text().splitlines()
        limit = next(line for line in limits if line.startswith("Max data size")).split()[3]
        assert limit == ("unlimited" if is_sanitized_build() else str(expected_bytes))


def test_replacing_every_worker_keeps_the_data(start_cluster):
    cluster = start_cluster(worker_count=2)
    ingest_links(cluster, 3)
    old_pids = [cluster.get_pid(worker_id) for worker_id in ("worker-0", "worker-1")]
    cluster.run_command("cluster", "up", "--workers", 4)
    assert cluster.run_json("cluster", "decommission", "worker-0", "worker-1")["is_removed"]
    assert [pid for pid in old_pids if read_process_state(pid)] == []
    cluster.run_command("cluster", "up", "--workers", 3)
    assert cluster.list_process_ids("worker") == ["worker-2", "worker-3", "worker-4"]
    # The commit records have moved too.
    cluster.kill_process("metadata-0")
    cluster.replace_data_directory("metadata-0")
    cluster.start_process("metadata-0")
    cluster.run_command("cluster", "recover")
    cluster.run_checked_batch([SORT_JOB])


def test_a_rolling_restart_fails_no_job(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    ingest_links(cluster)
    old_identities = {(pid, pid.start_ticks) for pid in list_pids(cluster)}
    restart = cluster.start_command("cluster", "restart")
    while restart.poll() is None:
        ingest_links(cluster)
        cluster.run_checked_batch([SORT_JOB])
    cluster.finish_command(restart)
    assert old_identities.isdisjoint((pid, pid.start_ticks) for pid in list_pids(cluster))
    assert len(cluster.tables["links"]) > 5000
