"""etcd's supervisors: no restart on an old, empty or damaged directory loses a committed write."""

import os
import re
import shutil
import signal

import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import Cluster, read_process_state, wait_until
from support.data import generate_links
from support.etcd import MEMBER_IDS, EtcdHistory, encode_text
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug

from bench.oracle import EDGE_SCHEMA

FIRST, SECOND, THIRD = MEMBER_IDS
SORT_JOB = {"name": "all", "kind": "sort", "dataset": "links", "key": ["src_device"]}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(coordinator_count=3)


@pytest.fixture
def history(cluster):
    history = EtcdHistory(cluster)
    history.write_keys(FIRST)
    return history


def ingest_batch(cluster):
    return cluster.ingest_table("links", generate_links(200, seed=len(cluster.commands)), EDGE_SCHEMA)


def kill_members(cluster, member_ids):
    """Kill the members at one instant, as a power loss would."""
    cluster.get_status()
    cluster.pause_processes(member_ids)
    for member_id in member_ids:
        supervisor_pid = cluster.known_processes[member_id]["supervisor_pid"]
        cluster.kill_process(member_id)
        wait_until(lambda pid=supervisor_pid: read_process_state(pid) is None, f"the supervisor of {member_id} exits")


def start_members(cluster, member_ids):
    for command in [cluster.start_command("cluster", "start", member_id) for member_id in member_ids]:
        cluster.finish_command(command)


def copy_member(cluster, member_id):
    cluster.pause_process(member_id)
    backup_directory = cluster.copy_data_directory(member_id)
    cluster.resume_process(member_id)
    return backup_directory


def wait_for_detail(cluster, member_ids, text):
    def has_detail():
        return any(text in process["detail"] for process in cluster.list_processes() if process["id"] in member_ids)

    wait_until(has_detail, f"one of {member_ids} reports {text!r}")


def start_without_the_missing_member(cluster):
    wait_for_detail(cluster, MEMBER_IDS, "the missing member may have the most recent log")
    report = cluster.run_json("cluster", "recover", "--force")
    assert not report["is_metadata_replaced"] and not report["was_rebuilt"], report


def wait_for_decided_states(cluster):
    def list_decided_states():
        members = cluster.list_processes("metadata")
        return [member["state"] for member in members if member["state"] == "up" or "--force" in member["detail"]]

    return wait_until(list_decided_states, "a member serves or is blocked")


def assert_members_wait(cluster):
    """Check that the members decide to wait for a missing one, and form no quorum."""
    assert "up" not in wait_for_decided_states(cluster)


def check_recovered(cluster, history):
    cluster.wait_until_healthy()
    for member_id in MEMBER_IDS:
        history.check_member(member_id)
    members = history.list_members(FIRST)
    assert sorted(member["name"] for member in members if not member.get("isLearner")) == MEMBER_IDS


def get_etcd_path(cluster, member_id, pattern):
    return max((cluster.get_data_directory(member_id) / "etcd/member").glob(pattern))


def test_a_restarted_member_catches_up_as_a_learner(cluster, history):
    backup_directory = copy_member(cluster, THIRD)
    for restored_directory in (backup_directory, None):
        history.write_keys(FIRST)
        kill_members(cluster, [THIRD])
        assert cluster.get_process(THIRD)["state"] == "down"
        cluster.replace_data_directory(THIRD, restored_directory)
        failpoint = cluster.set_failpoint("metadata.before_promote", "once pause")
        command = cluster.start_command("cluster", "start", THIRD)
        cluster.wait_for_failpoint(failpoint)
        supervisor_pid = cluster.get_process(THIRD)["supervisor_pid"]
        wait_until(lambda pid=supervisor_pid: read_process_state(pid) == "T", "the supervisor pauses")
        assert [member.get("isLearner", False) for member in history.list_members(FIRST)].count(True) == 1
        local_read = {"key": encode_text("test/"), "range_end": encode_text("test0"), "serializable": True}
        assert int(history.call_until_answered(THIRD, "kv/range", local_read)["count"]) == len(
            history.acknowledged_keys
        )
        os.kill(supervisor_pid, signal.SIGCONT)
        cluster.finish_command(command)
        check_recovered(cluster, history)


def tear_log_tail(cluster, member_id, backup_directory):
    path = get_etcd_path(cluster, member_id, "wal/*.wal")
    content = path.read_bytes()
    torn_offset = content.rindex(b"test/")
    path.write_bytes(content[:torn_offset].ljust(len(content), b"\0"))


def restore_only_the_log(cluster, member_id, backup_directory):
    """Leave a snapshot and a database that are newer than the log."""
    log_directory = get_etcd_path(cluster, member_id, "wal")
    shutil.rmtree(log_directory)
    shutil.copytree(backup_directory / "etcd/member/wal", log_directory)


def corrupt_database(cluster, member_id, backup_directory):
    path = get_etcd_path(cluster, member_id, "snap/db")
    path.write_bytes(b"\xaa" * path.stat().st_size)


DAMAGES = {
    "old": lambda cluster, member_id, backup_directory: cluster.replace_data_directory(member_id, backup_directory),
    "empty": lambda cluster, member_id, backup_directory: cluster.replace_data_directory(member_id),
    "torn_log": tear_log_tail,
    "snapshot_after_log": restore_only_the_log,
    "corrupt_database": corrupt_database,
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_cold_start_with_one_damaged_and_one_lagging_member(cluster, history, damage):
    cluster.set_failpoint("metadata.small_limits", "enable")  # A snapshot every 20 entries.
    kill_members(cluster, [FIRST])
    start_members(cluster, [FIRST])
    check_recovered(cluster, history)
    backup_directory = copy_member(cluster, FIRST)
    history.write_keys(SECOND)
    kill_members(cluster, [THIRD])
    history.write_keys(SECOND, 30)
    kill_members(cluster, [FIRST, SECOND])
    assert get_etcd_path(cluster, FIRST, "snap/*.snap")
    DAMAGES[damage](cluster, FIRST, backup_directory)
    start_members(cluster, MEMBER_IDS)
    check_recovered(cluster, history)


@pytest.mark.parametrize("failpoint_name", ["after_remove", "after_add", "before_promote"])
def test_a_second_failure_during_a_rejoin(cluster, history, failpoint_name):
    backup_directory = copy_member(cluster, SECOND) if failpoint_name == "after_remove" else None
    kill_members(cluster, [THIRD])
    failpoint = cluster.set_failpoint(f"metadata.{failpoint_name}", "once crash")
    cluster.run_command("cluster", "start", THIRD, expected_status=None)
    cluster.wait_for_failpoint(failpoint)
    wait_until(lambda: cluster.get_process(THIRD)["supervisor_pid"] is None, "the supervisor crashes")
    history.write_keys(FIRST)
    kill_members(cluster, [SECOND])
    cluster.replace_data_directory(SECOND, backup_directory)
    start_members(cluster, [THIRD, SECOND])
    check_recovered(cluster, history)


def test_a_supervisor_paused_during_a_cold_start(cluster, history):
    ingest_batch(cluster)
    kill_members(cluster, MEMBER_IDS)
    cluster.set_failpoint("metadata.small_limits", "enable")
    failpoint = cluster.set_failpoint("metadata.before_cold_start", "once pause")
    commands = [cluster.start_command("cluster", "start", member_id) for member_id in MEMBER_IDS]
    cluster.wait_for_failpoint(failpoint)
    (paused,) = wait_until(
        lambda: [process for process in cluster.list_processes("metadata") if process["is_paused"]], "one pauses"
    )
    start_without_the_missing_member(cluster)
    history.write_keys(next(member_id for member_id in MEMBER_IDS if member_id != paused["id"]))
    ingest_batch(cluster)
    os.kill(paused["supervisor_pid"], signal.SIGCONT)
    for command in commands:
        cluster.finish_command(command)
    check_recovered(cluster, history)
    cluster.run_checked_batch([SORT_JOB])


@pytest.mark.skipif(not has_network_namespaces(), reason="needs unshare, ip, nft and user namespaces")
def test_a_supervisor_cut_off_during_a_cold_start(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    try:
        cluster.start_cluster(3, "64MiB", 1, "--coordinators", 3)
        backup_directory = copy_member(cluster, FIRST)
        ingest_batch(cluster)
        kill_members(cluster, MEMBER_IDS)
        cluster.replace_data_directory(FIRST, backup_directory)
        with cluster.partition_process(FIRST, [SECOND, THIRD], "both"):
            start_members(cluster, MEMBER_IDS)
            start_without_the_missing_member(cluster)
            ingest_batch(cluster)
            process = cluster.get_process(FIRST)
            assert process["pid"] == process["supervisor_pid"]
        cluster.wait_until_healthy()
        cluster.run_checked_batch([SORT_JOB])
    finally:
        cluster.close_cluster()


def fill_socket_buffers(history):
    """Keep later writes out of a paused member's socket buffers, from which it would catch up."""
    for _ in range(24):
        history.call_until_answered(FIRST, "kv/put", {"key": encode_text("filler"), "value": encode_text("x" * 2**20)})


@pytest.mark.parametrize("is_lagging_member_running", [False, True])
def test_an_old_and_a_lagging_member_wait_for_the_third(cluster, history, is_lagging_member_running):
    cluster.set_failpoint("commit_record.before_write", "error")  # So no worker reveals the lost writes.
    backup_directory = copy_member(cluster, FIRST)
    if is_lagging_member_running:
        cluster.pause_process(THIRD)
        fill_socket_buffers(history)
    else:
        kill_members(cluster, [THIRD])
    history.write_keys(FIRST)
    kill_members(cluster, [FIRST, SECOND])
    cluster.replace_data_directory(FIRST, backup_directory)
    if is_lagging_member_running:
        cluster.resume_process(THIRD)
        wait_for_detail(cluster, [THIRD], "no quorum")
    start_members(cluster, [FIRST] if is_lagging_member_running else [FIRST, THIRD])
    assert_members_wait(cluster)
    start_members(cluster, [SECOND])
    check_recovered(cluster, history)


def wait_for_probe(cluster, member_id):
    """Wait until the member's supervisor has found a quorum with a probe that started after this call."""
    supervisor_pid = cluster.get_process(member_id)["supervisor_pid"]
    for _ in range(2):
        cluster.wait_for_failpoint(cluster.set_failpoint(f"metadata.after_probe@{supervisor_pid}", "once enable"))


@pytest.mark.parametrize("returning_id", [SECOND, THIRD])
def test_a_member_that_outlived_both_others_is_forced_to_serve_with_one_of_them(cluster, history, returning_id):
    kill_members(cluster, [THIRD])
    wait_for_probe(cluster, FIRST)
    history.write_keys(FIRST)
    kill_members(cluster, [SECOND])
    cluster.replace_data_directory(returning_id)
    start_members(cluster, [returning_id])
    start_without_the_missing_member(cluster)
    history.check_member(returning_id)
    ingest_batch(cluster)


@mark_open_bug("an intact disk cannot be told from an old one")
def test_a_survivor_serves_with_one_intact_member(cluster):
    kill_members(cluster, [SECOND, THIRD])
    wait_for_detail(cluster, [FIRST], "no quorum")
    start_members(cluster, [SECOND])
    states = wait_for_decided_states(cluster)
    with raise_as_bug():
        assert "up" in states


def test_a_paused_survivor_and_an_empty_member_wait_for_the_third(cluster, history):
    kill_members(cluster, [FIRST])
    wait_for_probe(cluster, SECOND)
    supervisor_pid = cluster.get_process(SECOND)["supervisor_pid"]
    os.kill(supervisor_pid, signal.SIGSTOP)
    cluster.pause_process(SECOND)
    paused_pids = [cluster.get_pid(SECOND), supervisor_pid]
    start_members(cluster, [FIRST])
    assert not cluster.run_json("cluster", "recover", "--force")["is_metadata_replaced"]
    fill_socket_buffers(history)
    history.write_keys(THIRD)
    kill_members(cluster, [FIRST, THIRD])
    for worker_id in cluster.list_process_ids("worker"):  # So no commit record reveals the lost writes.
        cluster.kill_process(worker_id)
    cluster.replace_data_directory(FIRST)
    for pid in paused_pids:
        os.kill(pid, signal.SIGCONT)
    wait_for_detail(cluster, [SECOND], "no quorum")
    start_members(cluster, [FIRST])
    assert_members_wait(cluster)
    cluster.run_command("cluster", "up")
    check_recovered(cluster, history)


@pytest.mark.parametrize("outcome", ["refused", "forced", "refused_with_empty_members"])
def test_recover_keeps_the_logs_while_a_member_and_two_workers_are_late(start_cluster, outcome):
    cluster = start_cluster(worker_count=4, coordinator_count=3)
    ingest_batch(cluster)
    batch_id = cluster.run_checked_batch([SORT_JOB])["batch_id"]
    history = EtcdHistory(cluster)
    history.write_keys(THIRD)
    history.check_member(THIRD)
    cluster.stop_cluster()
    for member_id in [FIRST, SECOND] if outcome == "refused_with_empty_members" else []:
        cluster.replace_data_directory(member_id)
    start_members(cluster, [FIRST, SECOND, "coordinator-0", "worker-0", "worker-1"])
    if outcome == "forced":
        assert not cluster.run_json("cluster", "recover", "--force")["is_metadata_replaced"]
    else:
        cluster.run_command("cluster", "recover", expected_status=1)
    assert not list(cluster.cluster_directory.glob("data/metadata-*/before-*"))
    cluster.run_command("cluster", "up")
    check_recovered(cluster, history)
    assert cluster.run_json("batch", "show", batch_id)["is_finished"]


# The last group of each pattern is the first byte of a field of etcd's KeyValue message that has no checksum.
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
COMPARED_FIELDS = {
    "leader_revision": rb"\x0a\x06leader\x10" + VARINT + rb"\x18(.)",
    "lane_version": rb"epoch/lane/\d+\x10" + VARINT + rb"\x18" + VARINT + rb"\x20(.)",
}


@pytest.mark.parametrize("field", COMPARED_FIELDS)
def test_a_running_member_that_skips_writes_is_replaced_and_elects_no_leader(cluster, history, field):
    ingest_batch(cluster)
    for coordinator_id in cluster.list_process_ids("coordinator"):  # After its start, coordinator-N uses metadata-N.
        cluster.kill_process(coordinator_id)
        cluster.start_process(coordinator_id)
    cluster.run_checked_batch([SORT_JOB])
    leader_index = int(cluster.wait_for_leader()[-1])
    damaged_id = MEMBER_IDS[(leader_index + 1) % 3]
    database_path = get_etcd_path(cluster, damaged_id, "snap/db")
    history.call_until_answered(damaged_id, "kv/put", {"key": encode_text("last-write")})
    wait_until(lambda: b"last-write" in database_path.read_bytes(), "the member writes its database")
    supervisor_pid = cluster.get_process(damaged_id)["supervisor_pid"]
    os.kill(supervisor_pid, signal.SIGSTOP)  # So the coordinator has to find the damage itself.
    with database_path.open("r+b") as file:
        for match in re.finditer(COMPARED_FIELDS[field], file.read(), re.DOTALL):
            os.pwrite(file.fileno(), bytes([match[1][0] ^ 1]), match.start(1))
    batch_id = cluster.run_checked_batch([SORT_JOB])["batch_id"]
    for index in ((leader_index + 2) % 3, leader_index):
        cluster.kill_process(f"coordinator-{index}")
    assert cluster.run_json("batch", "show", batch_id, expected_status=None).get("is_finished")
    os.kill(supervisor_pid, signal.SIGCONT)
    wait_for_detail(cluster, [damaged_id], "replaced a damaged database")
    history.check_member(damaged_id)


def lose_the_last_batch_in_two_members(cluster, history):
    """Stop every member, with the last acknowledged batch only in the log of SECOND."""
    ingest_batch(cluster)
    backup_directory = copy_member(cluster, FIRST)
    kill_members(cluster, [THIRD])
    history.write_keys(FIRST)
    ingest_batch(cluster)
    kill_members(cluster, [FIRST, SECOND])
    cluster.replace_data_directory(FIRST, backup_directory)
    start_members(cluster, [FIRST, THIRD])
    wait_for_detail(cluster, [FIRST, THIRD], "lack an acknowledged batch")
    assert all(process["pid"] == process["supervisor_pid"] for process in cluster.list_processes("metadata"))


def test_two_members_wait_for_the_one_with_the_last_batch(cluster, history):
    lose_the_last_batch_in_two_members(cluster, history)
    start_members(cluster, [SECOND])
    check_recovered(cluster, history)
    cluster.run_checked_batch([SORT_JOB])


def test_recover_without_the_member_with_the_last_batch(cluster, history):
    lose_the_last_batch_in_two_members(cluster, history)
    assert cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    ingest_batch(cluster)
    # The returning member has the longest log, but of the replaced etcd cluster.
    kill_members(cluster, [FIRST, THIRD])
    start_members(cluster, MEMBER_IDS)
    cluster.wait_until_healthy()
    cluster.run_checked_batch([SORT_JOB])


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_recover_after_every_etcd_directory_is_deleted(start_cluster, coordinator_count):
    cluster = start_cluster(coordinator_count=coordinator_count)
    member_ids = MEMBER_IDS[:coordinator_count]
    last_sequence = [ingest_batch(cluster) for _ in range(3)][-1]["sequence"]
    assert not cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    old_epoch = cluster.get_status()["epoch"]
    kill_members(cluster, member_ids)
    for member_id in member_ids:
        cluster.replace_data_directory(member_id)
    start_members(cluster, member_ids)
    wait_for_detail(cluster, member_ids, "cluster recover")
    if coordinator_count == 1:
        cluster.stop_cluster()
    cluster.run_command("cluster", "recover")
    cluster.wait_until_healthy()
    assert cluster.get_status()["epoch"] > old_epoch
    cluster.run_checked_batch([SORT_JOB])
    assert ingest_batch(cluster)["sequence"] > last_sequence


def test_a_restart_clears_a_stored_quota_alarm(start_cluster):
    """Version 0.1.0 had a quota, and its alarm outlasts an upgrade."""
    cluster = start_cluster()
    history = EtcdHistory(cluster)
    history.write_keys(FIRST)
    (member,) = history.list_members(FIRST)
    alarm = {"action": "ACTIVATE", "memberID": member["ID"], "alarm": "NOSPACE"}
    history.call_until_answered(FIRST, "maintenance/alarm", alarm)
    assert history.call_member(FIRST, "kv/put", {"key": encode_text("refused")}) is None
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    history.write_keys(FIRST)
    history.check_member(FIRST)
    ingest_batch(cluster)


def test_the_database_reuses_its_space_without_defragmentation(tmp_path):
    cluster = Cluster(tmp_path)
    try:
        cluster.set_failpoint("metadata.maintain_often", "enable")
        cluster.start_cluster(3, "64MiB", 1)
        history = EtcdHistory(cluster)
        database_path = get_etcd_path(cluster, FIRST, "snap/db")
        inode = database_path.stat().st_ino
        request = {"key": encode_text("filler"), "value": encode_text("x" * 2**20)}
        for _ in range(32):
            revision = int(history.call_until_answered(FIRST, "kv/put", request)["header"]["revision"])
            old_read = {"key": request["key"], "revision": revision - 1}
            wait_until(lambda read=old_read: not history.call_member(FIRST, "kv/range", read), "the leader compacts")
        assert int(history.call_until_answered(FIRST, "maintenance/status", {})["dbSize"]) < 16 * 2**20
        assert database_path.stat().st_ino == inode  # Defragmentation replaces the file.
        ingest_batch(cluster)
    finally:
        cluster.close_cluster()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_a_standby_takes_over_when_both_leaders_fail(cluster, fault):
    ingest_batch(cluster)
    old_leader_id = cluster.wait_for_leader()
    old_epoch = cluster.get_status()["epoch"]
    for process_id in (cluster.wait_for_leader("metadata"), old_leader_id):
        cluster.signal_process(process_id, fault)
    ingest_batch(cluster)
    assert cluster.wait_for_leader() != old_leader_id
    assert cluster.get_status()["epoch"] > old_epoch
    (cluster.resume_process if fault == signal.SIGSTOP else cluster.start_process)(old_leader_id)
    cluster.run_checked_batch([SORT_JOB])
    wait_until(lambda: cluster.get_process(old_leader_id)["state"] == "up", "the old leader is a standby")
    assert cluster.wait_for_leader() != old_leader_id


def test_a_lone_coordinator_rides_through_an_etcd_outage(start_cluster):
    cluster = start_cluster()
    epoch = cluster.get_status()["epoch"]
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    cluster.pause_process(FIRST)
    command = cluster.start_command("ingest", "links", cluster.write_table(generate_links(10)), "--schema", "edge")
    wait_until(lambda: "metadata_unavailable" in log_path.read_text(), "the outage outlasts the lease")
    kill_members(cluster, [FIRST])
    start_members(cluster, [FIRST])
    cluster.finish_command(command)
    assert cluster.get_status()["epoch"] == epoch


def test_compaction_keeps_the_revision_of_a_running_audit(cluster, history):
    cluster.set_failpoint("metadata.maintain_often", "enable")
    cluster.stop_cluster()
    gate = FailpointGate(cluster, "metadata.before_compaction")
    cluster.run_command("cluster", "up")
    gate.wait_for_thread()
    request = {"key": encode_text("test/0")}
    request["revision"] = history.call_until_answered(FIRST, "kv/range", request)["header"]["revision"]
    for _ in range(3):
        history.write_keys(FIRST)
        previous_gate, gate = gate, FailpointGate(cluster, "metadata.before_compaction")
        previous_gate.release_thread()
        gate.wait_for_thread()
    assert history.call_until_answered(FIRST, "kv/range", request)["count"] == "1"
    gate.release_thread()
