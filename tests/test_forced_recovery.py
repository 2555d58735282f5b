"""`cluster recover --force` keeps the logs of etcd members that can still form a quorum."""

import contextlib
import subprocess

import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.etcd import MEMBER_IDS, EtcdHistory
from test_member_convergence import start_deployment
from test_metadata import FIRST, SECOND, SORT_JOB, THIRD, ingest_batch, kill_members, start_members, wait_for_detail


def test_a_forced_recovery_waits_for_a_slow_member_with_the_most_recent_log(deployment):
    keys, _ = start_deployment(deployment)
    history = EtcdHistory(deployment)
    history.acknowledged_keys = keys
    hosts = deployment.hosts
    kill_members(hosts[3], [THIRD])
    history.write_keys(FIRST)
    hosts[1].pause_process(FIRST)
    kill_members(hosts[2], [SECOND])
    hosts[3].start_command("cluster", "start", THIRD)
    wait_for_detail(deployment, [THIRD], "the member with the most recent log does not answer")
    command = deployment.start_command("cluster", "recover", "--force")
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.wait(timeout=6)  # Twice the time after which the command replaces a blocked etcd.
    hosts[1].resume_process(FIRST)
    deployment.finish_command(command)
    history.check_member(THIRD)


@pytest.mark.skipif(not has_network_namespaces(), reason="needs unshare, ip, nft and user namespaces")
def test_a_forced_recovery_keeps_the_logs_of_members_that_cannot_reach_each_other(tmp_path):
    cluster = IsolatedCluster(tmp_path)
    try:
        cluster.start_cluster(2, "64MiB", 1, "--coordinators", 3)
        ingest_batch(cluster)
        report = cluster.run_batch([SORT_JOB])
        kill_members(cluster, MEMBER_IDS)
        with cluster.partition_process(FIRST, [SECOND], "both"):
            start_members(cluster, [FIRST, SECOND])
            assert (
                "nothing was changed" in cluster.run_command("cluster", "recover", "--force", expected_status=1).stderr
            )
        start_members(cluster, [THIRD])
        assert cluster.run_json("batch", "show", report["batch_id"])["jobs"][0]["result"] == report["jobs"][0]["result"]
    finally:
        cluster.close_cluster()
