"""`cluster recover` and `cluster down` work whatever the order in which a start proceeded or ended."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from support.cluster import wait_until
from support.etcd import MEMBER_IDS
from support.failpoint_gate import FailpointGate
from support.storage import assert_dataset_equals, generate_rows, ingest_rows


def test_recover_ends_if_the_workers_answer_after_the_first_old_member_has_started(start_cluster):
    cluster = start_cluster(coordinator_count=3, options=["--disks", 2])
    tables = [generate_rows(100, seed) for seed in range(2)]
    worker_ids, coordinator_ids = map(cluster.list_process_ids, ["worker", "coordinator"])
    ingest_rows(cluster, "t", tables[0])
    cluster.stop_cluster()
    backups = {member_id: cluster.copy_data_directory(member_id) for member_id in MEMBER_IDS}
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables[1])
    cluster.stop_cluster()
    for member_id, backup in backups.items():
        cluster.replace_data_directory(member_id, backup)

    def start_processes(process_ids):
        return [cluster.start_command("cluster", "start", process_id) for process_id in process_ids]

    gate = FailpointGate(cluster, "metadata.before_cold_start")
    start_processes(MEMBER_IDS + coordinator_ids)
    gate.wait_for_thread()
    for command in start_processes(worker_ids):
        cluster.finish_command(command)
    gate.release_thread()
    report = cluster.run_json("cluster", "recover")
    assert (report["was_rebuilt"], report["is_metadata_replaced"]) == (True, False)
    assert_dataset_equals(cluster, "t", tables)


def list_server_pids(cluster):
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (path / "cwd").readlink() == cluster.cluster_directory:
                pids.append(int(path.name))
    return pids


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_down_stops_the_servers_of_an_interrupted_up(start_cluster, signal_number):
    cluster = start_cluster(worker_count=2)
    cluster.stop_cluster()
    for _ in range(20):
        command = cluster.start_command("cluster", "up")
        while not (cluster.cluster_directory / "run/coordinator-0.pid").exists() and command.poll() is None:
            continue
        command.send_signal(signal_number)
        command.wait()
        cluster.stop_cluster()
        try:
            wait_until(lambda: not list_server_pids(cluster), "no server runs", timeout_seconds=20)
        finally:
            for pid in list_server_pids(cluster):
                os.kill(pid, signal.SIGKILL)
    cluster.run_command("cluster", "up")
