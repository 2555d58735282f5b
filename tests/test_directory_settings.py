"""The options, credentials and status of an existing cluster directory."""

import json
import shutil

import pytest
from support.cluster import wait_until
from support.storage import assert_dataset_equals, generate_rows, ingest_rows


def list_thread_counts(cluster):
    processes = json.loads((cluster.cluster_directory / "cluster.json").read_text())["processes"]
    return [process["thread_count"] for process in processes if process["role"] == "worker"]


def test_up_keeps_an_omitted_thread_count(start_cluster):
    cluster = start_cluster(worker_count=1, memory="32MiB", thread_count=5)
    cluster.run_command("cluster", "up", "--memory", "128MiB")
    assert list_thread_counts(cluster) == [5]
    cluster.run_command("cluster", "up", "--workers", 2)
    assert list_thread_counts(cluster) == [5, 5]


def test_init_keeps_an_omitted_thread_count(deployment):
    deployment.run_init([1, 2], "--memory", "128MiB", "--threads", 5)
    deployment.run_init([1, 2, 3])
    assert list_thread_counts(deployment) == [5, 5, 5]
    deployment.run_init([1, 2, 3], "--memory", "32MiB")
    assert list_thread_counts(deployment) == [2, 2, 2]


@pytest.mark.parametrize("name", ["token", "key.pem", "authority-key.pem"])
def test_a_group_readable_credential_is_refused(deployment, name):
    deployment.run_init([1, 2], "--memory", "64MiB")
    (deployment.cluster_directory / "credentials" / name).chmod(0o640)
    assert f"{name} is accessible" in deployment.run_command("cluster", "status", expected_status=2).stderr


def test_init_issues_no_certificate_with_a_readable_authority_key(deployment):
    deployment.run_init([1, 2], "--memory", "64MiB")
    (deployment.cluster_directory / "credentials/authority-key.pem").chmod(0o666)
    assert "is accessible" in str(deployment.run_init([1, 2, 3], expected_status=2))


def test_recover_starts_a_cluster_whose_processes_were_killed(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "events", table := generate_rows(100, seed=1))
    cluster.wait_until_healthy()
    run_directory = cluster.cluster_directory / "run"
    stale_directory = shutil.copytree(run_directory, cluster.create_path())
    cluster.stop_cluster()
    stale_directory.rename(run_directory)
    cluster.replace_data_directory("metadata-0")
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert_dataset_equals(cluster, "events", [table])


def test_status_names_the_foreign_files_of_other_hosts(deployment):
    def list_named_ids():
        return {process["id"] for process in deployment.list_processes() if "/foreign-0123-1" in process["detail"]}

    deployment.run_init([1, 2], "--memory", "64MiB")
    process_ids = {"worker-0", "coordinator-0", "metadata-0"}
    for process_id in process_ids:
        (deployment.cluster_directory / f"hosts/{deployment.network}.1/data/{process_id}/foreign-0123-1").mkdir(
            parents=True
        )
    for number in (1, 2):
        deployment.start_host(number)
    deployment.wait_until_healthy()
    wait_until(lambda: list_named_ids() == process_ids, "status names each foreign directory", 60)
    for path in list(deployment.hosts[1].cluster_directory.glob("data/*/foreign-*")):
        path.rmdir()
    wait_until(lambda: not list_named_ids(), "status names no deleted directory")
