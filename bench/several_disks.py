"""Time a batch on workers with one throttled disk and with several, alternately. The build must be a test build.

Every disk has the same rate, no read is served by the page cache, and no write is buffered. Links and the export
directory are not throttled.
"""

import argparse
import contextlib
import copy
import statistics
import time
from collections.abc import Iterator

from bench.compare import open_work_directory, parse_options, start_builds
from bench.oracle.mismatch import check_condition
from bench.runners import TercetRunner
from bench.throttles import Device, Throttles, enable_throttles
from bench.worker_faults import run_checked_batch


def measure_batch(runner: TercetRunner, disks: list[Device], bytes_per_second: int) -> float:
    """Print the batch's duration and the time for which its disks were busy, and return the former."""
    times = []

    @contextlib.contextmanager
    def throttle_disks() -> Iterator[None]:
        for disk in disks:
            disk.bytes_per_second, disk.total_bytes = bytes_per_second, 0
        times.append(time.monotonic())
        yield
        times.append(time.monotonic())

    run_checked_batch(runner, throttle_disks())
    busy_seconds = [disk.total_bytes / bytes_per_second for disk in disks]
    check_condition(max(busy_seconds) > 0, f"{runner.cluster.program} has no throttles: use a test build")
    print(
        f"{len(disks):3} disks in all: {times[1] - times[0]:.1f} s; a disk was busy for "
        f"{statistics.mean(busy_seconds):.1f} s, and at most {max(busy_seconds):.1f} s",
        flush=True,
    )
    return times[1] - times[0]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.several_disks", description=__doc__)
    parser.add_argument("--disks", type=int, default=4, help="per worker; default: %(default)s")
    parser.add_argument("--disk-rate", type=int, default=7_000_000, help="in bytes per second; default: %(default)s")
    parser.add_argument("--worker-threads", type=int, default=8, help="per worker; default: %(default)s")
    options = parse_options(
        parser,
        records=3_000_000,
        flows_per_link_event=300,
        workers=2,
        worker_memory_mib=128,
        build_directory="build-test",
    )
    with contextlib.ExitStack() as stack:
        directory = open_work_directory(options, stack)
        options.data = options.data or directory / "data"
        clusters = []
        for disk_count in (1, options.disks):
            cluster_options = copy.deepcopy(options)
            cluster_options.work_directory = directory / f"disks-{disk_count}"
            cluster_options.cluster_options += ["--disks", disk_count]
            runner = start_builds(cluster_options, stack, lambda runner: enable_throttles(runner.cluster))["tercet"]
            clusters.append((runner, Throttles(runner.cluster).listed_disks))
        runs = [[measure_batch(*cluster, options.disk_rate) for cluster in clusters] for _ in range(options.repeat)]
    ratios = [single_seconds / seconds for single_seconds, seconds in runs]
    print(
        f"{options.disks} disks give {statistics.median(ratios):.2f} times ({min(ratios):.2f}-{max(ratios):.2f}) "
        "the speed of one."
    )
    print("The answers were NOT checked." if options.no_check else "Every answer matches the oracle.")


if __name__ == "__main__":
    main()
