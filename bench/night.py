"""Estimate the nightly batch on 3e13 flows by simulation, without and with faults, on several kinds of site.

A small real run first measures the workload's row sizes. The real planner and scheduler then run against modelled
machines. The variant `cold` has the machines of bench.cold, and is printed beside that benchmark's measurement.
"""

import argparse
import contextlib
import json
import statistics
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from bench.compare import parse_options, start_builds
from bench.fault_schedule import FaultModel, ScheduledFault
from bench.repeat import sample_reuse
from bench.simulation import Site, WorkloadProfile, find_simulator, read_workload_profile, run_simulation
from bench.values import Document
from bench.worker_faults import run_checked_batch

HOUR_SECONDS = 3600
# Ten faults per 1,000 machines for each of 0.3.1's four shuffles, which took 2.46 hours. All builds get this rate.
MEAN_SECONDS_BETWEEN_MACHINE_FAULTS = 2.46 * HOUR_SECONDS * 1000 / 40
FAULT_SECONDS = 300
FAILOVER_SECONDS = 5
RECORDED_COLD_SECONDS = [80.8, 75.5, 80.0]  # Of release 0.4.0; see docs/performance.md.


@dataclass(frozen=True)
class Variant:
    site: Site
    flows_per_worker: int = 3 * 10**10
    link_events_per_worker: int = 10**8
    is_repeat: bool = False  # If so, `flows_per_worker` counts only the new day.


SITE = Site(
    worker_count=1000,
    rack_count=25,
    thread_count=16,
    memory_bytes=64 * 10**9,
    link_bytes_per_second=1.25e9,
    disk_bytes_per_second=2e9,
    disk_operations_per_second=20_000,
    free_disk_bytes=8 * 10**12,
    step_seconds=5,
    max_seconds=48 * HOUR_SECONDS,
)
RACK_BYTES_PER_SECOND = SITE.link_bytes_per_second * SITE.worker_count / SITE.rack_count
COLD_SITE = Site(
    worker_count=16,
    rack_count=16,
    thread_count=2,
    memory_bytes=512 * 2**20,
    link_bytes_per_second=190e6,  # Measured with plain TCP, all to all.
    disk_bytes_per_second=2 * 125 * 2**20,  # The real limit is half of that for reads, and half for writes.
    disk_operations_per_second=20_000,
    free_disk_bytes=50 * 10**9,
    step_seconds=0.05,
    max_seconds=HOUR_SECONDS,
)
VARIANTS = {
    "night": Variant(SITE),
    "copies-3": Variant(replace(SITE, replica_count=3)),
    "repeat": Variant(replace(SITE, step_seconds=1), flows_per_worker=10**9, is_repeat=True),
    "memory-32gb": Variant(replace(SITE, memory_bytes=32 * 10**9)),
    "free-4tb": Variant(replace(SITE, free_disk_bytes=4 * 10**12)),
    "uplinks-2:1": Variant(replace(SITE, uplink_bytes_per_second=RACK_BYTES_PER_SECOND / 2)),
    "uplinks-4:1": Variant(replace(SITE, uplink_bytes_per_second=RACK_BYTES_PER_SECOND / 4)),
    "machines-50": Variant(replace(SITE, worker_count=50, rack_count=5)),
    "machines-4000": Variant(replace(SITE, worker_count=4000, rack_count=100, step_seconds=10)),
    "cold": Variant(COLD_SITE, flows_per_worker=40_000_000, link_events_per_worker=4_000_000),
}


def simulate_variant(program: Path, variant: Variant, profile: WorkloadProfile, seed: int | None) -> Document:
    """A `seed` of None selects the run without faults."""
    site = variant.site
    record_counts = {"flows": variant.flows_per_worker, "links": variant.link_events_per_worker}
    profile = profile.scale_datasets({name: count * site.worker_count for name, count in record_counts.items()})
    if not variant.is_repeat:
        profile = replace(profile, reuse=None)
    faults: list[ScheduledFault] = []
    if seed is not None:
        interval_seconds = MEAN_SECONDS_BETWEEN_MACHINE_FAULTS / site.worker_count
        model = FaultModel(interval_seconds, FAULT_SECONDS, 2 * HOUR_SECONDS, FAILOVER_SECONDS)
        faults = model.draw_faults(seed, site.worker_count, site.max_seconds)
    result = run_simulation(program, site, profile, seed or 0, faults)
    return result | {
        "seed": seed,
        "fault_count": sum(fault.start_seconds < result["seconds"] for fault in faults),
        "scan_count": result["storage_read_bytes"]
        / sum(dataset["size_bytes"] for dataset in profile.datasets.values()),
    }


def describe_night(run: Document, fault_free_run: Document) -> str:
    """A resource's need is its work in `fault_free_run`, divided evenly among the machines."""
    resource, resource_seconds = max(fault_free_run["resource_seconds"].items(), key=lambda item: item[1])
    fields = [
        "no faults" if run["seed"] is None else f"seed {run['seed']}, {run['fault_count']} faults",
        f"estimated {run['seconds'] / HOUR_SECONDS:.2f} h",
        f"{run['seconds'] / resource_seconds:.2f} times the {resource_seconds / HOUR_SECONDS:.2f} h of {resource}",
        f"{run['scan_count']:.1f} scans",
    ]
    if run["failure"]:
        fields.append(f"FAILED: {run['failure']}")
    elif run["seed"] is not None:
        fields.append(f"{run['recovery_wait_seconds'] / HOUR_SECONDS:.2f} h waiting for recoveries")
        fields.append(f"{(run['seconds'] + run['repair_seconds']) / HOUR_SECONDS:.2f} h with lost exports repaired")
    return "; ".join(fields)


def describe_cold(run: Document, report_path: Path | None) -> str:
    measured_seconds = RECORDED_COLD_SECONDS
    if report_path:
        runs = map(json.loads, report_path.read_text().splitlines())
        measured_seconds = [measured["seconds"] for measured in runs if measured["build"] == "build-0"]
    median_seconds = statistics.median(measured_seconds)
    return (
        f"estimated {run['seconds']:.1f} s; measured {median_seconds:.1f} s ({report_path or 'release 0.4.0'}); "
        f"error {run['seconds'] / median_seconds - 1:+.0%} {run['failure']}"
    )


def load_profile(options: argparse.Namespace) -> WorkloadProfile:
    if options.sizes_from:
        return WorkloadProfile(**json.loads(options.sizes_from.read_text())["profile"])
    with contextlib.ExitStack() as stack:
        runner = start_builds(options, stack)["tercet"]
        return read_workload_profile(runner, run_checked_batch(runner, contextlib.nullcontext()))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.night", description=__doc__)
    parser.add_argument("--variants", nargs="+", choices=list(VARIANTS), default=list(VARIANTS))
    parser.add_argument("--fault-seeds", type=int, nargs="*", default=[1, 2, 3], help="one run with faults for each")
    parser.add_argument("--cold-report", type=Path, help="from bench.cold --report; its first build is compared")
    parser.add_argument(
        "--sizes-from", type=Path, help="an earlier --report, whose jobs and sizes replace the real run"
    )
    options = parse_options(parser, records=4_000_000, seed=1, workers=4, worker_memory_mib=128)
    program = find_simulator(options.tercet[0])
    profile = load_profile(options)
    if "repeat" in options.variants and not profile.reuse:
        profile = replace(profile, reuse=sample_reuse(options))
    results: dict[str, list[Document]] = {name: [] for name in options.variants}
    with ThreadPoolExecutor(options.cores) as executor:
        futures: list[tuple[str, Future[Document]]] = [
            (name, executor.submit(simulate_variant, program, VARIANTS[name], profile, seed))
            for name in results
            for seed in ([None] if name == "cold" else [None, *options.fault_seeds])
        ]
        for name, future in futures:
            results[name].append(run := future.result())
            text = describe_cold(run, options.cold_report) if name == "cold" else describe_night(run, results[name][0])
            print(f"{name:<14}{text}", flush=True)
            if options.report:
                options.report.write_text(json.dumps({"profile": asdict(profile), "runs": results}, indent=1))
    if any(run["failure"] for runs in results.values() for run in runs):
        sys.exit("a simulated batch failed")


if __name__ == "__main__":
    main()
