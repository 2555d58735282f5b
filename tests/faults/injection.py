"""Each injector is a context manager: the fault starts on entry, and the process is working again after exit."""

import contextlib
import math
import os
import random
import shutil
from pathlib import Path

import numpy as np
from support.cluster import read_process_state, wait_until
from support.disks import hide_data_directory, inject_read_errors, stall_fsync
from support.removed_workers import list_members, run_server


def resolve_targets(cluster, name):
    """Return the IDs of the processes that `name` stands for now."""
    if name in ("leader", "etcd-leader"):
        return [cluster.wait_for_leader("coordinator" if name == "leader" else "metadata")]
    if name == "standby":
        return [process["id"] for process in cluster.list_processes("coordinator") if not process["is_leader"]]
    return [
        process_id for process_id, process in cluster.known_processes.items() if name in (process_id, process["role"])
    ]


def stop_process(cluster, process_id):
    """Kill the process, and wait until its supervisor, if it has one, no longer uses the data directory."""
    supervisor_pid = cluster.get_process(process_id).get("supervisor_pid")
    cluster.kill_process(process_id)
    wait_until(lambda: read_process_state(supervisor_pid) is None, f"the supervisor of {process_id} exits")


@contextlib.contextmanager
def kill_process(cluster, process_id):
    stop_process(cluster, process_id)
    yield
    cluster.start_process(process_id)


@contextlib.contextmanager
def kill_all_processes(cluster, process_id):
    process_ids = cluster.list_process_ids(None)
    cluster.pause_processes(process_ids)
    for other_id in process_ids:
        cluster.kill_process(other_id)
    yield
    cluster.run_command("cluster", "up")
    cluster.get_status()


@contextlib.contextmanager
def pause_process(cluster, process_id):
    cluster.pause_process(process_id)
    yield
    cluster.resume_process(process_id)


@contextlib.contextmanager
def restore_empty_disk(cluster, process_id):
    with kill_process(cluster, process_id):
        cluster.replace_data_directory(process_id)
        yield


def get_backup_directory(cluster, process_id):
    return cluster.directory / f"backup-{process_id}"


def create_backup(cluster, process_id):
    with pause_process(cluster, process_id):
        cluster.copy_data_directory(process_id).rename(get_backup_directory(cluster, process_id))


@contextlib.contextmanager
def restore_old_disk(cluster, process_id):
    with kill_process(cluster, process_id):
        cluster.replace_data_directory(process_id, get_backup_directory(cluster, process_id))
        yield


def corrupt_directory(root_directory, seed):
    """Flip a bit in, or truncate, about half of the files."""
    generator = random.Random(seed)
    for directory, _, names in os.walk(root_directory):
        for name in (name for name in names if generator.random() < 0.5):
            with contextlib.suppress(FileNotFoundError), open(Path(directory, name), "r+b") as file:
                offset = generator.randrange(max(1, os.fstat(file.fileno()).st_size))
                if generator.random() < 0.3:
                    file.truncate(offset)
                elif byte := os.pread(file.fileno(), 1, offset):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << generator.randrange(8)]), offset)


@contextlib.contextmanager
def corrupt_files(cluster, process_id, seed):
    """Damage a running worker's files, shuffle output included."""
    corrupt_directory(cluster.get_data_directory(process_id), seed)
    yield


def fail_file_reads(cluster, process_id, fraction, seed):
    """Fail the reads of a `fraction` of a running worker's files with EIO."""
    walk = os.walk(cluster.get_data_directory(process_id))
    paths = sorted(Path(directory, name) for directory, _, names in walk for name in names)
    return inject_read_errors(cluster, process_id, random.Random(seed).sample(paths, math.ceil(fraction * len(paths))))


@contextlib.contextmanager
def lose_disk(cluster, process_id):
    """The disk vanishes under the running worker, which is restarted on an empty one."""
    with hide_data_directory(cluster, process_id):
        yield
        stop_process(cluster, process_id)
    cluster.replace_data_directory(process_id)
    cluster.start_process(process_id)


@contextlib.contextmanager
def decommission_worker(cluster, process_id):
    """Remove the worker and delete its data. It then runs again with its old configuration."""
    config_path = cluster.cluster_directory / f"config/{process_id}.json"
    old_config_path = shutil.copy(config_path, config_path.with_suffix(".old"))
    cluster.run_command("cluster", "decommission", process_id)
    cluster.replace_data_directory(process_id)
    del cluster.known_processes[process_id]
    with run_server(cluster, old_config_path):
        yield
        assert process_id not in list_members(cluster)


@contextlib.contextmanager
def corrupt_member(cluster, process_id, pattern, seed):
    """Stop every etcd member, since only then does one start on its own files. Flip bits in the files of one."""
    generator = random.Random(seed)
    with contextlib.ExitStack() as stack:
        # The member that stops last has the most recent log.
        for member_id in sorted(cluster.list_process_ids("metadata"), key=process_id.__eq__):
            stack.enter_context(kill_process(cluster, member_id))
        for path in sorted((cluster.get_data_directory(process_id) / "etcd/member").glob(pattern)):
            with path.open("r+b") as file:
                content = np.frombuffer(file.read(), np.uint8)
                for offset in generator.choices(np.flatnonzero(content), k=generator.choice([1, 20])):
                    os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << generator.randrange(8)]), offset)
        yield


def partition_process(cluster, process_id, peer_names, direction):
    peer_ids = peer_names and [peer_id for name in peer_names for peer_id in resolve_targets(cluster, name)]
    return cluster.partition_process(process_id, peer_ids, direction)


@contextlib.contextmanager
def arm_failpoint(cluster, process_id, name, action):
    """A `once` failpoint gets a few seconds to be reached before the fault's duration starts."""
    pid = cluster.get_pid(process_id)
    path = cluster.set_failpoint(name, action, process_id)
    if action.startswith("once"):
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not path.exists(), f"{process_id} reaches {name}", timeout_seconds=3)
    yield
    try:
        path.unlink()
    except FileNotFoundError:  # The process consumed the failpoint.
        if action == "once crash":
            wait_until(lambda: read_process_state(pid) is None, f"{process_id} crashes")
            cluster.start_process(process_id)
        elif action == "once pause":
            wait_until(lambda: read_process_state(pid) == "T", f"{process_id} pauses")
            cluster.resume_process(process_id)


INJECTORS = {
    "kill": kill_process,
    "kill_all": kill_all_processes,
    "pause": pause_process,
    "empty_disk": restore_empty_disk,
    "old_disk": restore_old_disk,
    "corrupt_files": corrupt_files,
    "read_errors": fail_file_reads,
    "stalled_disk": stall_fsync,
    "hidden_disk": hide_data_directory,
    "lost_disk": lose_disk,
    "decommission": decommission_worker,
    "corrupt_member": corrupt_member,
    "partition": partition_process,
    "failpoint": arm_failpoint,
}
