"""deploy/install.sh, in a mount namespace with a private /etc and /var/lib, and a mock of systemctl."""

import filecmp
import os
import re
import shutil
import subprocess
import threading

import pytest
from support.cluster import TERCET_PROGRAM, Cluster, wait_until
from support.data import REPOSITORY_DIRECTORY
from support.storage import generate_rows, ingest_rows

USER_ID = 4321
SYSTEMCTL_MOCK = """#!/bin/bash
link=/etc/systemd/system/tercet.target.wants/$3
[[ $3 != "$FAILING_UNIT" || -z $3 ]] || exit 1
case $1-$3 in enable-*@*) touch "$link" ;; disable-*) rm "$link" ;; esac
"""
RUN_ON_HOST = 'mount --bind "$1/etc" /etc && mount --bind "$1/lib" /var/lib && PATH=$1/bin:$PATH exec bash "$2"'

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0,
    reason="needs root and mount namespaces",
)


class Host:
    def __init__(self, deployment, number):
        self.source_directory = deployment.cluster_directory / f"hosts/{deployment.network}.{number}"
        self.root = deployment.create_path()
        self.cluster_directory = self.root / "lib/tercet"
        self.unit_directory = self.root / "etc/systemd/system"
        (self.unit_directory / "tercet.target.wants").mkdir(parents=True)
        (self.root / "etc/passwd").write_text(f"root:x:0:0::/:/bin/sh\ntercet:x:{USER_ID}:{USER_ID}::/:/bin/sh\n")
        (self.root / "etc/group").write_text(f"root:x:0:\ntercet:x:{USER_ID}:\n")
        (self.root / "bin").mkdir()
        (self.root / "bin/systemctl").write_text(SYSTEMCTL_MOCK)
        (self.root / "bin/systemctl").chmod(0o755)

    def install_units(self):
        """Copy the host's directory, run the script, and return the process IDs of the enabled units."""
        shutil.copytree(self.source_directory, self.cluster_directory, dirs_exist_ok=True)
        script_path = REPOSITORY_DIRECTORY / "deploy/install.sh"
        subprocess.run(["unshare", "--mount", "sh", "-c", RUN_ON_HOST, "sh", self.root, script_path], check=True)
        return {path.stem.partition("@")[2] for path in self.unit_directory.glob("*.wants/*")}


def test_units_of_moved_processes_are_disabled(deployment):
    lines = ["1", "2", "3 workers=0", "4", "5"]
    deployment.run_init(lines, "--memory", "64MiB")
    for number, remaining_ids in {2: {"worker-1", "exporter-1"}, 3: set()}.items():
        host = Host(deployment, number)
        assert host.install_units() == remaining_ids | {f"metadata-{number - 1}", f"coordinator-{number - 1}"}
        deployment.run_init(lines, "--move-control", *(f"{deployment.network}.{number + step}" for step in (0, 2)))
        assert host.install_units() == remaining_ids


def test_exporter_requires_the_mount_of_its_root(deployment, tmp_path):
    (tmp_path / "disk").mkdir()
    (tmp_path / "link").symlink_to(tmp_path / "disk")
    deployment.run_init("12", "--memory", "64MiB", "--export-root", tmp_path / "link/exports")
    host = Host(deployment, 2)
    host.install_units()
    drop_in = (host.unit_directory / "tercet-exporter@exporter-1.service.d/mounts.conf").read_text()
    assert f'RequiresMountsFor="{tmp_path.resolve()}/disk/exports"' in drop_in


def test_files_behind_a_data_link_get_their_owner(deployment, tmp_path):
    deployment.run_init("12", "--memory", "64MiB")
    host = Host(deployment, 2)
    disk, unrelated_path = tmp_path / "disk", tmp_path / "unrelated"
    disk.mkdir()
    (disk / "identity").touch()
    unrelated_path.touch()
    (disk / "link").symlink_to(unrelated_path)
    (host.cluster_directory / "data").mkdir(parents=True)
    (host.cluster_directory / "data/worker-1").symlink_to(disk)
    host.install_units()
    assert ((disk / "identity").stat().st_uid, unrelated_path.stat().st_uid) == (USER_ID, 0)


def test_files_may_be_deleted_during_the_installation(deployment):
    deployment.run_init("12", "--memory", "64MiB")
    host = Host(deployment, 2)
    scratch_directory = host.cluster_directory / "data/worker-1/scratch"
    scratch_directory.mkdir(parents=True)
    stop_event = threading.Event()

    def replace_files():
        index = 0
        while not stop_event.is_set():
            (scratch_directory / str(index := index + 1)).touch()
            (scratch_directory / str(index - 1000)).unlink(missing_ok=True)

    thread = threading.Thread(target=replace_files)
    thread.start()
    try:
        for _ in range(10):
            assert host.install_units() == {"worker-1", "exporter-1"}
    finally:
        stop_event.set()
        thread.join()


@pytest.mark.skipif(not shutil.which("rsync"), reason="rsync is not installed")
def test_the_documented_copy_keeps_the_files_readable_for_running_processes(deployment):
    deployment.run_init("123", "--memory", "64MiB")
    host = Host(deployment, 1)
    host.install_units()
    deployment.run_init("1234")
    commands = re.findall(r"^rsync -a --chown.*", (REPOSITORY_DIRECTORY / "docs/deployment.md").read_text(), re.M)
    script = " && ".join(['mount --bind "$1/etc" /etc', *commands])
    script = script.replace("production/hosts/$host", '"$2"').replace("root@$host:/var", '"$1"')
    subprocess.run(["unshare", "--mount", "sh", "-c", script, "sh", host.root, host.source_directory], check=True)
    names = [path.relative_to(host.source_directory) for path in host.source_directory.rglob("*") if path.is_file()]

    def can_read(user_id, *paths):
        command = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups", "cat", *paths]
        return subprocess.run(command, cwd=host.cluster_directory, capture_output=True, check=False).returncode == 0

    assert can_read(USER_ID, "credentials/token", *names)
    assert not can_read(USER_ID + 1, "credentials/token")
    assert filecmp.cmpfiles(host.source_directory, host.cluster_directory, names, shallow=False)[0] == names
    copy = deployment.hosts[1] = Cluster(deployment.create_path())
    copy.cluster_directory = host.cluster_directory
    copy.run_command("cluster", "up")


def test_a_missing_export_disk_does_not_abort_the_installation(deployment, tmp_path):
    deployment.run_init("12", "--memory", "64MiB")
    host = Host(deployment, 2)
    host.cluster_directory.mkdir(parents=True)
    (host.cluster_directory / "export").symlink_to(tmp_path / "missing/export")
    assert host.install_units() == {"worker-1", "exporter-1"}
    assert not (tmp_path / "missing").exists()


def test_a_unit_that_cannot_start_does_not_block_the_others(deployment, monkeypatch):
    deployment.run_init("12", "--memory", "64MiB")
    host = Host(deployment, 2)
    monkeypatch.setenv("FAILING_UNIT", "tercet@worker-1.service")
    with pytest.raises(subprocess.CalledProcessError):
        host.install_units()
    assert [path.name for path in host.unit_directory.glob("*.wants/*")] == ["tercet-exporter@exporter-1.service"]


def test_a_worker_can_write_to_its_disks_and_requires_none(deployment):
    deployment.run_init(["1", "2 disks=/mnt/a,/mnt/b"], "--memory", "64MiB")
    host = Host(deployment, 2)
    assert host.install_units() == {"worker-1", "exporter-1"}
    drop_in = (host.unit_directory / "tercet@worker-1.service.d/mounts.conf").read_text()
    assert {"ReadWritePaths=-/mnt/a", "ReadWritePaths=-/mnt/b"} <= set(drop_in.splitlines())
    assert "RequiresMountsFor" not in drop_in


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_worker_stores_its_mount_table_with_only_the_writable_paths_of_its_unit(deployment, is_linked):
    disks = [deployment.create_path() for _ in range(2)]
    deployment.run_init(["1", f"2 disks={disks[0]},{disks[1]}"], "--memory", "64MiB")
    installed_host = Host(deployment, 2)
    installed_host.install_units()
    drop_in = (installed_host.unit_directory / "tercet@worker-1.service.d/mounts.conf").read_text()
    deployment.start_host(1)
    directory = deployment.copy_host(2).cluster_directory
    drop_in = drop_in.replace("/var/lib/tercet", str(directory))
    (directory / "data").mkdir(exist_ok=True)
    disks[0].mkdir(mode=0o700)
    if is_linked:
        (directory / "data/worker-1").symlink_to(disks[0])
    for path in re.findall(r"^ExecStartPre=.* (/\S+)$", drop_in, re.MULTILINE):
        os.makedirs(path, mode=0o700, exist_ok=True)
    # The mounts of ProtectSystem=strict, for the host's directory.
    commands = [f"mount --bind {directory} {directory}"]
    commands += [f"mount --bind {path} {path}" for path in re.findall(r"^ReadWritePaths=-(.*)", drop_in, re.MULTILINE)]
    commands += [f"mount -o remount,bind,ro {directory}"]
    commands += [f"exec {TERCET_PROGRAM.with_name('tercet-server')} {directory}/config/worker-1.json"]
    command = ["unshare", "--mount", "sh", "-c", " && ".join(commands)]
    with subprocess.Popen(command, env=deployment.environment) as worker:
        try:
            wait_until(lambda: deployment.get_process("worker-1")["state"] == "up", "worker-1 is up")
            ingest_rows(deployment, "t", generate_rows(100, seed=0))
            expected_names = {"mount_table", "has_stored_copy"}

            def list_own_file_names():
                paths = [path for path in (directory / "data").iterdir() if not path.is_symlink()]
                return {file_path.name for path in paths for file_path in path.glob("*")}

            wait_until(lambda: expected_names <= list_own_file_names(), "the files are stored outside the disks")
        finally:
            worker.kill()


def test_restored_files_on_a_listed_disk_get_their_owner(deployment, tmp_path):
    disk = tmp_path / "disk"
    deployment.run_init(["1", f"2 disks={disk},{tmp_path}/missing"], "--memory", "64MiB")
    (disk / "segments").mkdir(parents=True)
    for path in (disk / "identity", disk / "segments/1.segment", outside_path := tmp_path / "outside"):
        path.touch()
    (disk / "link").symlink_to(outside_path)
    for path in (paths := list(disk.rglob("*"))):
        os.lchown(path, USER_ID + 1, USER_ID + 1)
    Host(deployment, 2).install_units()
    assert {path.lstat().st_uid for path in paths} == {USER_ID}
    assert outside_path.stat().st_uid == 0
