"""Time the nightly sorts without and with faults on real processes, whose disks and links are throttled.

The rates have the night's proportions, and leave the host's CPUs mostly idle, so that waiting shows. Each build must be
a test build. The simulation's prediction for the first build, with the same faults, is printed beside its times.
The statistics are omitted unless --jobs selects them: their sketches do not shrink with the data, and would dominate.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import statistics
import time
from collections.abc import Iterator

from bench.compare import MIB, parse_options, start_builds
from bench.fault_schedule import FaultModel, ScheduledFault
from bench.machine_faults import MachineFaults
from bench.night import SITE
from bench.oracle.dataset import count_records
from bench.oracle.mismatch import check_condition
from bench.processes import read_cpu_seconds, read_idle_seconds
from bench.runners import TercetRunner
from bench.simulation import Site, find_simulator, read_workload_profile, run_simulation
from bench.throttles import Throttles, enable_throttles
from bench.values import Document
from bench.worker_faults import run_checked_batch

# A scan reads this much per flow and writes as much. It is fixed, so that all builds get the same rates and faults.
NOMINAL_FLOW_BYTES = 29
MAX_SCAN_COUNT = 150  # The faults end after the duration of this many scans.
# The measured duration of a failover; see docs/performance.md.
FAILOVER_SECONDS = 1.2


def configure_runner(runner: TercetRunner) -> None:
    enable_throttles(runner.cluster)
    runner.export_root = runner.cluster.directory / "exports"


def build_site(options: argparse.Namespace, flow_count: int) -> Site:
    disk_bytes_per_second = 2 * NOMINAL_FLOW_BYTES * flow_count / options.workers / options.scan_seconds
    return dataclasses.replace(
        SITE,
        worker_count=options.workers,
        rack_count=options.racks,
        thread_count=max(options.cores // options.workers, 1),
        memory_bytes=options.worker_memory_mib * MIB,
        disk_bytes_per_second=disk_bytes_per_second,
        link_bytes_per_second=disk_bytes_per_second * SITE.link_bytes_per_second / SITE.disk_bytes_per_second,
        step_seconds=0.05,
        max_seconds=MAX_SCAN_COUNT * options.scan_seconds,
        has_tls=False,
        has_shared_exports=True,
    )


def measure_batch(runner: TercetRunner, throttles: Throttles, site: Site, faults: list[ScheduledFault]) -> Document:
    pids = [process["pid"] for process in runner.cluster.list_processes()]
    usage: dict[str, float] = {}
    # A scan's buffers hold most of its output here. If it had to wait for their write, it would appear to have stalled.
    max_dirty_bytes = site.memory_bytes / 4

    def read_usage() -> dict[str, float]:
        return {
            "seconds": time.monotonic(),
            "idle_seconds": read_idle_seconds(),
            "cpu_seconds": read_cpu_seconds(pids),
            "disk_bytes": sum(disk.total_bytes for disk in throttles.disks.values()),
            "link_bytes": sum(link.receive_device.total_bytes for link in throttles.links.values()),
        }

    @contextlib.contextmanager
    def pace_cluster() -> Iterator[None]:
        os.sync()
        throttles.set_rates(site.disk_bytes_per_second, site.link_bytes_per_second, max_dirty_bytes)
        with MachineFaults(runner.cluster, throttles).inject_schedule(faults):
            start_usage = read_usage()
            yield
            usage.update({name: value - start_usage[name] for name, value in read_usage().items()})
        throttles.set_rates(0, 0)

    report = run_checked_batch(runner, pace_cluster())
    check_condition(usage["disk_bytes"] > 0, f"{runner.cluster.program} has no throttles: use a test build")
    slowest_job = max(report["jobs"], key=lambda job: job["elapsed_seconds"])
    sort_rounds = [details for job in report["jobs"] if job["kind"] == "sort" for details in job["round_details"]]
    core_seconds = usage["seconds"] * len(os.sched_getaffinity(0))
    return {
        "seconds": usage["seconds"],
        "sample_seconds": min(details["start_seconds"] for details in sort_rounds if details["is_full_shuffle"]),
        "fault_count": sum(fault.start_seconds < usage["seconds"] for fault in faults),
        "slowest_job": f"{slowest_job['name']} {slowest_job['elapsed_seconds']:.1f} s",
        "idle_share": usage["idle_seconds"] / core_seconds,
        "cpu_share": usage["cpu_seconds"] / core_seconds,  # Excludes the processes that were killed.
        "resource_seconds": {
            "disk": usage["disk_bytes"] / site.worker_count / site.disk_bytes_per_second,
            "link": usage["link_bytes"] / site.worker_count / site.link_bytes_per_second,
        },
        "report": report,
    }


def get_paced_seconds(run: Document) -> float:
    """Exclude the sample round. Its size follows the worker count, so it is negligible in the night, but not here."""
    return float(run["seconds"] - (run["sample_seconds"] or 0))


def describe_times(run: Document) -> str:
    busy_text = "disks busy {disk:.1f} s, links {link:.1f} s".format(**run["resource_seconds"])
    return f"{get_paced_seconds(run):.1f} s ({run['seconds']:.1f} s with the sample round, {busy_text})"


def print_run(name: str, run: Document) -> None:
    fields = [
        f"{name:<9}{run['fault_count']:3} faults: {describe_times(run)}",
        f"slowest job {run['slowest_job']}",
        f"host idle {run['idle_share']:.0%}, cluster's CPU share {run['cpu_share']:.0%}",
    ]
    if prediction := run.get("prediction"):
        error = prediction["failure"] or f"{get_paced_seconds(prediction) / get_paced_seconds(run) - 1:+.0%}"
        fields.append(f"simulated {describe_times(prediction)}, error {error}")
    print("; ".join(fields), flush=True)


def print_summary(name: str, runs: list[Document]) -> None:
    """`runs` alternate between no faults and faults."""
    reference_seconds = statistics.median(get_paced_seconds(run) for run in runs[::2])
    ratios = [get_paced_seconds(run) / reference_seconds for run in runs[1::2]]
    print(
        f"{name}: faults cost {statistics.median(ratios):.2f} times ({min(ratios):.2f}-{max(ratios):.2f}) the "
        f"fault-free {reference_seconds:.1f} s; host idle at least {min(run['idle_share'] for run in runs):.0%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.paced", description=__doc__)
    parser.add_argument("--racks", type=int, default=10, help="a divisor of --workers; default: %(default)s")
    parser.add_argument("--scan-seconds", type=float, default=20, help="sets the rates; default: %(default)s")
    parser.add_argument("--faults-per-scan", type=float, default=10, help="default: %(default)s")
    options = parse_options(
        parser,
        jobs="^sort-",
        records=30_000_000,
        flows_per_link_event=300,
        workers=200,
        worker_memory_mib=32,
        build_directory="build-test",
    )
    options.cluster_options = ["--racks", options.racks, *options.cluster_options]
    simulator = find_simulator(options.tercet[0])
    model = FaultModel(
        mean_interval_seconds=options.scan_seconds / options.faults_per_scan,
        duration_seconds=options.scan_seconds / 3,
        max_leader_crash_seconds=8 * options.scan_seconds,
        failover_seconds=FAILOVER_SECONDS,
        has_permanent_faults=False,
    )
    with contextlib.ExitStack() as stack:
        runners = start_builds(options, stack, configure_runner)
        site = build_site(options, count_records(runners["tercet"].workload.list_files("flows")))
        print(f"Disks of {site.disk_bytes_per_second:.0f} B/s, links of {site.link_bytes_per_second:.0f} B/s.")
        throttles = {name: Throttles(runner.cluster) for name, runner in runners.items()}
        runs: dict[str, list[Document]] = {name: [] for name in runners}
        for seed in range(options.seed, options.seed + options.repeat):
            for faults in ([], model.draw_faults(seed, site.worker_count, site.max_seconds)):
                for name, runner in runners.items():
                    runs[name].append(run := measure_batch(runner, throttles[name], site, faults))
                    if name == "tercet":
                        profile = read_workload_profile(runner, runs[name][0]["report"])
                        run["prediction"] = run_simulation(simulator, site, profile, seed, faults)
                    print_run(name, run)
                    if options.report:
                        options.report.write_text(json.dumps(runs))
    for name, build_runs in runs.items():
        print_summary(name, build_runs)
    print("The answers were NOT checked." if options.no_check else "Every answer matches the oracle.")


if __name__ == "__main__":
    main()
