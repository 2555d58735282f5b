"""A deployment with mutual TLS whose machines are loopback addresses, and faults of whole machines."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from random import SystemRandom

from independent.driver import Driver, build_target_prefix, wait_until
from independent.exports import ExportRoot


def list_running_threads(process_group_ids):
    """Return the /proc paths of the threads in `process_group_ids` that have neither stopped nor exited."""
    paths = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if os.getpgid(int(pid)) in process_group_ids:
                paths += Path(f"/proc/{pid}/task").iterdir()

    def is_running(path):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return (path / "stat").read_text().rpartition(")")[2].split()[0] not in "TtZX"

    return list(filter(is_running, paths))


class Deployment(Driver):
    """A machine is an index into `worker_counts`. The first `control_count` also run a coordinator and etcd.

    If `rack_count` is not 0, machine `i` is in rack `i % rack_count`.
    With `has_local_exports`, which needs a user namespace, each machine mounts its own directory as the export root.
    """

    def __init__(self, directory, worker_counts, control_count, rack_count, has_local_exports):
        super().__init__(directory)
        self.has_local_exports = has_local_exports
        self.export_root = ExportRoot(self.directory / "exports", f"{self.directory.as_uri()}/exports-{{machine}}")
        self.export_root.path.mkdir()
        self.worker_counts, self.control_count, self.rack_count = list(worker_counts), control_count, rack_count
        self.network = f"127.{SystemRandom().randint(1, 254)}.{SystemRandom().randint(0, 255)}"
        self.started_machines = set()
        self.init_options = ["--memory", "32MiB", "--threads", 2]

    def get_address(self, machine):
        return f"{self.network}.{machine + 1}"

    def get_directory(self, machine):
        return self.directory / f"machine-{machine}"

    def list_machines(self):
        return [machine for machine, count in enumerate(self.worker_counts) if count or machine < self.control_count]

    def list_worker_ids(self, machine):
        return [
            name for name in self.list_ids("worker") if self.processes[name]["machine"] == self.get_address(machine)
        ]

    def get_machine(self, process_id):
        return int(self.processes[process_id]["machine"].rpartition(".")[2]) - 1

    def list_leader_machines(self):
        addresses = {process["machine"] for process in self.processes.values() if process["is_leader"]}
        return [machine for machine in range(self.control_count) if self.get_address(machine) in addresses]

    def list_failure_domain(self, machine):
        """Return the machines of the rack of `machine`, or only `machine` in a deployment without racks."""
        if not self.rack_count:
            return [machine]
        return [other for other in self.list_machines() if other % self.rack_count == machine % self.rack_count]

    def format_host_line(self, machine):
        rack = f" rack=rack-{machine % self.rack_count}" if self.rack_count else ""
        return f"{self.get_address(machine)} workers={self.worker_counts[machine]}{rack}\n"

    def write_configuration(self):
        host_list_path = self.create_path()
        host_list_path.write_text("".join(map(self.format_host_line, self.list_machines())))
        options = [*self.init_options, "--coordinators", self.control_count]
        self.require_success("cluster", "init", host_list_path, *options, "--export-root", self.export_root.path)
        for machine in self.list_machines():
            source_directory = self.cluster_directory / "hosts" / self.get_address(machine)
            ignore = shutil.ignore_patterns("data") if self.get_directory(machine).exists() else None
            shutil.copytree(source_directory, self.get_directory(machine), ignore=ignore, dirs_exist_ok=True)

    def get_command_options(self, machine):
        """Return the options of run_command for a command that starts processes of `machine`."""
        prefix = build_target_prefix(machine)
        if self.has_local_exports:
            directory = self.directory / f"exports-{self.get_address(machine)}"
            directory.mkdir(exist_ok=True)
            script = 'mount --bind "$0" "$1" && shift && exec "$@"'
            prefix += ["unshare", "--mount", "sh", "-c", script, directory, self.export_root.path]
        return {"cluster_directory": self.get_directory(machine), "prefix": prefix}

    def start_machines(self, machines):
        for machine in machines:
            self.started_machines.add(machine)
            reply = self.run_command("cluster", "up", **self.get_command_options(machine))
            assert reply.returncode == 0 or "cluster recover" in reply.stderr, reply.stderr

    def start_process(self, machine, process_id):
        self.require_success("cluster", "start", process_id, **self.get_command_options(machine))

    def signal_machines(self, machines, signal_number, pattern="*"):
        """Signal the processes of `machines` whose ID matches `pattern`, and their children. Return their PIDs."""
        pids = []
        for path in (path for machine in machines for path in self.get_directory(machine).glob(f"run/{pattern}.pid")):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                pid, start_ticks, _ = path.read_text().split()
                if Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19] == start_ticks:
                    (os.killpg if path.name.startswith("metadata") else os.kill)(int(pid), signal_number)
                    pids.append(int(pid))
        return pids

    def kill_machines(self, machines):
        self.signal_machines(machines, signal.SIGKILL)
        for machine in machines:
            self.require_success("cluster", "down", cluster_directory=self.get_directory(machine))

    @contextlib.contextmanager
    def pause_machines(self, machines, pattern="*"):
        pids = self.signal_machines(machines, signal.SIGSTOP, pattern)
        try:
            yield pids
        finally:
            self.signal_machines(machines, signal.SIGCONT, pattern)

    @contextlib.contextmanager
    def partition_machines(self, machines):
        """Drop the packets to and from `machines`. Needs a network namespace of this process's own."""
        addresses = ", ".join(map(self.get_address, machines))
        rules = f"""
            add table ip partition
            add chain ip partition input {{ type filter hook input priority 0; }}
            add rule ip partition input ip saddr {{ {addresses} }} ip daddr != {{ {addresses} }} drop
            add rule ip partition input ip daddr {{ {addresses} }} ip saddr != {{ {addresses} }} drop
        """
        subprocess.run(["nft", "--file", "-"], input=rules + "\n", text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table ip partition"], check=True)

    def copy_disk(self, machine):
        """Return a copy of a running machine's data, as a snapshot of its disk would be."""
        with self.pause_machines([machine]) as pids:
            time.sleep(0.1)  # The minimum duration of the pause.
            # Each server leads a process group. A thread stops only after its current system call.
            wait_until(lambda: list_running_threads(pids), lambda paths: not paths)
            return shutil.copytree(self.get_directory(machine) / "data", self.create_path())

    def replace_disk(self, machine, copy_directory, patterns=("*",)):
        """Replace the data directories that match `patterns` by their copies, or by empty ones if that is None."""
        for directory in [path for pattern in patterns for path in self.get_directory(machine).glob(f"data/{pattern}")]:
            shutil.rmtree(directory)
            directory.mkdir(mode=0o700)
            if copy_directory and (copy_directory / directory.name).exists():
                shutil.copytree(copy_directory / directory.name, directory, dirs_exist_ok=True)


@contextlib.contextmanager
def open_deployment(directory, worker_counts, control_count, rack_count=0, *, has_local_exports):
    deployment = Deployment(directory, worker_counts, control_count, rack_count, has_local_exports)
    try:
        deployment.write_configuration()
        deployment.start_machines(deployment.list_machines())
        deployment.wait_until_healthy()
        yield deployment
    finally:
        deployment.kill_machines(deployment.started_machines)
