"""Measures real coordinators and etcd with 1,000 mock workers that describe 3e13 records and 15M ingest IDs."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import numpy as np

from bench.cluster import LocalCluster
from bench.storage import find_leader, read_cpu_seconds
from bench.values import Document

MANIFEST_PATH = Path(__file__).parent / "manifests/nightly.json"


class MockWorkers:
    """The mock_workers process and its latest counters."""

    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.counters: Document = {"session_count": 0, "task_count": 0}
        self.commit_seconds: list[float] = []
        threading.Thread(target=self.read_counters, daemon=True).start()

    def read_counters(self) -> None:
        for line in self.process.stdout or []:
            self.counters = json.loads(line)
            self.commit_seconds += self.counters["commit_seconds"]

    def wait_until(self, condition: Callable[[], object], timeout_seconds: float = 90) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"no progress: exit_status={self.process.returncode} counters={self.counters}")
            time.sleep(0.05)


def recover_catalog(cluster: LocalCluster) -> bool:
    """Ask the leader to install the mock workers' catalog. `cluster recover` would also restart the real workers."""
    token = (cluster.cluster_directory / "credentials/token").read_text().strip()
    url = f"http://{find_leader(cluster)['address']}/v1/recover"
    request = urllib.request.Request(url, b"{}", {"Authorization": f"Bearer {token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return bool(json.load(response)["is_finished"])


def count_elections(cluster: LocalCluster) -> int:
    logs = cluster.cluster_directory.glob("logs/coordinator-*.log*")
    return sum(path.read_text().count("leadership_acquired") for path in logs)


def measure_phase(
    cluster: LocalCluster, mocks: MockWorkers, seconds: float, action: Callable[[], Document]
) -> Document:
    """Run `action`, and report on the commits and the leader until `seconds` after its start."""
    leader_pid = find_leader(cluster)["pid"]
    election_count, cpu_seconds = count_elections(cluster), read_cpu_seconds(leader_pid)
    commit_count, start_time = len(mocks.commit_seconds), time.monotonic()
    report = action()
    time.sleep(max(0, start_time + seconds - time.monotonic()))
    latencies, elapsed_seconds = mocks.commit_seconds[commit_count:], time.monotonic() - start_time
    leader = find_leader(cluster)
    leader_cpu_seconds = read_cpu_seconds(leader["pid"]) - (cpu_seconds if leader["pid"] == leader_pid else 0)
    return report | {
        "commits_per_second": len(latencies) / elapsed_seconds,
        "commit_ms": {f"p{rank}": 1000 * np.percentile(latencies, rank) for rank in (50, 99, 100)},
        "leader_cores": leader_cpu_seconds / elapsed_seconds,
        "leader_peak_memory_bytes": leader["peak_memory_bytes"],
        "election_count": count_elections(cluster) - election_count,
    }


def measure_leader(cluster: LocalCluster, mocks: MockWorkers, arguments: argparse.Namespace) -> None:
    def submit_batch() -> Document:
        jobs = [job for job in json.loads(MANIFEST_PATH.read_text())["jobs"] if job["dataset"] == "flows"]
        start_time = time.monotonic()
        process = cluster.start_command("run", cluster.write_json({"jobs": jobs}), "--no-wait")
        report = {}
        for name, task_count in [("first_task_seconds", 1), ("task_per_worker_seconds", arguments.workers)]:
            mocks.wait_until(lambda: mocks.counters["task_count"] >= task_count)  # noqa: B023
            report[name] = time.monotonic() - start_time
        cluster.finish_command(process)
        return report

    def expire_day(day: int) -> Document:
        start_time = time.monotonic()
        result = cluster.run_json("dataset", "expire", "flows", "--before", f"2026-01-{day + 1:02}")
        return {"expiry_seconds": time.monotonic() - start_time, "removed_record_count": result["removed_record_count"]}

    def kill_leader() -> Document:
        session_count = mocks.counters["session_count"]
        os.kill(find_leader(cluster)["pid"], signal.SIGKILL)
        start_time = time.monotonic()
        mocks.wait_until(lambda: mocks.counters["session_count"] >= session_count + arguments.workers)
        return {"all_sessions_seconds": time.monotonic() - start_time}

    phases: dict[str, Callable[[], Document]] = {
        "commits": dict,
        "expiry": lambda: expire_day(1),
        "batch": submit_batch,
        "failover": kill_leader,
        "expiry_during_batch": lambda: expire_day(2),
    }
    for name, action in phases.items():
        print(json.dumps({"phase": name} | measure_phase(cluster, mocks, arguments.phase_seconds, action)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-directory", type=Path, required=True, help="later runs reuse its modelled catalog")
    parser.add_argument("--tercet", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/tercet")
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--phase-seconds", type=float, default=60, help="the index is flushed after about 150 s")
    arguments = parser.parse_args()
    model_directory, run_directory = arguments.work_directory / "model", arguments.work_directory / "run"

    def build_command(program: str, *paths: Path) -> list[str]:
        return list(map(str, [arguments.tercet.with_name(program), *paths, "--workers", arguments.workers]))

    if not (model_directory / "catalog").exists():
        subprocess.run(build_command("model_catalog", model_directory), check=True)
    shutil.rmtree(run_directory, ignore_errors=True)
    shutil.copytree(model_directory, run_directory, copy_function=os.link)
    cluster = LocalCluster(arguments.tercet, run_directory)
    cluster.start_cluster(2, "1GiB", 1, "--coordinators", 3)
    try:
        # The mock workers take over the IDs of the real ones.
        for worker in cluster.list_processes("worker"):
            os.kill(worker["pid"], signal.SIGKILL)
        mocks = MockWorkers(build_command("mock_workers", cluster.cluster_directory, run_directory))
        try:
            mocks.wait_until(lambda: mocks.counters["session_count"] >= arguments.workers)
            mocks.wait_until(lambda: recover_catalog(cluster))
            (run_directory / "start").touch()
            time.sleep(5)
            measure_leader(cluster, mocks, arguments)
        finally:
            mocks.process.kill()
    finally:
        cluster.stop_cluster()


if __name__ == "__main__":
    main()
