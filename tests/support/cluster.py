"""A local cluster with an oracle of its datasets, process faults and failpoints."""

import contextlib
import json
import os
import shutil
import signal
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bench.cluster import LocalCluster
from bench.oracle import Oracle
from support.data import REPOSITORY_DIRECTORY, set_signs

TERCET_PROGRAM = REPOSITORY_DIRECTORY / os.environ.get("TERCET_BUILD_DIRECTORY", "build-test") / "bin/tercet"
TIMEOUT_SECONDS = 300


def is_sanitized_build():
    cache_path = TERCET_PROGRAM.parents[1] / "CMakeCache.txt"
    return cache_path.exists() and "TERCET_SANITIZER:STRING=\n" not in cache_path.read_text()


def wait_until(condition, description, timeout_seconds=120, interval_seconds=0.05):
    """Poll `condition` and return its first true value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no success within timeout_seconds={timeout_seconds}: {description}")
        time.sleep(interval_seconds)
    return value


def read_stat_fields(pid):
    """Return the fields of /proc/`pid`/stat that follow the command name, or None if the process has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    if isinstance(pid, ProcessId) and fields[19] != pid.start_ticks:
        return None
    # The main thread is a zombie while the other threads still hold the process's files.
    return None if fields[0] in "ZX" and int(fields[17]) <= 1 else fields


def read_process_state(pid):
    """Return the kernel's state letter of `pid`, such as T for paused, or None if it has exited."""
    return fields[0] if (fields := read_stat_fields(pid)) else None


class ProcessId(int):
    """A PID that remembers its process's start time. A loaded host reuses a PID within seconds."""

    def __init__(self, pid):
        fields = read_stat_fields(int(pid))
        self.start_ticks = fields and fields[19]


def are_all_threads_stopped(pid):
    """Return whether each thread of `pid` has exited, or is stopped by a signal or a tracer."""
    try:
        thread_ids = os.listdir(f"/proc/{pid}/task")
    except (FileNotFoundError, ProcessLookupError):
        return True
    return all(read_process_state(thread_id) in ("T", "t", None) for thread_id in thread_ids)


def get_comparable_results(report):
    """Map each job's name to the part of its result that must not depend on the cluster."""
    return {
        job["name"]: {field: value for field, value in (job.get("result") or {}).items() if field != "part_count"}
        for job in report["jobs"]
    }


class Cluster(LocalCluster):
    def __init__(self, directory):
        super().__init__(TERCET_PROGRAM, directory, TIMEOUT_SECONDS)
        self.failpoint_directory = directory / "failpoints"
        self.failpoint_directory.mkdir(exist_ok=True)
        self.environment = os.environ | {"TERCET_FAILPOINT_DIRECTORY": str(self.failpoint_directory), "TZ": "UTC"}
        self.oracle = Oracle()
        self.tables = {}  # The records that ingest_table has stored, by dataset.
        self.commands = []
        self.known_processes = {}  # The latest status by process ID, so that a fault needs no working cluster.
        self.has_injected_fault = False

    def start_command(self, *arguments):
        self.commands.append(super().start_command(*arguments))
        return self.commands[-1]

    def get_status(self):
        status = super().get_status()
        self.known_processes |= {process["id"]: process for process in status["processes"]}
        for process in status["processes"]:
            process |= {field: ProcessId(process[field]) for field in ["pid", "supervisor_pid"] if process.get(field)}
        return status

    def close_cluster(self):
        """Stop this cluster's commands and processes, whatever their state."""
        self.clear_failpoints()
        for command in self.commands:
            command.kill()
            command.wait()
        if self.cluster_directory.exists():
            self.stop_cluster()

    def write_table(self, table):
        path = self.create_path(".parquet")
        pq.write_table(table, path)
        return path

    def ingest_table(self, dataset, table, schema, *options):
        """Ingest `table`, add its records to the oracle, and return the acknowledgement."""
        path = self.write_table(table)
        acknowledgement = self.ingest_files(dataset, [path], "--schema", self.write_schema(schema), *options)
        if not acknowledgement["duplicate"]:
            signs = table["sign"].to_numpy() if "sign" in table.column_names else 1
            table = set_signs(table.select(list(schema)), -signs if "--retract" in options else signs)
            self.tables[dataset] = pa.concat_tables([self.tables.get(dataset, table[:0]), table])
            self.oracle.set_dataset(dataset, schema, self.tables[dataset])
        return acknowledgement

    def start_batch(self, jobs, output_directory=None, seed=0):
        """Start `run` in the background; pass the process to finish_batch."""
        options = ["--output", output_directory] if output_directory else []
        return self.start_command("run", self.write_json({"seed": seed, "jobs": jobs}), "--json", *options)

    def finish_batch(self, process, expected_status=0):
        return json.loads(self.finish_command(process, expected_status).stdout)

    def run_checked_batch(self, jobs, seed=0, output_directory=None):
        """Run `jobs` with --output, check every result and exported part with the oracle, and return the report."""
        sort_directory = output_directory or self.create_path()
        is_failure_expected = any("error" in self.oracle.compute_expected(job) for job in jobs)
        report = self.run_batch(jobs, sort_directory, seed, expected_status=int(is_failure_expected))
        self.oracle.check_batch(jobs, report, sort_directory)
        if output_directory is None:
            shutil.rmtree(sort_directory, ignore_errors=True)
        return report

    def get_process(self, process_id):
        """Return the current status of one process."""
        self.get_status()
        return self.known_processes[process_id]

    def get_pid(self, process_id):
        pid = self.known_processes.get(process_id, {}).get("pid")
        return pid if read_process_state(pid) else self.get_process(process_id)["pid"]

    def check_peak_memory(self, cap_bytes, role="worker"):
        """Check that no process of `role` has reached `cap_bytes`. A sanitized build has no cap."""
        for process in [] if is_sanitized_build() else self.list_processes(role):
            assert 0 < process["peak_memory_bytes"] < cap_bytes, process

    def list_process_ids(self, role):
        return [process["id"] for process in self.list_processes(role)]

    def wait_for_leader(self, role="coordinator"):
        """Return the ID of the leading process of `role`."""
        return wait_until(
            lambda: [process["id"] for process in self.list_processes(role) if process["is_leader"]], f"a {role} leads"
        )[0]

    def wait_until_healthy(self):
        """Wait until every process is up and every segment has all its replicas."""

        def is_healthy():
            status = self.get_status()
            states = {process["state"] for process in status["processes"]}
            return states == {"up"} and status["under_replicated_segment_count"] == 0

        wait_until(is_healthy, "every process is up and no segment is under-replicated", self.timeout_seconds)

    def signal_process(self, process_id, signal_number):
        """Signal the process if it is running, and return its PID."""
        self.has_injected_fault = True
        pid = self.get_pid(process_id)
        with contextlib.suppress(ProcessLookupError):
            if pid:
                os.kill(pid, signal_number)
        return pid

    def kill_process(self, process_id):
        pid = self.signal_process(process_id, signal.SIGKILL)
        wait_until(lambda: read_process_state(pid) is None, f"{process_id} exits")

    def pause_processes(self, process_ids):
        """Send SIGSTOP to all `process_ids`, then wait until they have stopped, since delivery is asynchronous."""
        pids = [self.signal_process(process_id, signal.SIGSTOP) for process_id in process_ids]
        wait_until(lambda: all(map(are_all_threads_stopped, pids)), f"pids={pids} stop", interval_seconds=0.002)

    def pause_process(self, process_id):
        self.pause_processes([process_id])

    def resume_process(self, process_id):
        self.signal_process(process_id, signal.SIGCONT)

    def start_process(self, process_id):
        self.run_command("cluster", "start", process_id)
        self.get_status()

    def get_data_directory(self, process_id):
        return Path((self.known_processes.get(process_id) or self.get_process(process_id))["data_directory"])

    def replace_data_directory(self, process_id, backup_directory=None):
        """Give a stopped process an empty data directory, or a copy of `backup_directory`."""
        directory = self.get_data_directory(process_id)
        shutil.rmtree(directory)
        directory.mkdir(mode=0o700)
        if backup_directory:
            shutil.copytree(backup_directory, directory, dirs_exist_ok=True)

    def copy_data_directory(self, process_id):
        """Return a copy of the data directory of a stopped or paused process."""
        return shutil.copytree(self.get_data_directory(process_id), self.create_path())

    def set_failpoint(self, name, action, process_id=None):
        """Arm a failpoint (see src/base/failpoint.h) in every process or in one. Return the file that arms it."""
        path = self.failpoint_directory / (f"{name}@{self.get_pid(process_id)}" if process_id else name)
        self.has_injected_fault = True
        staging_path = self.create_path()
        staging_path.write_text(action)
        return staging_path.replace(path)

    def ignore_host_stalls(self):
        """Make the leader wait for a delayed worker, for a test that asserts the costs of a run without faults."""
        for name in [
            "membership.extend_timeout",
            "scan.skip_rebalancing",
            "round.skip_rebalancing",
            "worker.ignore_slowness",
        ]:
            self.set_failpoint(name, "enable")

    def wait_for_failpoint(self, path):
        """Wait until a process reaches the `once` failpoint that `path` arms."""
        wait_until(lambda: not path.exists(), f"a process reaches failpoint {path.name}")

    def clear_failpoints(self):
        for path in self.failpoint_directory.iterdir():
            path.unlink(missing_ok=True)
