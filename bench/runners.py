"""One runner per engine. A runner loads the data once, untimed, and then times the batch on request."""

import json
import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from bench.cluster import LocalCluster
from bench.oracle import Oracle
from bench.oracle.mismatch import check_condition
from bench.processes import AVAILABLE_CORES, read_cpu_seconds, read_peak_memory_bytes, use_cores
from bench.values import Document, Schema

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]


@dataclass(frozen=True)
class Workload:
    data_directory: Path
    schemas: dict[str, Schema]
    jobs: list[Document]
    seed: int

    def list_files(self, dataset: str) -> list[Path]:
        return sorted((self.data_directory / dataset).glob("*.parquet"))


@dataclass(frozen=True)
class Measurement:
    elapsed_seconds: float
    cpu_seconds: float
    peak_memory_bytes: int  # Summed over the engine's processes, each since its start.
    output_bytes: int
    details: Document = field(default_factory=dict)


def read_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass
class TercetRunner:
    cluster: LocalCluster
    workload: Workload
    oracle: Oracle | None
    worker_memory_bytes: int
    is_export_separate: bool = False
    kill_delay_seconds: float | None = None  # When a random worker is killed during a command.
    inspect_output: Callable[[Path], object] | None = None  # Called with the output directory after the check.
    export_root: Path | None = None  # If set, the cluster has exporters, which run_checked_batch uses.

    def time_command(self, *arguments: object) -> tuple[Document, Measurement]:
        """Run a command with --json, and measure it together with the cluster's processes."""
        processes = [process for process in self.cluster.list_processes() if process["pid"]]
        pids = [process["pid"] for process in processes]
        client_memory_bytes = 0
        target = random.choice([process for process in processes if process["role"] == "worker"])
        kill_delay_seconds = self.kill_delay_seconds
        start_cpu_seconds = read_cpu_seconds(pids) + read_child_cpu_seconds()
        start_disk_bytes = peak_disk_bytes = shutil.disk_usage(self.cluster.directory).used
        with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
            start_time = time.perf_counter()
            client = subprocess.Popen(self.cluster.build_command(*arguments, "--json"), stdout=stdout, stderr=stderr)
            while client.poll() is None:
                client_memory_bytes = max(client_memory_bytes, read_peak_memory_bytes(client.pid))
                peak_disk_bytes = max(peak_disk_bytes, shutil.disk_usage(self.cluster.directory).used)
                if kill_delay_seconds is not None and time.perf_counter() - start_time >= kill_delay_seconds:
                    start_cpu_seconds -= read_cpu_seconds([target["pid"]])
                    os.kill(target["pid"], signal.SIGKILL)
                    kill_delay_seconds = None
                time.sleep(0.002)
            elapsed_seconds = time.perf_counter() - start_time
            stdout.seek(0)
            stderr.seek(0)
            output = stdout.read()
            check_condition(client.returncode == 0, f"exit status {client.returncode}: {stderr.read()} {output:.2000}")
        cpu_seconds = read_cpu_seconds(pids) + read_child_cpu_seconds() - start_cpu_seconds
        peaks = {process["id"]: read_peak_memory_bytes(process["pid"]) for process in processes}
        worker_peak = max(peaks[process["id"]] for process in processes if process["role"] == "worker")
        check_condition(worker_peak <= self.worker_memory_bytes, f"a worker used {worker_peak} bytes, above its cap")
        details = {"client_peak_mib": client_memory_bytes >> 20, "worker_peak_mib": worker_peak >> 20}
        details["disk_growth_mb"] = (peak_disk_bytes - start_disk_bytes) // 10**6
        if self.kill_delay_seconds is not None:
            check_condition(
                kill_delay_seconds is None, f"the command ended before kill_delay_seconds={kill_delay_seconds}"
            )
            self.cluster.run_command("cluster", "start", target["id"])
            while any(process["state"] != "up" for process in self.cluster.list_processes()):
                time.sleep(0.2)
        memory_bytes = sum(peaks.values()) + client_memory_bytes
        return json.loads(output), Measurement(elapsed_seconds, cpu_seconds, memory_bytes, 0, details)

    def ingest_dataset(self, dataset: str, options: Sequence[object]) -> Measurement | None:
        """Return None if the cluster has the dataset from an earlier invocation."""
        marker_path = self.cluster.cluster_directory / f"{dataset}.ingested"
        if marker_path.exists():
            return None
        schema_path = self.cluster.write_schema(self.workload.schemas[dataset])
        files = self.workload.list_files(dataset)
        _, measurement = self.time_command("ingest", dataset, *files, "--schema", schema_path, *options)
        marker_path.touch()
        return measurement

    def wait_for_replication(self) -> None:
        while self.cluster.get_status()["under_replicated_segment_count"] != 0:
            time.sleep(0.5)

    def time_run_and_exports(self, jobs: list[Document], output_directory: Path) -> tuple[Document, Measurement]:
        manifest_path = self.cluster.write_json({"seed": self.workload.seed, "jobs": jobs})
        if not self.is_export_separate and any(job["kind"] == "sort" for job in jobs):
            return self.time_command("run", manifest_path, "--output", output_directory)
        report, total = self.time_command("run", manifest_path)
        for job in report["jobs"]:
            if job["kind"] == "sort":
                _, export = self.time_command("export", job["job_id"], "--output", output_directory / job["name"])
                total = replace(
                    export,
                    elapsed_seconds=total.elapsed_seconds + export.elapsed_seconds,
                    cpu_seconds=total.cpu_seconds + export.cpu_seconds,
                )
        return report, total

    def measure_batch(self, jobs: list[Document] | None = None) -> Measurement:
        jobs = jobs or self.workload.jobs
        output_directory = self.cluster.create_path()
        self.wait_for_replication()
        try:
            report, measurement = self.time_run_and_exports(jobs, output_directory)
            (self.cluster.directory / "report.json").write_text(json.dumps(report, indent=1))
            if self.oracle:
                start_time = time.perf_counter()
                with use_cores(AVAILABLE_CORES):
                    self.oracle.check_batch(jobs, report, output_directory)
                measurement.details["check_seconds"] = round(time.perf_counter() - start_time)
            if self.inspect_output:
                self.inspect_output(output_directory)
            output_bytes = sum(path.stat().st_size for path in output_directory.glob("*/*.parquet"))
            return replace(measurement, output_bytes=output_bytes)
        finally:
            shutil.rmtree(output_directory, ignore_errors=True)


def build_environment(python: Path) -> dict[str, str]:
    environment = os.environ | {"PATH": f"{python.parent}:{os.environ['PATH']}"}
    environment.pop("JAVA_HOME", None)  # Spark must use the JDK of its own environment.
    return environment


def check_spark_reads(python: Path, directory: Path) -> None:
    command: list[str | Path] = [python, "-m", "bench.peers.read_back", directory]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY, env=build_environment(python), check=True)


class PeerRunner:
    """Keeps one process of `python -m bench.peers`, so that its later runs have warm caches and compiled code."""

    def __init__(self, python: Path, workload: Workload, work_directory: Path, options: Sequence[object]) -> None:
        work_directory.mkdir(parents=True, exist_ok=True)
        manifest_path = work_directory / "manifest.json"
        manifest_path.write_text(json.dumps({"jobs": workload.jobs}))
        paths = ["--data", workload.data_directory, "--batch", manifest_path, "--work-directory", work_directory]
        self.process = subprocess.Popen(
            [python, "-m", "bench.peers", *map(str, [*paths, *options])],
            cwd=REPOSITORY_DIRECTORY,
            env=build_environment(python),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.read_report()

    def read_report(self) -> Document:
        assert self.process.stdout
        for line in self.process.stdout:
            if line.startswith("{"):
                return dict(json.loads(line))
        raise RuntimeError(f"the peer exited with status {self.process.wait()}")

    def measure_batch(self, jobs: list[Document]) -> Measurement:
        print(json.dumps(jobs), file=self.process.stdin, flush=True)
        report = self.read_report()
        errors = {job["name"]: job["result"]["error"] for job in report["jobs"] if job["state"] == "failed"}
        check_condition(not errors, f"the peer failed these jobs: {errors}")
        prefix = "extrapolated_" if "extrapolated_elapsed_seconds" in report else ""
        phases = {
            name: Measurement(
                phase[f"{prefix}elapsed_seconds"], phase[f"{prefix}cpu_seconds"], report["peak_memory_bytes"], 0
            )
            for name, phase in report["phases"].items()
        }
        return Measurement(
            report[f"{prefix}elapsed_seconds"],
            report[f"{prefix}cpu_seconds"],
            report["peak_memory_bytes"],
            sum(job["result"].get("output_bytes", 0) for job in report["jobs"]),
            {f"{prefix}{name}_seconds": round(phase.elapsed_seconds, 2) for name, phase in phases.items()},
        )

    def close_session(self) -> None:
        self.process.communicate()
