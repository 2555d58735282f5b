"""One seeded history of every kind of dataset change, job and export, under faults of disks, machines and racks.

Every call must succeed and match the model. The seed fixes each client's choices, but not their interleaving.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from support.minio import Minio

from bench.minio import make_aws_environment
from independent.combined_clients import Readers, Recorder, Writers
from independent.driver import PROGRAM
from independent.machines import Deployment
from independent.schedule import Schedule, check_logs
from independent.workload import STORAGE_SETTINGS

# The arguments of Deployment: the workers of each machine, the number of control hosts, and the number of racks.
LAYOUTS = [([1] * 6, 3, 3), ([1] * 4, 3, 0), ([1, 1, 2, 1, 1], 3, 4)]
PLAN_FAILPOINTS = {
    "sort.force_windows": 0.7, "sort.force_large_windows": 0.4, "grouping.force_probe": 0.4,
    "sort.force_threads": 0.6, "sort.force_refinement": 0.2, "sort.force_spill": 0.15,
    "sort.force_fragments": 0.7, "part.deny_fragment_memory": 0.3,
}  # fmt: skip


class DiskDeployment(Deployment):
    disk_count = 0

    def list_disks(self, machine):
        return [self.get_directory(machine) / f"data/disk-{index}" for index in range(self.disk_count)]

    def format_host_line(self, machine):
        disks = f" disks={','.join(map(str, self.list_disks(machine)))}" * bool(self.disk_count)
        return f"{super().format_host_line(machine).rstrip()}{disks}\n"

    def write_configuration(self):
        super().write_configuration()
        for machine in self.list_machines():
            for directory in self.list_disks(machine):
                directory.mkdir(mode=0o700, parents=True, exist_ok=True)


class CombinedSchedule(Schedule):
    def __init__(self, recorder, steps, random):
        super().__init__(recorder.deployment, None, random)
        self.recorder, self.steps, self.stop_event = recorder, steps, threading.Event()
        self.step_locks = {step: threading.Lock() for step in steps}
        self.step_counts = dict.fromkeys(steps, 0)

    def repeat_step(self, step, random):
        try:
            while not self.stop_event.wait(random.uniform(0.2, 2)):
                with self.step_locks[step]:
                    step(random)
                self.step_counts[step] += 1
        except Exception:
            traceback.print_exc()
            self.stop_event.set()
            raise

    def hold_fault(self, machines):
        """Wait a few seconds. Half of the faults of one failure domain last until every reader and ingest advances."""
        time.sleep(self.random.uniform(1, 4))
        if set(machines) <= set(self.deployment.list_failure_domain(machines[0])) and self.random.random() < 0.5:
            # `dataset compact` waits for missing copies, and fails after 60 s.
            counts, deadline = dict(self.step_counts), time.monotonic() + 30
            while time.monotonic() < deadline and any(self.step_counts[step] == counts[step] for step in counts):
                time.sleep(0.2)

    def fail_disk(self):
        directory = self.random.choice(self.deployment.list_disks(machine := self.pick_machines(1)[0]))
        hidden_directory = directory.rename(self.deployment.create_path())
        self.hold_fault([machine])
        if self.random.random() < 0.5:
            hidden_directory.rename(directory)
        else:
            shutil.rmtree(hidden_directory, ignore_errors=True)
            directory.mkdir(mode=0o700)
        time.sleep(5)  # Workers probe their disks every 2 s.

    def partition_leader_domain(self):
        machines = self.deployment.list_failure_domain(self.random.choice(self.deployment.list_leader_machines()))
        with self.deployment.partition_machines(machines):
            self.hold_fault(machines)

    def restart_exporters(self):
        for machine in self.pick_machines(2):
            self.deployment.signal_machines([machine], signal.SIGKILL, "exporter-*")
            self.hold_fault([machine])
            self.deployment.start_machines([machine])

    def stop_exporting_machine(self):
        """A running export computes a machine's parts again once it has been down for 15 s."""
        self.deployment.kill_machines(machines := self.pick_machines(1))
        time.sleep(20)
        self.deployment.start_machines(machines)

    def lose_idle_catalog(self):
        """`cluster recover` discards running batches, so this waits until no client has a call."""
        with contextlib.ExitStack() as stack:
            for lock in self.step_locks.values():
                stack.enter_context(lock)
            self.lose_catalog()

    def recover_catalog(self, start_time):
        """Until its recovery, an old catalog must not be served."""
        command = self.recorder.build_command(["dataset", "describe", "flows", "--json"], "admin")
        with contextlib.suppress(subprocess.TimeoutExpired, subprocess.CalledProcessError):
            reply = json.loads(subprocess.run(command, capture_output=True, timeout=4, check=True).stdout)
            snapshot = self.recorder.get_snapshot(self.recorder.acknowledged_sequence)
            assert reply["record_count"] == len(snapshot.select_rows(None)), reply
        super().recover_catalog(start_time)

    def run_history(self, seconds):
        faults = [self.kill_machines, self.pause_machines, self.pause_workers_briefly, self.partition_machines]
        faults += [self.kill_leaders, self.pause_leaders, self.partition_leader_domain, self.restart_exporters]
        faults += [self.replace_domain_disks, self.fail_disk, self.stop_exporting_machine] * 2 + [
            self.lose_idle_catalog
        ]
        deployment, deadline = self.deployment, time.monotonic() + seconds
        with ThreadPoolExecutor(len(self.steps)) as executor:
            clients = [executor.submit(self.repeat_step, step, Random(self.random.random())) for step in self.steps]
            try:
                while time.monotonic() < deadline and not self.stop_event.wait(self.random.uniform(1, 5)):
                    (machine,) = self.pick_machines(1)
                    for directory in self.copies.get(machine, []):
                        shutil.rmtree(directory)
                    self.copies[machine] = [deployment.copy_disk(machine)]
                    for path in self.copies[machine][0].glob("metadata-*/**/wal/*"):  # etcd preallocates 64 MB each.
                        subprocess.run(["fallocate", "--dig-holes", path], check=False)
                    fault = self.random.choice(faults)
                    self.recorder.record_event(fault=fault.__name__)
                    self.recorder.counts[f"fault {fault.__name__}"] += 1
                    fault()
                    self.recorder.record_event(ended_fault=fault.__name__)
                    deployment.wait_until_healthy()
                    deployment.check_peak_memory()
            finally:
                self.stop_event.set()
        for client in clients:
            client.result()


def run_check(deployment, minio, options):
    random, recorder = Random(options.seed), Recorder(deployment)
    writers = Writers(recorder, minio)
    memory_mib, thread_count = random.choice([(48, 2), (128, 2), (128, 8), (256, 2), (512, 4)])
    deployment.init_options = ["--memory", f"{memory_mib}MiB", "--threads", thread_count]
    if options.old_program:
        deployment.program = options.old_program
        deployment.write_configuration()
        deployment.start_machines(deployment.list_machines())
        deployment.wait_until_healthy()
        writers.load_dataset(random, options.rows // 2)
        deployment.kill_machines(deployment.list_machines())
    deployment.program, deployment.disk_count = PROGRAM, 4
    deployment.init_options += ["--export-root", "s3://lake"]
    deployment.write_configuration()
    deployment.start_machines(deployment.list_machines())
    deployment.wait_until_healthy()
    for role in ("read", "ingest"):
        recorder.role_directories[role] = deployment.directory / role
        recorder.run_json("token", "create", role, "--role", role, "--output", deployment.directory / role)
    if random.random() < 0.7:
        recorder.run_json("storage", "configure", *STORAGE_SETTINGS)
    writers.load_dataset(random, options.rows // (2 if options.old_program else 1))
    writers.put_table(random)
    deployment.wait_until_healthy()
    readers = Readers(recorder, minio, random)
    steps = [writers.change_ingests, writers.extend_spool, writers.maintain_dataset]
    steps += [readers.run_night, readers.run_full_batch, readers.run_query]
    try:
        CombinedSchedule(recorder, steps, random).run_history(options.seconds)
        readers.run_night(random)
        readers.run_full_batch(random)
    finally:
        print(json.dumps(recorder.counts, sort_keys=True), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--old-program", type=Path, help="the `tercet` of 0.3.1, which then stores half of the rows")
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.is_isolated:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *sys.orig_argv, "--is-isolated"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    layout = LAYOUTS[options.seed % len(LAYOUTS)]
    deployment = DiskDeployment(options.directory, *layout, has_local_exports=options.seed % 5 != 4)
    failpoint_directory, random = options.directory / "failpoints", Random(f"failpoints {options.seed}")
    failpoint_directory.mkdir()
    for name, probability in PLAN_FAILPOINTS.items():
        if random.random() < probability:
            (failpoint_directory / name).write_text("enable")
    minio = Minio(options.directory)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(make_aws_environment(minio.address), TERCET_FAILPOINT_DIRECTORY=str(failpoint_directory))
    minio.start_server()
    try:
        run_check(deployment, minio, options)
    finally:
        minio.kill_server()
        deployment.kill_machines(deployment.started_machines)
    check_logs(deployment.directory, "an output is missing or corrupt")  # A reader can notice a failed disk first.


if __name__ == "__main__":
    main()
