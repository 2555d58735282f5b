"""`cluster init` and the package. Each host is a loopback address with a directory of its own."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM, Cluster, is_sanitized_build
from support.data import REPOSITORY_DIRECTORY, generate_links

from bench.oracle import EDGE_SCHEMA

SORT_JOB = {"name": "all", "kind": "sort", "dataset": "links", "key": ["src_device"]}


def test_hosts_join_restart_and_leave(deployment):
    lines = ["1 workers=2", "2  # A comment.", "3 workers=0"]
    summary = deployment.run_init(lines, "--memory", "64MiB", "--threads", 1)
    assert summary["worker_count"] == 3
    assert summary["url"].startswith("https://")
    assert not list(deployment.cluster_directory.glob("hosts/*/credentials/authority-key.pem"))
    for number in (1, 2, 3):
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    deployment.ingest_table("links", generate_links(5000), EDGE_SCHEMA)

    deployment.run_init([*lines, "4"])
    for number in (1, 2, 3, 4):
        deployment.start_host(number)
    deployment.hosts[1].run_command("cluster", "restart")
    assert deployment.run_json("cluster", "decommission", "worker-2")["running_workers"] == ["worker-2"]
    deployment.hosts[2].run_command("cluster", "stop", "worker-2")
    while not deployment.run_json("cluster", "decommission", "worker-2")["is_removed"]:
        pass
    assert deployment.list_process_ids("worker") == ["worker-0", "worker-1", "worker-3"]
    deployment.run_init(["1", "2", "3", "4"])
    assert deployment.list_process_ids("worker") == ["worker-0", "worker-1", "worker-3"]
    deployment.run_checked_batch([SORT_JOB])


def list_control_hosts(deployment):
    layout = json.loads((deployment.cluster_directory / "cluster.json").read_text())
    return [int(process["machine"].split(".")[-1]) for process in layout["processes"] if process["role"] == "metadata"]


def test_control_hosts_span_the_racks(deployment):
    lines = ["1 rack=a", "2 workers=2 rack=a", "3 rack=b workers=2", "4 rack=b", "5 rack=c"]
    assert "2 racks" in deployment.run_init(lines[:4], "--memory", "64MiB", expected_status=2)["error"]["message"]
    assert deployment.run_init(lines, "--memory", "64MiB", "--link-rate", "1.25GB")["worker_count"] == 7
    assert list_control_hosts(deployment) == [1, 3, 5]
    config = json.loads(next(deployment.cluster_directory.glob("hosts/*/config/worker-3.json")).read_text())
    assert (config["rack"], config["rates"]["link_bytes_per_second"]) == ("b", 1_250_000_000)
    assert "lacks rack=a" in deployment.run_init("12345", expected_status=2)["error"]["message"]


def test_a_control_host_moves_to_another_rack(deployment):
    def start_hosts():
        for number in range(1, 5):
            deployment.start_host(number)
        deployment.run_command("cluster", "wait")

    deployment.run_init("1234", "--memory", "64MiB", "--threads", 1)
    start_hosts()
    deployment.ingest_table("links", generate_links(), EDGE_SCHEMA)
    batch_id = deployment.run_checked_batch([SORT_JOB])["batch_id"]
    lines = ["1 rack=a", "2 rack=a", "3 rack=b", "4 rack=c"]
    assert "--move-control" in deployment.run_init(lines, expected_status=2)["error"]["message"]
    for host in deployment.hosts.values():
        host.stop_cluster()
    deployment.run_init(lines, "--move-control", f"{deployment.network}.2", f"{deployment.network}.4")
    assert list_control_hosts(deployment) == [1, 4, 3]
    start_hosts()
    for number in (1, 2):
        deployment.hosts[number].stop_cluster()
    assert deployment.run_json("batch", "show", batch_id)["is_finished"]
    deployment.run_checked_batch([SORT_JOB])


def test_plaintext_is_an_explicit_choice(deployment):
    assert deployment.run_init(["1", "2"], "--memory", "64MiB", "--plaintext", "--base-port", 9000)["url"] == (
        f"http://{deployment.network}.1:9000"
    )
    config = json.loads(next(deployment.cluster_directory.glob("hosts/*/config/worker-1.json")).read_text())
    assert config["tls"] is False


@pytest.mark.parametrize(
    "line", ["1/../x", "1 workers=x", "1:7400", "2", "1,DNS:other", "1" * 1000, "1 rack=a", "1 rack="]
)
def test_a_bad_host_list_is_refused(deployment, line):
    assert "line 2" in deployment.run_init(["2", line], "--memory", "64MiB", expected_status=2)["error"]["message"]
    assert not deployment.cluster_directory.exists()


def test_init_replaces_deleted_credentials_on_every_host(deployment):
    def read_keys():
        deployment.run_init(["1", "2"], "--memory", "64MiB")
        paths = deployment.cluster_directory.glob("hosts/*/credentials/*")
        return {path.read_text() for path in paths}

    old_keys = read_keys()
    assert len(old_keys) == 6  # A token, an authority, and two certificates with their keys.
    assert read_keys() == old_keys
    shutil.rmtree(deployment.cluster_directory / "credentials")
    assert read_keys().isdisjoint(old_keys)


def test_init_never_drops_a_worker(deployment):
    deployment.run_init(["1 workers=2", "2"], "--memory", "64MiB")
    for lines in (["1 workers=2"], ["1 workers=1", "2"]):
        deployment.run_init(lines, expected_status=2)
    assert deployment.run_init(["1", "2"])["worker_count"] == 3


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build is not packaged")
def test_the_package_runs_without_the_build_environment(tmp_path):
    build_directory = TERCET_PROGRAM.parents[1]
    command = [REPOSITORY_DIRECTORY / "deploy/package.sh", build_directory, sys.prefix, tmp_path]
    archive = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    cluster = Cluster(tmp_path / "work")
    cluster.program = next(tmp_path.glob("tercet-*/bin/tercet"))
    cluster.environment = {}
    try:
        cluster.start_cluster(2, "64MiB", 1, "--tls", "--export-root", tmp_path / "export")
        cluster.ingest_table("links", generate_links(), EDGE_SCHEMA)
        cluster.run_checked_batch([SORT_JOB])
        for process in cluster.list_processes():
            mappings = Path(f"/proc/{process['pid']}/maps").read_text()
            assert os.path.realpath(sys.prefix) not in mappings
            assert str(cluster.program.parents[1].resolve()) in mappings
    finally:
        cluster.close_cluster()
