"""Seeded faults of machines and processes under load.

As a program: `schedule.py DIRECTORY SEED FAULT_COUNT [isolated]`, where `isolated` states that it runs in user and
network namespaces of its own, which allow partitions and machine-local export directories.
"""

import contextlib
import itertools
import json
import re
import signal
import subprocess
import sys
import time
from operator import itemgetter
from random import Random

from independent.driver import wait_until
from independent.machines import open_deployment
from independent.workload import STORAGE_SETTINGS, Workload

# The workers of each machine, the number of machines with a coordinator and an etcd member, and the number of racks.
LAYOUTS = [
    ([1] * 7, 3, 0), ([1, 1], 1, 0), ([2, 1, 2], 3, 0), ([0, 2, 1, 2], 1, 0), ([1] * 6, 1, 0),
    ([0, 0, 0, 2, 1, 1, 1], 3, 0), ([1] * 6, 3, 3), ([1] * 8, 3, 4),
]  # fmt: skip
CONTROL_PATTERNS = ("metadata-*", "coordinator-*")


class Schedule:
    """Each fault starts on a healthy cluster, destroys the data of one failure domain at most, and undoes itself."""

    def __init__(self, deployment, workload, random):
        self.deployment, self.workload, self.random = deployment, workload, random
        self.controls = list(range(deployment.control_count))
        self.copies = {}  # Earlier copies of each machine's disk.
        self.outages = []  # (start time, end time) of each loss of the catalog. Only then may a call fail.

    def pick_machines(self, count=None):
        """Return `count` machines, or a random number. Half of the time, the two leaders' machines come first."""
        machines = self.deployment.list_machines()
        self.random.shuffle(machines)
        if self.random.random() < 0.5:
            machines = list(dict.fromkeys(self.deployment.list_leader_machines() + machines))
        return machines[: count or self.random.randint(1, len(machines))]

    def pick_copy(self, machine):
        """Return an earlier copy of a disk, or None for an empty disk."""
        return self.random.choice([None, *self.copies.get(machine, [])[-3:]])

    def hold_fault(self, machines):
        """Wait a few seconds. If the cluster must serve without `machines`, wait for an ingest and a batch too."""
        time.sleep(self.random.uniform(1, 4))
        worker_machine_count = sum(count > 0 for count in self.deployment.worker_counts)
        is_one_domain = set(machines) <= set(self.deployment.list_failure_domain(machines[0]))
        if is_one_domain and machines != self.controls and worker_machine_count > 2:
            self.workload.ingest_batch()
            self.workload.run_batch(is_streaming=False)

    def kill_machines(self):
        machines = self.pick_machines(self.random.choice([1, None]))
        self.deployment.kill_machines(machines)
        self.hold_fault(machines)
        self.deployment.start_machines(machines)

    def kill_most_workers(self):
        machines = self.pick_machines(len(self.deployment.list_machines()) - 1)
        self.deployment.signal_machines(machines, signal.SIGKILL, "worker-*")
        time.sleep(self.random.uniform(1, 4))
        self.deployment.start_machines(machines)

    def pause_machines(self):
        machines = self.pick_machines(self.random.choice([1, 2]))
        with self.deployment.pause_machines(machines):
            self.hold_fault(machines)

    def pause_workers_briefly(self):
        for _ in range(6):
            with self.deployment.pause_machines(self.pick_machines(1), "worker-*"):
                time.sleep(self.random.uniform(0.5, 2.5))
            time.sleep(self.random.uniform(0, 1))

    def partition_machines(self):
        machines = self.pick_machines(self.random.choice([1, 2]))
        with self.deployment.partition_machines(machines):
            self.hold_fault(machines)

    def restart_without_one_machine(self):
        machines = self.pick_machines(len(self.deployment.list_machines()))
        self.deployment.kill_machines(machines)
        self.deployment.start_machines(machines[1:])
        if machines[:1] != self.controls:  # A cold start waits for every etcd member and recorder. Nothing may be lost.
            status, report, _ = self.deployment.run_json("cluster", "recover", "--force")
            assert status == 0 and not report["is_metadata_replaced"] and not report["was_rebuilt"], report
        self.hold_fault(machines[:1])
        self.deployment.start_machines(machines[:1])

    def replace_domain_disks(self):
        machines = self.deployment.list_failure_domain(*self.pick_machines(1))
        start_time = time.monotonic()
        self.deployment.kill_machines(machines)
        if self.deployment.rack_count:
            self.hold_fault(machines)
        for machine in machines:
            self.deployment.replace_disk(machine, self.pick_copy(machine))
        self.deployment.start_machines(machines)
        if machines == self.controls:
            self.recover_catalog(start_time)

    def pick_process(self, role):
        return self.random.choice(self.deployment.list_ids(role))

    def list_leaders(self):
        return [name for name, process in self.deployment.processes.items() if process["is_leader"]]

    def restart_processes(self, process_ids, is_wiped=False):
        """Kill processes, but not the others of their machines, and start them in a random order."""
        deployment = self.deployment
        for name in process_ids:
            deployment.signal_machines([deployment.get_machine(name)], signal.SIGKILL, name)
        time.sleep(self.random.uniform(1, 4))
        for name in self.random.sample(process_ids, len(process_ids)):
            if is_wiped:
                deployment.replace_disk(deployment.get_machine(name), None, [name])
            deployment.start_process(deployment.get_machine(name), name)

    def kill_leaders(self):
        self.restart_processes([*self.list_leaders(), self.pick_process("worker"), self.pick_process("exporter")])

    def wipe_processes(self):
        roles = ["worker", "coordinator", "metadata"][: 3 if len(self.controls) > 1 else 2]
        self.restart_processes(list(map(self.pick_process, roles)), is_wiped=True)

    def pause_leaders(self):
        workers = self.random.sample(self.deployment.list_ids("worker"), 2)
        with contextlib.ExitStack() as stack:
            for name in [*self.list_leaders(), *workers, self.pick_process("exporter")]:
                stack.enter_context(self.deployment.pause_machines([self.deployment.get_machine(name)], name))
            time.sleep(self.random.uniform(1, 4))

    def lose_catalog(self):
        """Some machines miss the last changes. They return first, with every etcd member and coordinator old."""
        workers = [machine for machine in self.pick_machines() if machine not in self.controls]
        self.deployment.kill_machines(workers)
        time.sleep(self.random.uniform(2, 5))
        start_time = time.monotonic()
        others = [machine for machine in self.deployment.list_machines() if machine not in self.controls + workers]
        self.deployment.kill_machines(self.controls + others)
        for machine in self.controls:
            self.deployment.replace_disk(machine, self.pick_copy(machine), CONTROL_PATTERNS)
        self.deployment.start_machines(workers + self.controls)
        time.sleep(self.random.uniform(0, 8))
        self.deployment.start_machines(others)
        self.recover_catalog(start_time)

    def recover_catalog(self, start_time):
        time.sleep(self.random.uniform(0, 4))
        self.deployment.require_success("cluster", "recover")
        self.outages.append((start_time, time.monotonic()))

    def replace_machine(self):
        """Add a machine, and decommission the workers of another."""
        deployment = self.deployment
        machine = self.random.choice([machine for machine, count in enumerate(deployment.worker_counts) if count])
        deployment.worker_counts.append(self.random.choice([1, 2]))
        deployment.write_configuration()
        deployment.start_machines([len(deployment.worker_counts) - 1])
        deployment.wait_until_healthy()
        worker_ids = deployment.list_worker_ids(machine)
        deployment.require_success("cluster", "decommission", *worker_ids)
        deployment.kill_machines([machine])
        deployment.worker_counts[machine] = 0
        if machine in self.controls:
            for role in ("metadata", "coordinator"):
                deployment.start_process(machine, f"{role}-{machine}")
        wait_until(lambda: deployment.run_json("cluster", "decommission", *worker_ids)[1], itemgetter("is_removed"))
        deployment.write_configuration()
        deployment.processes.clear()  # The next status lists those that remain.

    def inject_faults(self, fault_count, has_partitions):
        faults = [self.kill_machines, self.pause_machines, self.pause_workers_briefly, self.replace_domain_disks]
        faults += [self.kill_most_workers, self.restart_without_one_machine, self.replace_machine]
        faults += [self.partition_machines] * has_partitions
        self.random.shuffle(faults)
        process_faults = itertools.cycle(
            self.random.sample([self.kill_leaders, self.wipe_processes, self.pause_leaders], 3)
        )
        for index, fault in zip(range(fault_count), itertools.cycle(faults)):
            for machine in self.deployment.list_machines() if index % 2 == 0 else []:
                self.copies.setdefault(machine, []).append(self.deployment.copy_disk(machine))
            for step in (fault, self.lose_catalog if index % 3 == 1 else next(process_faults)):
                self.deployment.wait_until_healthy()
                self.deployment.check_peak_memory()
                print(f"time={time.monotonic():.1f} fault={step.__name__}", file=sys.stderr)
                step()
        self.deployment.wait_until_healthy()


def check_logs(directory):
    """A restart can hide a crash, and a replica or a retry can hide damaged bytes. No fault here causes either."""
    log = "".join(path.read_text() for path in directory.glob("machine-*/logs/*.log"))
    assert not re.findall(r"(?:level=critical|terminate called|free\(\)|malloc).*", log)
    assert not re.findall(r"(?:checksum|corrupt|malformed|cannot decode).*", log)
    # A copy that is moved to another worker can be deleted after a scan of it was assigned.
    assert not [error for error in re.findall(r"segment_unreadable.*", log) if "No such file" not in error]


def run_schedule(directory, seed, fault_count, is_isolated):
    has_local_exports = is_isolated and seed % 5 != 4
    with open_deployment(directory, *LAYOUTS[seed % len(LAYOUTS)], has_local_exports=has_local_exports) as deployment:
        if seed % 3 != 2:
            deployment.require_success("storage", "configure", *STORAGE_SETTINGS)
        workload = Workload(deployment, deployment.export_root, seed, flow_count=400_000)
        schedule = Schedule(deployment, workload, Random(seed))
        with workload.run_clients():
            schedule.inject_faults(fault_count, has_partitions=is_isolated)
        print(json.dumps(workload.history.summarize_calls()))
        workload.check_history()
    workload.history.check_availability(schedule.outages)
    check_logs(deployment.directory)


if __name__ == "__main__":
    if is_isolated := len(sys.argv) > 4:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_schedule(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), is_isolated)
