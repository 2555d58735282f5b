"""The procedures of the docs for a deployment's restart, upgrade and disks keep every record."""

import io
import os
import re
import shutil
import subprocess
import tarfile

import pytest
from support.cluster import wait_until
from support.data import REPOSITORY_DIRECTORY
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_backup_procedures import TABLES, ingest_tables, start_hosts
from test_rolling_upgrade import NEW, get_version

# Stands for ssh and systemd: runs the command for the host's directory, with its own /opt/tercet.
SSH_SCRIPT = """#!/bin/bash -e
host_directory=$PWD/host-${1##*.}; shift
systemctl() {
  for verb in down up; do "$host_directory/opt/bin/tercet" cluster $verb --cluster "$host_directory/cluster"; done
}
command=$*
eval "${command//\\/opt\\/tercet/$host_directory/opt}"
"""


def get_disk(deployment, number, name):
    return deployment.directory / f"disk-{number}{name}"


def list_host_lines(deployment, first_host_names="ab"):
    return [
        f"{number} disks=" + ",".join(str(get_disk(deployment, number, name)) for name in names)
        for number, names in enumerate([first_host_names, "ab", "ab"], 1)
    ]


@pytest.fixture
def production(deployment):
    start_hosts(deployment, list_host_lines(deployment))
    ingest_tables(deployment)
    return deployment


def write_package(deployment, program):
    (deployment.directory / "dist").mkdir(exist_ok=True)
    scripts = {"bin/tercet": f'exec "{program}" "$@"', "systemd/install.sh": "true"}
    with tarfile.open(deployment.directory / "dist/tercet-0.tar.gz", "w:gz") as archive:
        for name, script in scripts.items():
            content = f"#!/bin/sh\n{script}\n".encode()
            member = tarfile.TarInfo(f"tercet/{name}")
            member.size, member.mode = len(content), 0o755
            archive.addfile(member, io.BytesIO(content))


def run_host_loop(deployment, heading):
    section = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text().partition(f"### {heading}\n")[2]
    path = f"{deployment.directory / 'bin'}:{deployment.program.parent}:{os.environ['PATH']}"
    command = ["bash", "-ec", re.search(r"```bash\n(.*?)```", section, re.DOTALL)[1]]
    subprocess.run(command, cwd=deployment.directory, env=deployment.environment | {"PATH": path}, check=True)
    deployment.run_command("cluster", "wait")


def test_the_host_loops_upgrade_and_restart_a_deployment(production):
    (production.directory / "production").symlink_to(production.cluster_directory)
    (ssh_path := production.directory / "bin/ssh").parent.mkdir()
    ssh_path.write_text(SSH_SCRIPT)
    ssh_path.chmod(0o755)
    for host in production.hosts.values():
        (host.directory / "opt").mkdir()
    write_package(production, NEW)
    run_host_loop(production, "Upgrade")
    assert {process["version"] for process in production.list_processes()} == {get_version(NEW)}
    production.program = NEW
    assert production.run_json("cluster", "finalize")["is_changed"]
    pids = {host.get_pid(f"worker-{number - 1}") for number, host in production.hosts.items()}
    run_host_loop(production, "Restart without failing a job")
    assert not pids & {host.get_pid(f"worker-{number - 1}") for number, host in production.hosts.items()}
    assert_dataset_equals(production, "t", TABLES)


def change_disks(deployment, names):
    deployment.run_init(list_host_lines(deployment, names))
    deployment.copy_host(1).run_command("cluster", "stop", "worker-0")
    deployment.start_host(1)
    deployment.run_command("cluster", "wait")


def list_disk_states(deployment):
    return [disk["state"] for disk in deployment.run_json("storage", "status")["workers"][0]["disks"]]


def test_disks_are_replaced_added_and_removed(production):
    replaced_disk = get_disk(production, 1, "a")
    shutil.rmtree(replaced_disk.rename(production.create_path()))
    wait_until(lambda: list_disk_states(production) == ["failed", "up"], "the first disk fails")
    replaced_disk.mkdir(mode=0o700)
    wait_until(lambda: list_disk_states(production) == ["up", "up"], "the worker uses the new disk")
    production.run_command("cluster", "wait")

    change_disks(production, "abc")
    later_tables = [generate_rows(100, seed) for seed in range(100, 106)]
    for table in later_tables:
        ingest_rows(production, "t", table)
    production.run_command("cluster", "wait")
    assert list(get_disk(production, 1, "c").glob("segments/*"))

    change_disks(production, "ac")
    shutil.rmtree(get_disk(production, 1, "b"))
    for number in (2, 3):  # So that every record is read from the changed worker.
        production.hosts[number].run_command("cluster", "stop", f"worker-{number - 1}")
    assert_dataset_equals(production, "t", TABLES + later_tables)
