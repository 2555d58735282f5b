"""Runs the program `simulate_night`. Every time that it returns is an estimate."""

import json
import re
import subprocess
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from bench.cluster import CommandError
from bench.fault_schedule import ScheduledFault
from bench.runners import TercetRunner
from bench.values import Document

SAMPLE_PATTERN = re.compile(
    r"sort_sampled first_job=(\d+) job_count=1 mean_row_bytes=(\S+) max_row_bytes=(\S+)(?: regions=(\S+))?"
)
SCHEMA_NAMES = {"flows": "flow", "links": "edge"}
SEGMENT_RECORD_COUNT = 2**21  # kMaxSegmentRowCount in src/catalog/dataset_upload.cpp.


@dataclass(frozen=True)
class Site:
    """A cluster with one worker per machine. Sizes and rates are those of one machine."""

    worker_count: int
    rack_count: int
    thread_count: int
    memory_bytes: int
    link_bytes_per_second: float  # In each direction.
    disk_bytes_per_second: float  # Reads and writes together.
    disk_operations_per_second: float
    free_disk_bytes: int  # For scratch files and exports.
    step_seconds: float  # The time resolution, and the latency of every message.
    max_seconds: float  # A longer run fails.
    uplink_bytes_per_second: float | None = None  # Of a rack, in each direction.
    has_tls: bool = True
    replica_count: int = 0  # At least 3, or 0 for the default of a new dataset.
    has_shared_exports: bool = False  # Otherwise a lost machine takes its exported parts with it.


@dataclass(frozen=True)
class WorkloadProfile:
    """The sizes that a real run has measured. It contains no time."""

    jobs: list[Document]
    datasets: dict[str, Document]
    sort_samples: list[Document]
    reuse: Document | None = None  # Makes the night a repeat night. See ReuseSample in src/simulation.

    def scale_datasets(self, record_counts: dict[str, int]) -> "WorkloadProfile":
        datasets = {
            name: {
                "schema": dataset["schema"],
                "sort_key": dataset.get("sort_key", []),
                "record_count": record_counts[name],
                "size_bytes": dataset["size_bytes"] * record_counts[name] // dataset["record_count"],
                "segment_count": max(record_counts[name] // SEGMENT_RECORD_COUNT, 1),
            }
            for name, dataset in self.datasets.items()
        }
        return replace(self, datasets=datasets)


def read_workload_profile(runner: TercetRunner, report: Document) -> WorkloadProfile:
    """`report` is that of the whole workload. The sampled row sizes are only in the workers' logs."""
    row_sizes = {
        int(job_index): {
            "mean_row_bytes": float(mean_bytes),
            "max_row_bytes": float(max_bytes),
            "regions": [list(map(float, region.split("/"))) for region in regions.split(",") if region],
        }
        for path in runner.cluster.cluster_directory.glob("logs/worker-*.log")
        for job_index, mean_bytes, max_bytes, regions in SAMPLE_PATTERN.findall(path.read_text())
    }
    sort_samples: list[Document] = []
    for index, (job, job_report) in enumerate(zip(runner.workload.jobs, report["jobs"], strict=True)):
        if job["kind"] != "sort":
            continue
        # A net sort shuffles more rows than its result has.
        row_count = job_report["result" if "where" in job else "snapshot"]["record_count"]
        sort_samples.append(
            {
                "job_index": index,
                "selectivity": row_count / job_report["snapshot"]["record_count"],
                "exported_row_bytes": job_report["export_bytes"] / max(row_count, 1),
                **row_sizes[index],
            }
        )
    datasets = {
        name: runner.cluster.run_json("dataset", "describe", name) | {"schema": SCHEMA_NAMES[name]}
        for name in runner.workload.schemas
    }
    return WorkloadProfile(runner.workload.jobs, datasets, sort_samples)


def find_simulator(tercet_program: Path) -> Path:
    program = tercet_program.resolve().with_name("simulate_night")
    if not program.exists():
        raise SystemExit(f"{program} does not exist: run `cmake --build {program.parents[1]} --target simulate_night`")
    return program


def run_simulation(
    program: Path, site: Site, profile: WorkloadProfile, seed: int = 0, faults: Sequence[ScheduledFault] = ()
) -> Document:
    """Return the fields of simulate_request in bench/programs/simulate_night.cpp. `seed` selects the placement."""
    request = asdict(profile) | {"site": asdict(site), "seed": seed, "faults": [asdict(fault) for fault in faults]}
    process = subprocess.run([program, "/dev/stdin"], input=json.dumps(request), capture_output=True, text=True)
    if process.returncode != 0:
        raise CommandError(f"{program} exited with status {process.returncode}: {process.stderr[-3000:]}")
    return dict(json.loads(process.stdout))
