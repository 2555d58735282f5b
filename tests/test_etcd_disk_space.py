"""The free space that an etcd member needs."""

import shutil
import subprocess

import pytest
from support.disks import mount_small_disks
from support.etcd import MEMBER_IDS, EtcdHistory
from test_metadata import check_recovered, kill_members, wait_for_detail


def test_a_member_rejoins_with_100_mib_free(start_cluster):
    cluster = start_cluster(worker_count=2, coordinator_count=3)
    history = EtcdHistory(cluster)
    history.write_keys("metadata-0")
    cluster.run_command("cluster", "stop", "metadata-1")
    used_bytes = sum(path.stat().st_size for path in cluster.get_data_directory("metadata-1").rglob("*"))
    mount_small_disks(cluster, ["metadata-1"], str(used_bytes + (100 << 20)))
    history.check_member("metadata-1")


@pytest.mark.parametrize("member_id", MEMBER_IDS[:2])
def test_a_member_with_little_free_space_joins_last_at_a_cold_start(start_cluster, member_id):
    cluster = start_cluster(worker_count=2, coordinator_count=3)
    cluster.wait_until_healthy()
    for coordinator_id in cluster.list_process_ids("coordinator"):
        cluster.kill_process(coordinator_id)
    history = EtcdHistory(cluster)
    history.write_keys(member_id)
    other_ids = [other_id for other_id in MEMBER_IDS if other_id != member_id]
    for other_id in other_ids:
        history.check_member(other_id)
    previous_ids = {member["ID"] for member in history.list_members(member_id)}
    kill_members(cluster, [member_id, *other_ids])
    used_bytes = sum(path.stat().st_size for path in cluster.get_data_directory(member_id).rglob("*"))
    mount_small_disks(cluster, [member_id], str(used_bytes + (100 << 20)))
    check_recovered(cluster, history)
    # The first two voters keep their etcd IDs, and the third member rejoins with a new one.
    members = history.list_members(member_id)
    assert [member["name"] for member in members if member["ID"] not in previous_ids] == [member_id]


@pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")
def test_a_starting_supervisor_allocates_no_disk_space(start_cluster):
    cluster = start_cluster(worker_count=2, coordinator_count=3)
    cluster.wait_until_healthy()
    kill_members(cluster, MEMBER_IDS)
    trace_path = cluster.create_path()
    tracer = ["strace", "--follow-forks", "--seccomp-bpf", "--trace=fallocate,execve", f"--output={trace_path}"]
    with subprocess.Popen(tracer + cluster.build_command("cluster", "start", "metadata-0")):
        try:
            wait_for_detail(cluster, ["metadata-0"], "member")
        finally:
            cluster.stop_cluster()
    trace = trace_path.read_text()
    assert "tercet-server" in trace
    assert "fallocate" not in trace
