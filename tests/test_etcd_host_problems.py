"""An etcd member that the quorum needs cannot run, because of a full disk or an occupied port."""

import base64
import os
import re
import shutil
import signal
import socket
import subprocess
import sys

import pytest
from faults.network import has_network_namespaces
from support.cluster import read_process_state, wait_until
from support.disks import fill_disk, get_mounted_directory, mount_small_disks
from support.etcd import MEMBER_IDS, EtcdHistory, encode_text
from support.open_bugs import mark_open_bug, raise_as_bug
from test_member_convergence import FIRST, SECOND, THIRD, check_three_voters, stop_coordinators, store_data
from test_metadata import copy_member, kill_members, wait_for_decided_states, wait_for_detail
from test_named_hosts import start_machines  # noqa: F401


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=2, coordinator_count=3)


def occupy_port(history, member_id):
    host, port = history.addresses[member_id].split(":")
    return socket.create_server((host, int(port)))


def start_all_members(cluster):
    for command in [cluster.start_command("cluster", "start", member_id) for member_id in MEMBER_IDS]:
        cluster.finish_command(command, expected_status=None)


@pytest.mark.parametrize("failpoint_name", ["metadata.after_remove", "metadata.before_promote"])
def test_two_members_serve_after_a_disk_fills_during_a_rejoin(cluster, failpoint_name):
    mount_small_disks(cluster, [SECOND], "400m")
    history = EtcdHistory(cluster)
    history.acknowledged_keys, table = store_data(cluster)
    stop_coordinators(cluster)
    cluster.run_command("cluster", "stop", FIRST)
    failpoint = cluster.set_failpoint(failpoint_name, "once pause")
    cluster.start_command("cluster", "start", FIRST)
    cluster.wait_for_failpoint(failpoint)
    supervisor_pid = wait_until(lambda: cluster.get_process(FIRST)["supervisor_pid"], "the pid file exists")
    wait_until(lambda: read_process_state(supervisor_pid) == "T", "the supervisor is paused")
    filler_name = fill_disk(cluster, SECOND).name
    request = {"key": encode_text("padding"), "value": base64.b64encode(bytes(1 << 20)).decode()}

    def grow_database():
        history.call_member(THIRD, "kv/put", request)
        return "is full" in cluster.get_process(SECOND)["detail"]

    wait_until(grow_database, f"the etcd of {SECOND} exits")
    os.kill(supervisor_pid, signal.SIGCONT)
    history.write_keys(FIRST)
    history.check_member(THIRD)
    (get_mounted_directory(cluster, SECOND) / filler_name).unlink()
    wait_until(lambda: cluster.get_process(SECOND)["state"] == "up", f"{SECOND} rejoins")
    cluster.run_command("cluster", "up")
    check_three_voters(cluster, history.acknowledged_keys, table)


def test_a_member_with_a_large_database_rejoins_with_the_free_space_that_it_names(cluster):
    mount_small_disks(cluster, [SECOND], "600m")
    history = EtcdHistory(cluster)
    stop_coordinators(cluster)
    for index in range(50):
        request = {"key": encode_text(f"padding/{index}"), "value": base64.b64encode(bytes(1 << 20)).decode()}
        history.call_until_answered(FIRST, "kv/put", request)
    history.write_keys(FIRST, 600)  # After a snapshot, a joining member receives the database instead of the log.
    history.check_member(SECOND)
    filler_name = fill_disk(cluster, SECOND).name

    def grow_database():
        history.call_member(FIRST, "kv/put", request)
        return re.search(r"needs ([\d.]+) MiB", cluster.get_process(SECOND)["detail"])

    required_bytes = int(float(wait_until(grow_database, f"the etcd of {SECOND} exits")[1]) * 2**20)
    directory = get_mounted_directory(cluster, SECOND)
    wait_until(lambda: not any(directory.glob("etcd/member/wal/*.tmp")), "the preallocated log is deleted")
    filler_path = directory / filler_name
    os.truncate(filler_path, filler_path.stat().st_size + shutil.disk_usage(directory).free - required_bytes)
    wait_until(lambda: cluster.get_process(SECOND)["state"] == "up", f"{SECOND} rejoins")
    history.check_member(SECOND)


def test_an_old_and_a_lagging_member_wait_for_one_that_cannot_start(cluster):
    history = EtcdHistory(cluster)
    history.acknowledged_keys, table = store_data(cluster)
    stop_coordinators(cluster)
    backup_directory = copy_member(cluster, FIRST)
    kill_members(cluster, [THIRD])
    history.write_keys(FIRST)
    kill_members(cluster, [FIRST, SECOND])
    cluster.replace_data_directory(FIRST, backup_directory)
    with occupy_port(history, SECOND):
        start_all_members(cluster)
        wait_for_detail(cluster, [SECOND], "cannot listen")
        for _ in range(2):  # Each call makes SECOND try its log again, which it otherwise does every 30 s.
            command = cluster.start_command("cluster", "recover")
            while command.poll() is None:
                if history.call_member(THIRD, "kv/range", {"key": encode_text("test/0")}):
                    history.check_member(THIRD)
                cluster.get_status()
            assert "its state is kept" in cluster.finish_command(command, expected_status=1).stderr
    wait_until(lambda: cluster.get_process(SECOND)["state"] == "up", f"{SECOND} serves")
    cluster.run_command("cluster", "up")
    check_three_voters(cluster, history.acknowledged_keys, table)


def test_two_members_start_without_one_that_has_an_equal_log_and_cannot_start(cluster):
    stop_coordinators(cluster)
    history = EtcdHistory(cluster)
    history.write_keys(FIRST)
    history.check_member(SECOND)
    kill_members(cluster, MEMBER_IDS)
    cluster.replace_data_directory(FIRST, cluster.copy_data_directory(SECOND))
    with occupy_port(history, FIRST):
        start_all_members(cluster)
        history.check_member(THIRD)


@mark_open_bug("an uncommitted entry looks like one that another log lost")
def test_two_members_start_without_one_that_has_a_longer_log_and_cannot_start(cluster):
    stop_coordinators(cluster)
    history = EtcdHistory(cluster)
    history.write_keys(FIRST)

    def append_uncommitted_entry():
        leader_id = cluster.wait_for_leader("metadata")
        follower_ids = set(MEMBER_IDS) - {leader_id}
        for member_id in follower_ids:
            cluster.pause_process(member_id)
        wait_until(lambda: all(read_process_state(cluster.get_pid(name)) == "T" for name in follower_ids), "both pause")
        key = os.urandom(8).hex()
        history.call_member(leader_id, "kv/put", {"key": encode_text(key)})
        paths = cluster.get_data_directory(leader_id).glob("etcd/member/wal/*.wal")
        if any(key.encode() in path.read_bytes() for path in paths):
            return leader_id
        for member_id in follower_ids:
            cluster.resume_process(member_id)

    leader_id = wait_until(append_uncommitted_entry, "only the leader's log has an entry")
    kill_members(cluster, MEMBER_IDS)
    with occupy_port(history, leader_id):
        start_all_members(cluster)
        states = wait_for_decided_states(cluster)
        with raise_as_bug():
            assert "up" in states


@pytest.mark.skipif(not has_network_namespaces(), reason="network namespaces are not available")
def test_an_occupied_port_is_detected_on_a_named_host(start_machines):  # noqa: F811
    administrator, hosts, _ = start_machines(is_ipv6=False)
    port = administrator.get_process(FIRST)["address"].rpartition(":")[2]
    hosts[0].run_command("cluster", "stop", FIRST)
    script = f"import socket, sys; server = socket.create_server(('', {port})); print(flush=True); sys.stdin.read()"
    command = [*hosts[0].command_prefix, sys.executable, "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as listener:
        assert listener.stdout.readline()
        hosts[0].run_command("cluster", "start", FIRST, expected_status=None)
        wait_for_detail(administrator, [FIRST], f"etcd cannot listen on 0.0.0.0:{port}")
    administrator.wait_until_healthy()
