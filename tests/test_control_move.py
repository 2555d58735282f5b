"""Moves of control hosts after which one etcd member starts alone."""

import os
import re
import shutil
import signal
import time

from support.cluster import read_process_state, wait_until
from support.etcd import MEMBER_IDS, EtcdHistory
from support.storage import assert_dataset_equals
from test_member_convergence import FIRST, check_three_voters, move_control_hosts, start_deployment
from test_restore_missing_records import hide_last_records, wait_until_damage_is_reported


def stop_coordinators(deployment):
    for number in range(1, 4):
        deployment.hosts[number].run_command("cluster", "stop", f"coordinator-{number - 1}")


def test_two_former_control_hosts_do_not_displace_their_successors(deployment):
    data = start_deployment(deployment)
    stop_coordinators(deployment)
    for host in reversed(deployment.hosts.values()):
        host.stop_cluster()
    for numbers in [(1, 4), (2, 5)]:
        deployment.run_init("12345", "--move-control", *(f"{deployment.network}.{number}" for number in numbers))
    pids, log_paths = [], []
    for index in range(2):
        host = deployment.hosts[index + 1]
        log_paths.append(host.cluster_directory / f"logs/metadata-{index}.log")
        log_paths[-1].unlink()
        host.run_command("cluster", "up")  # With the configuration from before the moves.
        pids.append(int((host.cluster_directory / f"run/metadata-{index}.pid").read_text().split()[0]))

    def has_former_member_served():
        return any("is_serving=true" in path.read_text() for path in log_paths)

    wait_until(lambda: all("member_state" in path.read_text() for path in log_paths), "the former supervisors run")
    for number in (4, 5, 3):
        deployment.start_host(number)
    wait_until(lambda: has_former_member_served() or not any(map(read_process_state, pids)), "both exit or serve")
    assert not has_former_member_served()
    for number in (1, 2):
        deployment.hosts[number].stop_cluster()
        deployment.start_host(number)
    check_three_voters(deployment, *data)


def test_a_control_host_with_its_old_directory_does_not_stop_a_moved_one(deployment):
    data = start_deployment(deployment)
    old_directory = shutil.copytree(deployment.cluster_directory / "hosts", deployment.create_path())
    move_control_hosts(deployment, {2: 4})
    check_three_voters(deployment, *data)
    pid = deployment.hosts[4].get_process("metadata-1")["supervisor_pid"]
    former_log_path = deployment.hosts[2].cluster_directory / "logs/metadata-1.log"
    former_log_path.unlink()
    for number in (1, 2):
        host = deployment.hosts[number]
        host.stop_cluster()
        shutil.copytree(old_directory / f"{deployment.network}.{number}", host.cluster_directory, dirs_exist_ok=True)
        host.run_command("cluster", "up")
        wait_until(lambda: deployment.get_process(FIRST)["state"] == "up", "the unmoved member serves")
    wait_until(lambda: re.search("process_replaced|member_state", former_log_path.read_text()), "the former one starts")
    assert "member_state" not in former_log_path.read_text()
    agreeing_pid = deployment.hosts[3].get_process("metadata-2")["supervisor_pid"]
    os.kill(agreeing_pid, signal.SIGSTOP)
    time.sleep(3)  # The moved host asks the others every second.
    os.kill(agreeing_pid, signal.SIGCONT)
    assert read_process_state(pid) is not None
    assert_dataset_equals(deployment, "t", [data[1]])


def move_with_hidden_keys(deployment, moves):
    """Return the acknowledged etcd keys, of which the first member lacks some, and the ingested table."""
    keys, table = start_deployment(deployment)
    stop_coordinators(deployment)
    history = EtcdHistory(deployment)
    history.acknowledged_keys = keys
    history.write_keys(FIRST, 600)  # After a snapshot, a joining member receives the database instead of the log.
    for member_id in MEMBER_IDS:
        history.check_member(member_id)
        history.call_until_answered(member_id, "maintenance/hash", {})  # Commits the database's open transaction.
    for host in reversed(deployment.hosts.values()):
        host.stop_cluster()
    hide_last_records(deployment.hosts[1].cluster_directory / "data" / FIRST, b"test/")
    move_control_hosts(deployment, moves)
    return history.acknowledged_keys, table


def test_a_move_keeps_a_key_that_the_first_member_lacks(deployment):
    check_three_voters(deployment, *move_with_hidden_keys(deployment, {2: 4}))


def test_the_only_database_after_two_moves_is_not_served_if_it_lacks_a_key(deployment):
    _, table = move_with_hidden_keys(deployment, {2: 4, 3: 5})
    wait_until_damage_is_reported(deployment)
    assert deployment.run_json("cluster", "recover")["is_metadata_replaced"]
    check_three_voters(deployment, set(), table)


def test_a_new_control_host_gets_the_default_worker(deployment):
    deployment.run_init("123", "--memory", "64MiB")
    old_host, new_host = (f"{deployment.network}.{number}" for number in (2, 4))
    deployment.run_init("1234", "--move-control", old_host, new_host)
    assert len(list(deployment.cluster_directory.glob(f"hosts/{new_host}/config/worker-*.json"))) == 1
