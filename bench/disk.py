"""Count the disk bytes per flow of the batch, of the flow-key sort and of storage, alternating between builds.

The bytes are those of the batch's report, and are checked against the kernel's counters. Segments are evicted from the
page cache whenever no worker has them open, so every scan reads from the device, and no prefetched page is discarded.
"""

import argparse
import contextlib
import json
import os
import statistics
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from bench.cold.resources import evict_file
from bench.compare import MIB, parse_options, start_builds
from bench.oracle.mismatch import check_condition
from bench.runners import TercetRunner
from bench.values import FLOW_SCHEMA, Document, get_raw_size
from bench.worker_faults import run_checked_batch

SORT_JOB_NAME = "sort-flow-key"
MIN_DATA_TO_MEMORY_RATIO = 4
EVICTION_INTERVAL_SECONDS = 0.02
COUNTER_TOLERANCE = 0.05


def read_io_counters(pids: list[int]) -> Counter[str]:
    counters = Counter[str]()
    for pid in pids:
        fields = (line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        counters.update({name: int(value) for name, value in fields})
    return counters


def list_open_files(pids: list[int]) -> set[Path]:
    paths = set()
    for pid in pids:
        for descriptor_path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                paths.add(descriptor_path.readlink())
    return paths


@contextlib.contextmanager
def evict_closed_segments(directory: Path, pids: list[int]) -> Iterator[None]:
    segment_paths = set(directory.rglob("*.segment"))
    stop_event = threading.Event()

    def evict_segments() -> None:
        for path in segment_paths - list_open_files(pids):
            evict_file(path)

    def repeat_eviction() -> None:
        while not stop_event.wait(EVICTION_INTERVAL_SECONDS):
            evict_segments()

    os.sync()
    evict_segments()
    with ThreadPoolExecutor(1) as executor:
        eviction = executor.submit(repeat_eviction)
        try:
            yield
        finally:
            stop_event.set()
            eviction.result()


def measure_bytes(runner: TercetRunner, jobs: list[Document], flow_count: int) -> dict[str, float]:
    """Return bytes per flow, summed over the workers and the exporters."""
    pids = [process["pid"] for process in runner.cluster.list_processes() if process["role"] in ("worker", "exporter")]
    counters = Counter[str]()

    @contextlib.contextmanager
    def count_bytes() -> Iterator[None]:
        with evict_closed_segments(runner.cluster.cluster_directory, pids):
            counters.subtract(read_io_counters(pids))
            yield
            counters.update(read_io_counters(pids))

    io = run_checked_batch(replace(runner, workload=replace(runner.workload, jobs=jobs)), count_bytes())["io"]
    sizes = {name.removesuffix("_bytes"): size for name, size in io.items()}
    sizes |= {f"kernel_{name}": counters[name] for name in ("rchar", "wchar", "read_bytes", "write_bytes")}
    return {name: size / flow_count for name, size in (compute_totals(sizes) | sizes).items()}


def compute_totals(sizes: dict[str, float]) -> dict[str, float]:
    """Check that the report's bytes lie between those of the device and those of the system calls."""
    reported_read_bytes = sizes["storage_read"] + sizes["scratch_read"]
    written_bytes = sizes["scratch_written"] + sizes["export"]
    requested_read_bytes = max(sizes["kernel_rchar"], sizes["kernel_read_bytes"])  # rchar omits asynchronous reads.
    for name, size, min_size, max_size in (
        ("read", reported_read_bytes, sizes["kernel_read_bytes"], requested_read_bytes),
        ("written", written_bytes, sizes["kernel_write_bytes"], sizes["kernel_wchar"]),
    ):
        check_condition(
            (1 - COUNTER_TOLERANCE) * min_size <= size <= (1 + COUNTER_TOLERANCE) * max_size,
            f"the report has {size} bytes {name}, but /proc/PID/io has between {min_size} and {max_size}",
        )
    # A scan can precede an eviction, which only rchar shows. It also counts the exporters' reads of parts in memory.
    read_bytes = max(reported_read_bytes, sizes["kernel_rchar"] - sizes["export"])
    return {"total": read_bytes + written_bytes, "read": read_bytes, "written": written_bytes}


def enable_exporters(runner: TercetRunner) -> None:
    runner.export_root = runner.cluster.directory / "exports"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.disk", description=__doc__)
    options = parse_options(parser, records=32_000_000, workers=4, worker_memory_mib=128)
    runs: dict[str, list[dict[str, float]]] = {}
    with contextlib.ExitStack() as stack:
        runners = start_builds(options, stack, enable_exporters)
        for name, runner in runners.items():
            dataset = runner.cluster.run_json("dataset", "describe", "flows")
            flow_count = dataset["record_count"]
            runs[f"{name} storage"] = [{"total": dataset["size_bytes"] / flow_count}]
        ratio = flow_count * get_raw_size(FLOW_SCHEMA) / (options.workers * options.worker_memory_mib * MIB)
        if ratio < MIN_DATA_TO_MEMORY_RATIO:
            parser.error(
                f"the raw flows are {ratio:.2f} times the workers' memory, expected {MIN_DATA_TO_MEMORY_RATIO} or more"
            )
        batch_jobs = runners["tercet"].workload.jobs
        subsets = {"batch": batch_jobs, "sort": [job for job in batch_jobs if job["name"] == SORT_JOB_NAME]}
        for title, jobs in [subset for subset in subsets.items() if subset[1]] * options.repeat:
            for name, runner in runners.items():
                runs.setdefault(f"{name} {title}", []).append(run := measure_bytes(runner, jobs, flow_count))
                print(f"{name} {title}:", *(f"{field}={size:.1f}" for field, size in run.items()), flush=True)
    print("Bytes per flow, median (range):")
    for title, title_runs in runs.items():
        totals = [run["total"] for run in title_runs]
        print(f"{title:<18}{statistics.median(totals):.1f} ({min(totals):.1f}-{max(totals):.1f})")
    print("The answers were NOT checked." if options.no_check else "Every answer matches the oracle.")
    if options.report:
        options.report.write_text(json.dumps(runs, indent=1))


if __name__ == "__main__":
    main()
