"""Kills, pauses and slows the workers of a local cluster while a batch runs."""

import contextlib
import os
import random
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.cluster import LocalCluster
from bench.runners import TercetRunner
from bench.values import Document

SLOW_SPEED = 0.1
# Shorter than the silence after which a worker is suspect, and longer than the kernel's time slice.
SLOW_PERIOD_SECONDS = 0.2
MAX_CONCURRENT_FAULT_COUNT = 32

Fault = Callable[[str], None]


class WorkerFaults:
    """A worker has at most one fault at a time."""

    def __init__(self, cluster: LocalCluster, generator: random.Random) -> None:
        self.cluster = cluster
        self.generator = generator
        self.pids = {process["id"]: process["pid"] for process in cluster.list_processes("worker")}
        self.healthy_ids = list(self.pids)
        self.fault_count = 0

    def take_worker(self) -> str:
        return str(self.healthy_ids.pop(self.generator.randrange(len(self.healthy_ids))))

    def kill_worker(self, worker_id: str, restart_seconds: float) -> None:
        os.kill(self.pids[worker_id], signal.SIGKILL)
        time.sleep(restart_seconds)
        self.cluster.run_command("cluster", "start", worker_id)
        self.pids[worker_id] = next(
            process["pid"] for process in self.cluster.list_processes("worker") if process["id"] == worker_id
        )

    def pause_worker(self, worker_id: str, seconds: float) -> None:
        os.kill(self.pids[worker_id], signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(self.pids[worker_id], signal.SIGCONT)

    def draw_delays(self, mean_seconds: float) -> Iterator[float]:
        while True:
            yield self.generator.expovariate(1 / mean_seconds)

    @contextlib.contextmanager
    def inject_faults(self, faults: list[Fault], delays: Iterable[float], slow_worker_count: int = 0) -> Iterator[None]:
        """Start one of `faults` after each of `delays`, until the block ends. Then wait until all processes are up."""
        stop = threading.Event()

        def run_fault(fault: Fault, worker_id: str) -> None:
            fault(worker_id)
            self.healthy_ids.append(worker_id)

        def slow_worker(worker_id: str) -> None:
            while not stop.wait(SLOW_SPEED * SLOW_PERIOD_SECONDS):
                self.pause_worker(worker_id, (1 - SLOW_SPEED) * SLOW_PERIOD_SECONDS)

        def schedule_faults() -> None:
            futures = [executor.submit(run_fault, slow_worker, self.take_worker()) for _ in range(slow_worker_count)]
            for delay_seconds in delays:
                if stop.wait(delay_seconds):
                    break
                futures.append(executor.submit(run_fault, self.generator.choice(faults), self.take_worker()))
                self.fault_count += 1
            for future in futures:
                future.result()

        self.fault_count = 0
        with ThreadPoolExecutor(MAX_CONCURRENT_FAULT_COUNT) as executor:
            schedule = executor.submit(schedule_faults)
            try:
                yield
            finally:
                stop.set()
                schedule.result()
        wait_until_up(self.cluster)


def wait_until_up(cluster: LocalCluster) -> None:
    while any(process["state"] != "up" for process in cluster.list_processes()):
        time.sleep(0.5)


def run_checked_batch(
    runner: TercetRunner, faults: contextlib.AbstractContextManager[None], **fields: float
) -> Document:
    """Run and export the workload within `faults`, check its answers, and return its report."""
    jobs = runner.workload.jobs
    manifest_path = runner.cluster.write_json({"seed": runner.workload.seed, "jobs": jobs} | fields)
    runner.wait_for_replication()
    export_options = ["--distributed"] if runner.export_root else []
    with tempfile.TemporaryDirectory(dir=runner.export_root or runner.cluster.directory) as output_directory:
        with faults:
            report: Document = runner.cluster.run_json(
                "run", manifest_path, "--output", output_directory, *export_options
            )
        if runner.oracle:
            runner.oracle.check_batch(jobs, report, Path(output_directory))
    return report
