"""Faults of single disks, each a file system of its own in the cluster's mount namespace."""

import contextlib
import errno
import subprocess
from pathlib import Path

from faults.injection import corrupt_directory, kill_process
from faults.network import IsolatedCluster

DISK_SIZE = "128m"


class MountingCluster(IsolatedCluster):
    namespace_options = ("--net", "--mount")

    def run_in_namespace(self, *arguments):
        subprocess.run([*self.command_prefix, *arguments], check=True)

    def get_mount_point(self, worker_id, disk_index):
        return self.get_data_directory(worker_id) / f"disk-{disk_index}"

    def get_device_directory(self, worker_id, disk_index):
        """Return the directory at which the disk's file system is always mounted."""
        return self.directory / f"device-{worker_id}-{disk_index}"

    def open_device(self, worker_id, disk_index):
        """Return a path to that directory for this process."""
        return Path(f"/proc/{self.namespace_holder.pid}/root{self.get_device_directory(worker_id, disk_index)}")

    def mount_disk(self, worker_id, disk_index, options="bind"):
        paths = self.get_device_directory(worker_id, disk_index), self.get_mount_point(worker_id, disk_index)
        self.run_in_namespace("mount", "-o", options, *paths)

    def unmount_disk(self, worker_id, disk_index):
        self.run_in_namespace("umount", "--lazy", self.get_mount_point(worker_id, disk_index))

    def create_file_systems(self, worker_id, disk_count):
        with kill_process(self, worker_id):
            for index in range(disk_count):
                directory = self.get_device_directory(worker_id, index)
                mount_point = self.get_mount_point(worker_id, index)
                directory.mkdir()
                self.run_in_namespace("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE},mode=700", "tmpfs", directory)
                self.run_in_namespace("cp", "-aT", mount_point.rename(self.create_path()), directory)
                mount_point.mkdir(mode=0o700)
                self.mount_disk(worker_id, index)


@contextlib.contextmanager
def make_disk_read_only(cluster, worker_id, disk_index):
    cluster.mount_disk(worker_id, disk_index, "bind,ro")
    yield
    cluster.run_in_namespace("mount", "-o", "remount,bind,rw", cluster.get_mount_point(worker_id, disk_index))


@contextlib.contextmanager
def unmount_disk(cluster, worker_id, disk_index):
    mount_point = cluster.get_mount_point(worker_id, disk_index)
    while Path(f"/proc/{cluster.namespace_holder.pid}/root{mount_point}/identity").exists():  # Mounts can be stacked.
        cluster.unmount_disk(worker_id, disk_index)
    yield
    assert not list(mount_point.iterdir()), f"{worker_id} wrote below the mount point {mount_point}"
    cluster.mount_disk(worker_id, disk_index)


@contextlib.contextmanager
def mount_disk_late(cluster, worker_id, disk_index):
    with contextlib.ExitStack() as stack:
        with kill_process(cluster, worker_id):
            stack.enter_context(unmount_disk(cluster, worker_id, disk_index))
        yield


@contextlib.contextmanager
def fill_disk(cluster, worker_id, disk_index):
    path = cluster.open_device(worker_id, disk_index) / "filler"
    with path.open("wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            assert error.errno == errno.ENOSPC
    yield
    path.unlink()


@contextlib.contextmanager
def return_disk_with_damage(cluster, worker_id, disk_index, seed):
    with unmount_disk(cluster, worker_id, disk_index):
        yield
        corrupt_directory(cluster.open_device(worker_id, disk_index), seed)


MOUNT_INJECTORS = {
    "read_only_disk": make_disk_read_only,
    "late_disk": mount_disk_late,
    "full_disk": fill_disk,
    "damaged_disk": return_disk_with_damage,
}
