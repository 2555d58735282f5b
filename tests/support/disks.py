"""Disk faults under unchanged, running processes: failing and stalled system calls, and small or vanishing disks."""

import contextlib
import errno
import functools
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cluster import wait_until

READ_CALLS = "read,pread64,preadv,preadv2,sendfile"
SYNC_CALLS = "fsync,fdatasync"
UNSHARE = ["unshare", "--map-root-user", "--mount"]
# Arguments: the size, pairs of a mount point and the directory with its content, "--", and a command.
MOUNT_AND_RUN = """
size=$1; shift
while [ "$1" != -- ]; do
  mount -t tmpfs -o "size=$size,mode=700" tmpfs "$1" && cp -a "$2"/. "$1" || exit
  shift 2
done
shift; exec "$@"
"""


@functools.cache
def has_strace():
    """Return whether strace can attach to a process that is not its child."""
    if not shutil.which("strace"):
        return False
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process, attach_strace(process.pid, []) as tracer:
        return tracer.poll() is None


@functools.cache
def has_mount_namespaces():
    command = [*UNSHARE, "mount", "-t", "tmpfs", "tmpfs", tempfile.gettempdir()]
    return bool(shutil.which("unshare")) and subprocess.run(command, check=False).returncode == 0


def are_all_threads_traced(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return all("TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))


@contextlib.contextmanager
def attach_strace(pid, options):
    with subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *options, "-p", str(pid)]) as tracer:
        try:
            wait_until(lambda: tracer.poll() is not None or are_all_threads_traced(pid), f"strace attaches to {pid}")
            yield tracer
        finally:
            tracer.terminate()


@contextlib.contextmanager
def inject_system_call_fault(cluster, process_id, calls, fault, paths=()):
    """Apply a `fault` of strace, such as error=EIO, to the process's `calls`: all of them, or those on `paths`."""
    if not has_strace():
        pytest.skip("needs strace and the permission to attach it")
    cluster.has_injected_fault = True
    options = ["-e", f"trace={calls}", "-e", f"inject={calls}:{fault}", *(f"--trace-path={path}" for path in paths)]
    with attach_strace(cluster.get_pid(process_id), options) as tracer:
        assert tracer.poll() is None, f"strace cannot attach to {process_id}"
        yield tracer


def inject_read_errors(cluster, process_id, paths):
    """Within the returned context, the process's reads of the files at `paths` fail with EIO."""
    assert paths
    return inject_system_call_fault(cluster, process_id, READ_CALLS, "error=EIO", paths)


def stall_fsync(cluster, process_id):
    """Within the returned context, no fsync of the process returns."""
    return inject_system_call_fault(cluster, process_id, SYNC_CALLS, "delay_enter=1000s")


def mount_small_disks(cluster, process_ids, size, subdirectories=("",)):
    """Restart the processes, each with its data on a tmpfs of `size`, such as "12m", in a private namespace.

    Each of `subdirectories` gets its own. It ends with these processes, and leaves an empty directory.
    See get_mounted_directory.
    """
    if not has_mount_namespaces():
        pytest.skip("cannot mount tmpfs in a user namespace")
    directories = []
    for process_id in process_ids:
        cluster.run_command("cluster", "stop", process_id)
        for subdirectory in subdirectories:
            directory = cluster.get_data_directory(process_id) / subdirectory
            directories += [directory, directory.rename(cluster.create_path())]
            directory.mkdir(mode=0o700)
    command = [*UNSHARE, "sh", "-c", MOUNT_AND_RUN, "sh", size, *directories, "--"]
    subprocess.run([*command, *cluster.build_command("cluster", "up")], env=cluster.environment, check=True)
    cluster.get_status()


def get_mounted_directory(cluster, process_id):
    """Return a path to the data directory as the running process sees it."""
    return Path(f"/proc/{cluster.get_pid(process_id)}/root{cluster.get_data_directory(process_id)}")


def resize_disk(cluster, process_id, size):
    """Give a disk from mount_small_disks another `size`."""
    prefix = ["nsenter", "--user", "--mount", "--preserve-credentials", f"--target={cluster.get_pid(process_id)}"]
    subprocess.run([*prefix, "mount", "-o", f"remount,size={size}", cluster.get_data_directory(process_id)], check=True)


def fill_disk(cluster, process_id, free_bytes=0, subdirectory=""):
    """Leave `free_bytes` on a disk from mount_small_disks. Return the file that occupies the rest."""
    path = get_mounted_directory(cluster, process_id) / subdirectory / "filler"
    assert path.parent.stat().st_dev != cluster.directory.stat().st_dev, f"{process_id} has no disk of its own"
    path.unlink(missing_ok=True)
    try:
        path.write_bytes(bytes(max(0, shutil.disk_usage(path.parent).free - free_bytes)))
    except OSError as error:  # The process can take the last blocks first.
        if error.errno != errno.ENOSPC or free_bytes > 0:
            raise
    return path


def limit_free_space(cluster, free_bytes):
    """Call fill_disk for every worker, and wait until the leader knows the result."""
    for worker_id in cluster.list_process_ids("worker"):
        fill_disk(cluster, worker_id, free_bytes)

    def is_reported():
        workers = cluster.run_json("storage", "status")["workers"]
        return all(abs(worker["free_disk_bytes"] - free_bytes) <= 32 << 10 for worker in workers)

    wait_until(is_reported, f"the workers report free_disk_bytes={free_bytes}")


def run_in_mount_namespace(cluster, process_id, *arguments):
    """Run a command in the namespace of a process from mount_small_disks."""
    command = ["nsenter", f"--target={cluster.get_pid(process_id)}", "--user", "--mount", "--preserve-credentials"]
    subprocess.run([*command, *arguments], check=True)


def unmount_disk(cluster, process_id):
    """Remove a disk from mount_small_disks under its running process."""
    run_in_mount_namespace(cluster, process_id, "umount", "--lazy", cluster.get_data_directory(process_id))


@contextlib.contextmanager
def hide_data_directory(cluster, process_id, subdirectory=""):
    """Within the context, the data directory of the running process, or its `subdirectory`, has the yielded path."""
    directory = cluster.get_data_directory(process_id) / subdirectory
    hidden_directory = directory.rename(cluster.create_path())
    try:
        yield hidden_directory
    finally:
        hidden_directory.rename(directory)


def start_on_small_disks(start_cluster, worker_count, worker_bytes, disk_count=1, **keywords):
    """Return a cluster in which the `disk_count` disks of each worker have `worker_bytes` together."""
    cluster = start_cluster(worker_count, options=["--disks", disk_count] * (disk_count > 1), **keywords)
    names = [f"disk-{index}" for index in range(disk_count)] if disk_count > 1 else [""]
    mount_small_disks(cluster, cluster.list_process_ids("worker"), str(worker_bytes // disk_count), names)
    return cluster
