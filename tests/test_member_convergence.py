"""The etcd members reach three voters from copied directories, interrupted joins and outdated addresses."""

import os
import shutil

import pytest
from support.cluster import Cluster, wait_until
from support.etcd import MEMBER_IDS, EtcdHistory, damage_database
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_metadata import kill_members

FIRST, SECOND, THIRD = MEMBER_IDS


def check_three_voters(cluster, acknowledged_keys, table):
    cluster.run_command("cluster", "wait")
    history = EtcdHistory(cluster)
    history.acknowledged_keys = acknowledged_keys
    for member_id in MEMBER_IDS:
        history.check_member(member_id)
    members = history.list_members(FIRST)
    assert sorted((member["name"], member.get("isLearner", False)) for member in members) == [
        (member_id, False) for member_id in MEMBER_IDS
    ]
    assert_dataset_equals(cluster, "t", [table])


def store_data(cluster):
    """Return the acknowledged etcd keys and the ingested table."""
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    history = EtcdHistory(cluster)
    history.write_keys(FIRST)
    for member_id in MEMBER_IDS:
        history.check_member(member_id)
    return history.acknowledged_keys, table


@pytest.mark.parametrize("is_swapped", [False, True], ids=["cloned", "swapped"])
def test_the_most_recent_log_belongs_to_another_member(start_cluster, is_swapped):
    cluster = start_cluster(coordinator_count=3)
    data = store_data(cluster)
    for process_id in [*cluster.list_process_ids("coordinator"), THIRD]:
        cluster.run_command("cluster", "stop", process_id)
    cluster.stop_cluster()
    first_directory, second_directory = map(cluster.copy_data_directory, (FIRST, SECOND))
    cluster.replace_data_directory(FIRST, second_directory)
    if is_swapped:
        cluster.replace_data_directory(SECOND, first_directory)
    cluster.run_command("cluster", "up")
    check_three_voters(cluster, *data)


def test_a_backup_starts_after_an_interrupted_first_join(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=3)
    data = store_data(cluster)
    cluster.stop_cluster()
    backup = Cluster(tmp_path / "backup")
    shutil.copytree(cluster.cluster_directory, backup.cluster_directory)
    try:
        backup.set_failpoint("metadata.after_add", "crash")
        command = backup.start_command("cluster", "up")
        backup.finish_command(command, expected_status=1)
        backup.stop_cluster()
        backup.clear_failpoints()
        backup.run_command("cluster", "up")
        check_three_voters(backup, *data)
    finally:
        backup.close_cluster()


def stop_coordinators(cluster):
    """End the lease renewals, so that the members' logs stay equal and FIRST ranks first."""
    for coordinator_id in cluster.list_process_ids("coordinator"):
        cluster.kill_process(coordinator_id)


def restart_first_as_learner(host):
    """Leave FIRST as a learner that has caught up, with its supervisor paused."""
    host.run_command("cluster", "stop", FIRST)
    failpoint = host.set_failpoint("metadata.before_promote", "once pause")
    host.run_command("cluster", "start", FIRST, expected_status=None)
    host.wait_for_failpoint(failpoint)


@pytest.mark.parametrize("defect", ["damaged_entry", "truncated_database", "learner"])
def test_a_backup_starts_at_another_path_despite_its_first_member(start_cluster, tmp_path, defect):
    cluster = start_cluster(coordinator_count=3)
    data = store_data(cluster)
    stop_coordinators(cluster)
    if defect == "learner":
        restart_first_as_learner(cluster)
    else:
        kill_members(cluster, MEMBER_IDS)
    cluster.stop_cluster()
    if defect == "damaged_entry":
        assert damage_database(cluster.get_data_directory(FIRST), b"storage/v1/", offset=len("storage/v1/"))
    elif defect == "truncated_database":
        os.truncate(cluster.get_data_directory(FIRST) / "etcd/member/snap/db", 16384)
    backup = Cluster(tmp_path / "backup")
    shutil.copytree(cluster.cluster_directory, backup.cluster_directory)
    try:
        backup.run_command("cluster", "up")
        check_three_voters(backup, *data)
    finally:
        backup.close_cluster()


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_damaged_generation_does_not_outrank_recent_logs(start_cluster, is_upgraded):
    cluster = start_cluster(coordinator_count=3)
    keys, table = store_data(cluster)
    if is_upgraded:
        cluster.stop_cluster()
        for member_id in MEMBER_IDS:
            (cluster.get_data_directory(member_id) / "generation").write_text("1")
        cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    history = EtcdHistory(cluster)
    history.acknowledged_keys = keys
    cluster.run_command("cluster", "stop", THIRD)
    history.write_keys(FIRST)
    cluster.stop_cluster()
    path = cluster.get_data_directory(THIRD) / "generation"
    assert path.read_text().startswith("1")
    path.write_text("3" + path.read_text()[1:])
    cluster.run_command("cluster", "up")
    check_three_voters(cluster, history.acknowledged_keys, table)


def test_a_lone_member_starts_with_a_damaged_generation(start_cluster):
    cluster = start_cluster(coordinator_count=1)
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    cluster.stop_cluster()
    (cluster.get_data_directory(FIRST) / "generation").write_text("3 0\n")
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", [table])


def start_deployment(deployment):
    deployment.run_init("12345", "--memory", "64MiB", "--threads", 1)
    for number in range(1, 6):
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    return store_data(deployment)


def move_control_hosts(deployment, moves, emptied_numbers=()):
    """Restart the deployment with `moves`, which maps old host numbers to new ones."""
    for host in reversed(deployment.hosts.values()):
        host.stop_cluster()
    for numbers in moves.items():
        deployment.run_init("12345", "--move-control", *(f"{deployment.network}.{number}" for number in numbers))
    for number in emptied_numbers:
        shutil.rmtree(deployment.hosts[number].cluster_directory / f"data/metadata-{number - 1}")
    for number in deployment.hosts:
        deployment.start_host(number)


@pytest.mark.parametrize(("moves", "emptied_numbers"), [({2: 4}, [3]), ({2: 4, 3: 5}, [])], ids=["one", "two"])
def test_the_only_log_precedes_a_move(deployment, moves, emptied_numbers):
    data = start_deployment(deployment)
    move_control_hosts(deployment, moves, emptied_numbers)
    check_three_voters(deployment, *data)


def test_a_member_moves_after_an_interrupted_join(deployment):
    data = start_deployment(deployment)
    history = EtcdHistory(deployment)
    host = deployment.hosts[2]
    host.run_command("cluster", "stop", SECOND)
    host.set_failpoint("metadata.after_add", "crash")
    host.run_command("cluster", "start", SECOND, expected_status=None)
    wait_until(lambda: any("name" not in member for member in history.list_members(FIRST)), "a learner is added")
    host.stop_cluster()
    host.clear_failpoints()
    move_control_hosts(deployment, {2: 4})
    check_three_voters(deployment, *data)


def test_a_member_moves_while_the_first_log_belongs_to_a_learner(deployment):
    data = start_deployment(deployment)
    for number in range(1, 4):
        deployment.hosts[number].run_command("cluster", "stop", f"coordinator-{number - 1}")
    restart_first_as_learner(deployment.hosts[1])
    move_control_hosts(deployment, {3: 4})
    check_three_voters(deployment, *data)
