"""Copying a control host's directory again, to the same machine or a new one, never starts a second history."""

import shutil
import subprocess

import pytest
from support.cluster import wait_until
from support.storage import assert_dataset_equals, generate_rows, ingest_rows

OPTIONS = ["--memory", "64MiB", "--threads", 1, "--plaintext"]


def get_source_directory(deployment, number):
    return deployment.cluster_directory / f"hosts/{deployment.network}.{number}"


def write_released_marker(deployment, number):
    """Add the file that `cluster init` of version 0.2.0 left in a control host's directory."""
    directory = get_source_directory(deployment, number) / f"data/metadata-{number - 1}"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "bootstrap").touch()


def replace_control_hosts(deployment, has_marker):
    """Store a table, stop all hosts, and start new control hosts. Return the table and the other hosts' numbers."""
    numbers = range(1, 6)
    lines = [f"{number} workers={int(number > 1)}" for number in numbers]
    deployment.run_init(lines, *OPTIONS)
    for number in numbers:
        deployment.start_host(number)
    ingest_rows(deployment, "t", table := generate_rows(1000, 0), "--replicas", 4)
    deployment.run_command("cluster", "wait")
    for host in deployment.hosts.values():
        for directory in host.cluster_directory.glob("data/worker-*"):
            wait_until((directory / "catalog_position").exists, f"{directory.name} stores the commit record")
    for host in deployment.hosts.values():
        host.stop_cluster()
    for number in numbers[:3]:
        shutil.rmtree(deployment.hosts[number].cluster_directory)
        if has_marker:
            write_released_marker(deployment, number)
        deployment.start_host(number)
    return table, numbers[3:]


def start_late_hosts(deployment, numbers):
    for number in numbers:  # The status is 1 once the leader refuses to serve.
        deployment.hosts[number].run_command("cluster", "up", expected_status=None)


@pytest.mark.parametrize("has_marker", [False, True])
def test_replaced_control_hosts_serve_no_empty_catalog(deployment, has_marker):
    table, late_numbers = replace_control_hosts(deployment, has_marker)
    command = deployment.start_command("dataset", "list")
    try:
        with pytest.raises(subprocess.TimeoutExpired):
            command.wait(timeout=8)  # Longer than a new leader expects the workers' reports.
    finally:
        command.kill()
    start_late_hosts(deployment, late_numbers)
    deployment.run_command("cluster", "recover")
    assert_dataset_equals(deployment, "t", [table])


def test_the_history_from_before_a_forced_start_can_be_restored(deployment):
    table, late_numbers = replace_control_hosts(deployment, has_marker=False)
    deployment.run_command("cluster", "recover", "--force")
    ingest_rows(deployment, "t", generate_rows(1000, 1))
    start_late_hosts(deployment, late_numbers)
    wait_until(lambda: deployment.get_status()["refusal"], "the leader refuses to serve")
    message = deployment.run_command("cluster", "recover", "--force", expected_status=1).stderr
    assert "do not delete" in message and "stop worker-0, worker-1" in message
    for number in (2, 3):
        deployment.hosts[number].run_command("cluster", "stop", f"worker-{number - 2}")
        wait_until(
            lambda number=number: deployment.get_process(f"worker-{number - 2}")["state"] == "down", "it is down"
        )
    deployment.run_command("cluster", "recover", "--force")
    assert_dataset_equals(deployment, "t", [table])


@pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")
@pytest.mark.parametrize("has_marker", [False, True])
def test_copying_a_host_directory_keeps_a_linked_etcd_directory(deployment, has_marker):
    deployment.run_init("12", *OPTIONS)
    if has_marker:
        write_released_marker(deployment, 1)
    for number in (1, 2):
        deployment.start_host(number)
    ingest_rows(deployment, "t", generate_rows(1000, 0))
    deployment.run_command("totals", "t", "--run-id", "nightly")
    host = deployment.hosts[1]
    host.stop_cluster()
    link = host.cluster_directory / "data/metadata-0"
    link.symlink_to(link.rename(deployment.create_path()))
    deployment.run_init(["1", "2 workers=2"])
    subprocess.run(["rsync", "-a", f"{get_source_directory(deployment, 1)}/", host.cluster_directory], check=True)
    assert link.is_symlink()
    host.run_command("cluster", "up")
    assert deployment.run_json("batch", "show", "nightly")["jobs"][0]["result"]["rows"][0]["count"] == 1000
