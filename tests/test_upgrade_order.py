"""A new cluster is finalized at once, and no release joins a cluster whose previous upgrade is unfinished."""

import pytest
from support.cluster import Cluster
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_rolling_upgrade import NEW, OLD, get_leader_status, get_version, read_log, restart_processes, run_program
from upgrade import create_disks_fixture
from upgrade.archives import extract_archive


def test_the_next_release_starts_only_after_finalize(tmp_path, request):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, create_disks_fixture.get_archive_path("0.4.0"))
    cluster.run_command("cluster", "up")
    error = run_program(cluster, NEW, "cluster", "restart", expected_status=2)["error"]
    assert "cannot start before the upgrade" in error["message"]
    assert {process["version"] for process in cluster.list_processes()} == {get_version(OLD)}
    cluster.run_command("cluster", "stop", "worker-1")
    error = run_program(cluster, NEW, "cluster", "start", "worker-1", expected_status=None).get("error")
    assert error and "cannot start before the upgrade" in read_log(cluster, "worker-1")
    assert not get_leader_status(cluster)["is_finalized"]
    cluster.start_process("worker-1")
    cluster.run_command("cluster", "finalize")
    restart_processes(cluster, ["worker-1"], NEW)
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    assert_dataset_equals(cluster, "t", [table])


@pytest.mark.parametrize("is_leader_restarted", [False, True])
def test_a_new_deployment_is_finalized_without_one_control_host(deployment, is_leader_restarted):
    deployment.run_init("1234", "--memory", "64MiB", "--threads", 1)
    for number in (1, 2, 4):
        deployment.start_host(number)
    deployment.run_command("cluster", "recover", "--force")
    if is_leader_restarted:
        for number in (1, 2):
            deployment.hosts[number].run_command("cluster", "stop", f"coordinator-{number - 1}")
        for number in (1, 2, 3):
            deployment.start_host(number)
    ingest_rows(deployment, "t", generate_rows(100, 0))
    assert get_leader_status(deployment)["is_finalized"]
