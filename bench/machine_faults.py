"""Injects a schedule of the simulation's faults into a throttled local cluster."""

import contextlib
import os
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.cluster import LocalCluster
from bench.fault_schedule import ScheduledFault
from bench.throttles import Device, Throttles
from bench.worker_faults import SLOW_PERIOD_SECONDS, SLOW_SPEED, wait_until_up


class MachineFaults:
    """A fault affects a worker together with its machine's exporter. An instance serves one schedule."""

    def __init__(self, cluster: LocalCluster, throttles: Throttles) -> None:
        self.cluster = cluster
        self.throttles = throttles
        self.stop_event = threading.Event()
        self.locks = {machine: threading.Lock() for machine in throttles.disks}
        self.process_ids = defaultdict[str, list[str]](list)
        for process in cluster.list_processes():
            self.process_ids[process["machine"]].append(process["id"])
            if process["role"] == "coordinator" and process["is_leader"]:
                self.leader_id = process["id"]

    def signal_processes(self, process_ids: list[str], signal_number: int) -> None:
        for process_id in process_ids:
            pid_path = self.cluster.cluster_directory / f"run/{process_id}.pid"
            os.kill(int(pid_path.read_text().split()[0]), signal_number)

    def crash_processes(self, process_ids: list[str], seconds: float) -> None:
        self.signal_processes(process_ids, signal.SIGKILL)
        self.stop_event.wait(seconds)
        for process_id in process_ids:
            self.cluster.run_command("cluster", "start", process_id)

    def pause_processes(self, process_ids: list[str], seconds: float) -> None:
        self.signal_processes(process_ids, signal.SIGSTOP)
        self.stop_event.wait(seconds)
        self.signal_processes(process_ids, signal.SIGCONT)

    def slow_processes(self, process_ids: list[str], seconds: float) -> None:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time and not self.stop_event.wait(SLOW_SPEED * SLOW_PERIOD_SECONDS):
            self.pause_processes(process_ids, (1 - SLOW_SPEED) * SLOW_PERIOD_SECONDS)

    def slow_devices(self, devices: list[Device], seconds: float) -> None:
        rates = [device.bytes_per_second for device in devices]
        for device in devices:
            device.bytes_per_second = round(SLOW_SPEED * device.bytes_per_second)
        self.stop_event.wait(seconds)
        for device, rate in zip(devices, rates, strict=True):
            device.bytes_per_second = rate

    def run_fault(self, fault: ScheduledFault) -> None:
        seconds = threading.TIMEOUT_MAX if fault.duration_seconds is None else fault.duration_seconds
        if fault.kind == "leader_crash":
            return self.crash_processes([self.leader_id], seconds)
        machine = list(self.locks)[fault.worker_index]
        process_ids, link = self.process_ids[machine], self.throttles.links[machine]
        with self.locks[machine]:  # The restart after an earlier crash can be late.
            match fault.kind:
                case "crash":
                    self.crash_processes(process_ids, seconds)
                case "pause":
                    self.pause_processes(process_ids, seconds)
                case "slow_cpu":
                    self.slow_processes(process_ids, seconds)
                case "slow_disk":
                    self.slow_devices([self.throttles.disks[machine]], seconds)
                case "slow_link":
                    self.slow_devices([link.send_device, link.receive_device], seconds)

    @contextlib.contextmanager
    def inject_schedule(self, faults: list[ScheduledFault]) -> Iterator[None]:
        """All faults end with the block, also the permanent ones. Then wait until all processes are up."""
        start_time = time.monotonic()

        def start_faults() -> None:
            futures = []
            for fault in faults:
                if self.stop_event.wait(start_time + fault.start_seconds - time.monotonic()):
                    break
                futures.append(executor.submit(self.run_fault, fault))
            for future in futures:
                future.result()

        with ThreadPoolExecutor(len(faults) + 1) as executor:
            schedule = executor.submit(start_faults)
            try:
                yield
            finally:
                self.stop_event.set()
                schedule.result()
        wait_until_up(self.cluster)
