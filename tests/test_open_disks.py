"""Open bugs of read-only and unmounted disks, and of the commands that operate a cluster."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from support.cluster import wait_until
from support.commands import ingest_values, read_log, try_command, try_finish_command
from support.disks import (
    mount_small_disks,
    run_in_mount_namespace,
)
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug, require_strace
from test_several_disks import DISK_NAMES, FOUR_DISKS, get_disks, ingest_tables, list_segment_names, wait_for_disk


def start_with_mounted_disks(start_cluster, ingest_count):
    """Return a cluster whose worker-0 and worker-1 share a mount namespace, and in which each disk has segments."""
    cluster = start_cluster(options=FOUR_DISKS)
    mount_small_disks(cluster, ["worker-0", "worker-1"], "16m", DISK_NAMES)
    ingest_tables(cluster, ingest_count, row_count=100)
    cluster.wait_until_healthy()
    assert list_segment_names(cluster, "disk-0")
    return cluster


def make_disk_read_only(cluster, name="disk-0"):
    path = cluster.get_data_directory("worker-0") / name
    run_in_mount_namespace(cluster, "worker-1", "mount", "-o", "bind,ro", path, path)


@mark_open_bug("a list of deletions ends at its first error")
def test_a_read_only_disk_blocks_no_deletion_on_other_disks(start_cluster):
    cluster = start_with_mounted_disks(start_cluster, 24)
    make_disk_read_only(cluster)
    wait_for_disk(cluster, "disk-0", state="read_only")
    cluster.run_command("dataset", "drop", "t")
    ingest_tables(cluster, 4, row_count=100)
    cluster.run_command("dataset", "drop", "t")
    poll_until(lambda: not list_segment_names(cluster, "disk-[123]"), 15)
    with raise_as_bug():
        assert list_segment_names(cluster, "disk-[123]") == []


@mark_open_bug("a worker cannot receive a segment whose deletion is pending")
def test_a_read_only_disk_blocks_no_decommission(start_cluster):
    cluster = start_with_mounted_disks(start_cluster, 48)
    for name in DISK_NAMES[:3]:  # One suffices if a copy on it becomes surplus.
        make_disk_read_only(cluster, name)
        wait_for_disk(cluster, name, state="read_only")
    cluster.run_command("cluster", "up", "--workers", 4)
    poll_until(lambda: "operation=delete_segments" in read_log(cluster, "worker-0"), 60)  # A copy there is surplus.
    result = try_finish_command(cluster.start_command("cluster", "decommission", "worker-2"), 25)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


@mark_open_bug("opening a disk writes to it")
def test_a_read_only_disk_is_readable_after_a_restart(start_cluster):
    cluster = start_with_mounted_disks(start_cluster, 8)
    cluster.run_command("cluster", "stop", "worker-0")
    make_disk_read_only(cluster)
    run_in_mount_namespace(cluster, "worker-1", *cluster.build_command("cluster", "start", "worker-0"))
    wait_until(lambda: get_disks(cluster).get("disk-0", {}).get("state") in ("read_only", "failed"), "disk-0 is probed")
    with raise_as_bug():
        assert get_disks(cluster)["disk-0"]["state"] == "read_only"


@mark_open_bug("`disks=` is divided among a host's workers without regard to their links")
def test_two_workers_keep_the_disks_that_their_links_name(deployment, tmp_path):
    targets = {"worker-1": tmp_path / "b", "worker-2": tmp_path / "a"}
    deployment.run_init(["1", "2 workers=2"], "--memory", "64MiB")
    host = deployment.copy_host(2)
    (host.cluster_directory / "data").mkdir(mode=0o700, exist_ok=True)
    for worker_id, target in targets.items():
        target.mkdir(mode=0o700)
        (host.cluster_directory / "data" / worker_id).symlink_to(target)
    for number in (1, 2):
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    host.stop_cluster()
    lines = ["1", f"2 workers=2 disks={tmp_path}/a,{tmp_path}/b"]
    if "error" in deployment.run_init(lines, expected_status=None):
        return
    try_command(deployment.copy_host(2), "cluster", "up")

    def list_disk_states():
        workers = deployment.run_json("storage", "status")["workers"][1:]
        return [[disk["state"] for disk in worker["disks"]] if worker["is_up"] else None for worker in workers]

    poll_until(lambda: list_disk_states() == [["up"], ["up"]], 15)
    with raise_as_bug():
        assert list_disk_states() == [["up"], ["up"]]


def list_coordinator_pids(cluster):
    """Return the processes that run with the configuration of coordinator-0, with or without a pid file."""
    config_path, pids = os.fsencode(cluster.cluster_directory / "config/coordinator-0.json"), []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if config_path in path.read_bytes().split(b"\0"):
                pids.append(int(path.parent.name))
    return pids


@mark_open_bug("the command writes a server's pid file after it has started the server")
def test_cluster_down_stops_the_server_of_an_interrupted_start(start_cluster):
    require_strace()
    cluster = start_cluster(2)
    assert list_coordinator_pids(cluster)
    cluster.run_command("cluster", "stop", "coordinator-0")
    tracer = ["strace", "-qq", "-o", "/dev/null", "-P", cluster.cluster_directory / "run/coordinator-0.pid"]
    tracer += ["-e", "inject=write,pwrite64:error=EINTR:signal=SIGKILL"]
    subprocess.run(
        [*tracer, *cluster.build_command("cluster", "start", "coordinator-0")], env=cluster.environment, check=False
    )
    cluster.stop_cluster()
    pids = list_coordinator_pids(cluster)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    with raise_as_bug():
        assert pids == []


@mark_open_bug("the compaction's sort takes a snapshot without the removal before it")
def test_a_net_compaction_succeeds_behind_a_deletion(start_cluster):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(1000))
    for value in range(5):  # The compaction can arrive after the deletion has ended.
        gate = FailpointGate(cluster, "deletion.before_match")
        deletion = cluster.start_command("dataset", "delete", "t", "--where", f"value = {value}")
        gate.wait_for_thread()
        compaction = cluster.start_command("dataset", "compact", "t", "--net")
        time.sleep(1)
        cluster.set_failpoint("catalog.after_write", "once sleep 1000")
        gate.release_thread()
        cluster.finish_command(deletion)
        result = cluster.finish_command(compaction, expected_status=None)
        with raise_as_bug():
            assert result.returncode == 0, result.stderr
