"""Time a batch on Tercet, DuckDB and Spark alternately, on the same cores, and check Tercet's answers."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import random
import re
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import cast

from bench.cluster import LocalCluster
from bench.generate import generate_missing_data
from bench.oracle import Oracle
from bench.oracle.dataset import count_records
from bench.processes import AVAILABLE_CORES, read_steal_seconds, use_cores
from bench.runners import REPOSITORY_DIRECTORY, Measurement, PeerRunner, TercetRunner, Workload, check_spark_reads
from bench.values import EDGE_SCHEMA, FLOW_SCHEMA, Document, Schema, get_raw_size
from bench.workload.links import MINIMUM_LINK_EVENT_COUNT

MIB = 2**20
MIN_WORKER_MEMORY_MIB = 32
BUILTIN_SCHEMAS = {"flows": FLOW_SCHEMA, "links": EDGE_SCHEMA}


def add_peer_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("--subsets", nargs="+", default=["."], metavar="REGEX", help="time each as its own batch")
    add_option("--peers", nargs="*", choices=["duckdb", "spark"], default=["duckdb"])
    add_option("--peer-memory-gib", type=float, default=80)
    add_option("--duckdb-options", type=shlex.split, default=[], help="see python -m bench.peers --help")
    add_option("--spark-options", type=shlex.split, default=[], help="such as --spark-options='--sample 60'")
    add_option("--spark-python", type=Path, default=REPOSITORY_DIRECTORY / ".env-spark/bin/python")


def parse_options(parser: argparse.ArgumentParser, **defaults: object) -> argparse.Namespace:
    """Add the options that all cluster benchmarks share to `parser`, parse them, and pin this process.

    A benchmark with `records` among its `defaults` generates its own data in start_builds, and has no peers.
    """
    add_option = parser.add_argument
    if "records" in defaults:
        add_option("--data", type=Path, help="generated unless it exists; default: in the work directory")
        add_option("--records", type=int, help="flows to generate; default: %(default)s")
        add_option("--flows-per-link-event", type=int, default=10, help="default: %(default)s")
        add_option("--seed", type=int, default=random.randrange(10**6), help="of the generated data")
    else:
        add_option("--data", type=Path, required=True, help="has a subdirectory of Parquet files for each dataset")
        add_peer_options(parser)
    add_option("--batch", type=Path, default=REPOSITORY_DIRECTORY / "bench/manifests/nightly.json")
    add_option("--only", choices=["sorts", "statistics"], help="run only these jobs of the batch")
    add_option("--jobs", default="", metavar="REGEX", help="run only the jobs whose name matches")
    add_option("--tercet", type=Path, action="append", help="the program; repeat it to compare builds")
    add_option("--repeat", type=int, default=3, help="timed runs per engine")
    add_option("--cores", type=int, help="default: all that this process may use")
    add_option("--workers", type=int, help=f"default: {defaults.get('workers', 'one per core')}")
    default_memory = defaults.get("worker_memory_mib", "the caps sum to a quarter of the raw data")
    add_option("--worker-memory-mib", type=int, help=f"default: {default_memory}")
    add_option("--replicas", type=int, help="default: the cluster's")
    add_option("--cluster-options", type=shlex.split, default=[], help="more options for `cluster up`")
    add_option("--work-directory", type=Path, help="keeps ingested and staged data for later runs; default: temporary")
    add_option("--no-check", action="store_true", help="do not check Tercet's answers; for profiling")
    add_option("--report", type=Path, help="write every measurement to this JSON file")
    parser.set_defaults(**{"build_directory": "build"} | defaults)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the clusters.
    options.tercet = options.tercet or [REPOSITORY_DIRECTORY / options.build_directory / "bin/tercet"]
    options.cores = options.cores or len(os.sched_getaffinity(0))
    options.workers = options.workers or max(options.cores, 2)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])  # Every child inherits it.
    return options


def load_schema(dataset_directory: Path) -> Schema:
    if dataset_directory.name in BUILTIN_SCHEMAS:
        return BUILTIN_SCHEMAS[dataset_directory.name]
    columns = json.loads((dataset_directory / "schema.json").read_text())["columns"]
    return {column["name"]: column["type"] for column in columns}


def load_workload(options: argparse.Namespace) -> Workload:
    manifest = json.loads(options.batch.read_text())
    jobs = [
        job
        for job in manifest["jobs"]
        if re.search(options.jobs, job["name"])
        and options.only in (None, "sorts" if job["kind"] == "sort" else "statistics")
    ]
    if not jobs:
        sys.exit(f"no job of {options.batch} matches --only and --jobs")
    schemas = {name: load_schema(options.data / name) for name in sorted({job["dataset"] for job in jobs})}
    return Workload(options.data.resolve(), schemas, jobs, manifest.get("seed", 0))


def list_subsets(options: argparse.Namespace, workload: Workload) -> list[list[Document]]:
    return [[job for job in workload.jobs if re.search(regex, job["name"])] for regex in options.subsets]


def create_oracle(workload: Workload) -> Oracle:
    """Compute the expected values before any timed run, and free their memory."""
    oracle = Oracle(workload.data_directory / "expected")
    for name, schema in workload.schemas.items():
        oracle.set_dataset(name, schema, workload.list_files(name))
    with use_cores(AVAILABLE_CORES):
        oracle.precompute_expected(workload.jobs)
    oracle.unload_datasets()
    return oracle


def print_measurement(name: str, measurement: Measurement) -> None:
    print(
        f"{name:<14} {measurement.elapsed_seconds:8.2f} s {measurement.cpu_seconds:8.1f} CPU s "
        f"{measurement.peak_memory_bytes >> 20:6} MiB peak {measurement.output_bytes / 1e6:7.0f} MB output ",
        *(f"{key}={value}" for key, value in measurement.details.items()),
        flush=True,
    )


def open_work_directory(options: argparse.Namespace, stack: contextlib.ExitStack) -> Path:
    return Path(options.work_directory or stack.enter_context(tempfile.TemporaryDirectory())).resolve()


def start_runners(
    options: argparse.Namespace,
    workload: Workload,
    stack: contextlib.ExitStack,
    configure_runner: Callable[[TercetRunner], None] | None = None,
) -> dict[str, TercetRunner | PeerRunner]:
    """`configure_runner` is called before the runner's cluster starts."""
    directory = open_work_directory(options, stack)
    raw_bytes = sum(
        count_records(workload.list_files(name)) * get_raw_size(schema) for name, schema in workload.schemas.items()
    )
    memory_mib = options.worker_memory_mib or max(raw_bytes // 4 // options.workers // MIB, MIN_WORKER_MEMORY_MIB)
    print(
        f"{len(workload.jobs)} jobs, {raw_bytes / 1e9:.2f} GB raw, {options.cores} cores, {options.workers} workers "
        f"of {memory_mib} MiB ({options.workers * memory_mib * MIB / raw_bytes:.0%} of the raw data)"
    )
    oracle = None if options.no_check else create_oracle(workload)
    runners: dict[str, TercetRunner | PeerRunner] = {}
    for index, program in enumerate(options.tercet):
        name = f"tercet-{index + 1}" if index else "tercet"
        cluster = LocalCluster(program.resolve(), directory / name)
        thread_count = vars(options).get("worker_threads") or max(options.cores // options.workers, 1)
        runners[name] = runner = TercetRunner(cluster, workload, None if index else oracle, memory_mib * MIB)
        if configure_runner:
            configure_runner(runner)
        export_options = ["--export-root", runner.export_root] if runner.export_root else []
        cluster.start_cluster(
            options.workers, f"{memory_mib}MiB", thread_count, *export_options, *options.cluster_options
        )
        stack.callback(cluster.stop_cluster)
        for dataset in workload.schemas:
            if measurement := runner.ingest_dataset(
                dataset, ["--replicas", options.replicas] if options.replicas else []
            ):
                print_measurement(f"ingest {dataset}", measurement)
    for name in options.peers:
        python = options.spark_python.absolute() if name == "spark" else Path(sys.executable)
        limits = ["--engine", name, "--cores", options.cores, "--memory", int(options.peer_memory_gib * 2**30)]
        if all(len(jobs) == 1 for jobs in list_subsets(options, workload)):
            limits.append("--no-share-work")  # Its preparation costs more than one job.
        runners[name] = peer = PeerRunner(
            python, workload, directory / "peers", limits + vars(options)[f"{name}_options"]
        )
        stack.callback(peer.close_session)
        peer.measure_batch(workload.jobs[:1])  # Warms up the allocator and the JIT compiler.
    return runners


def start_tercet(options: argparse.Namespace, stack: contextlib.ExitStack) -> TercetRunner:
    options.peers = []
    runner = start_runners(options, load_workload(options), stack)["tercet"]
    assert isinstance(runner, TercetRunner)
    return runner


def start_builds(
    options: argparse.Namespace,
    stack: contextlib.ExitStack,
    configure_runner: Callable[[TercetRunner], None] | None = None,
) -> dict[str, TercetRunner]:
    """Generate the data unless it exists, and load it into one cluster per build. Every build's answers are checked."""
    options.data = options.data or open_work_directory(options, stack) / "data"
    link_count = max(options.records // options.flows_per_link_event, MINIMUM_LINK_EVENT_COUNT)
    generate_missing_data(options.data, options.records, link_count, options.seed)
    options.peers = []
    runners = cast(dict[str, TercetRunner], start_runners(options, load_workload(options), stack, configure_runner))
    return {name: dataclasses.replace(runner, oracle=runners["tercet"].oracle) for name, runner in runners.items()}


def print_summary(title: str, measurements: dict[str, list[Measurement]]) -> None:
    """A ratio divides medians. Its range pairs each engine's fastest run with the other's slowest."""
    seconds = {name: [run.elapsed_seconds for run in runs] for name, runs in measurements.items()}
    reference = seconds["tercet"]
    print(f"== {title}")
    for name, runs in measurements.items():
        fields = [
            " ".join(f"{value:.4g}" for value in seconds[name]) + " s",
            f"{statistics.median(run.cpu_seconds for run in runs):.1f} CPU s",
            f"{max(run.peak_memory_bytes for run in runs) >> 20} MiB",
        ]
        if runs[0].output_bytes:
            fields.append(f"{runs[0].output_bytes / 1e9:.2f} GB out")
            if "disk_peak_mb" in runs[0].details:
                fields.append(f"{max(run.details['disk_peak_mb'] for run in runs) / 1e3:.1f} GB disk")
        if name != "tercet":
            lowest, highest = min(seconds[name]) / max(reference), max(seconds[name]) / min(reference)
            ratio = statistics.median(seconds[name]) / statistics.median(reference)
            fields.append(f"{ratio:.2f}x ({lowest:.2f}-{highest:.2f})")
        print(f"{name:<8}", ", ".join(fields))


def measure_run(runner: TercetRunner | PeerRunner, jobs: list[Document]) -> Measurement:
    os.sync()  # An engine must not wait for the writes and deletions of its predecessor.
    if isinstance(runner, PeerRunner):
        return runner.measure_batch(jobs)
    usage = subprocess.run(["du", "-sB1MB", runner.cluster.cluster_directory], capture_output=True)
    measurement = runner.measure_batch(jobs)
    measurement.details["disk_peak_mb"] = int(usage.stdout.split()[0]) + measurement.details["disk_growth_mb"]
    return measurement


def measure_round(
    options: argparse.Namespace, runners: dict[str, TercetRunner | PeerRunner], jobs: list[Document], round_index: int
) -> Iterator[tuple[str, str, Measurement]]:
    """Run `jobs` once on every engine. Yield the workload's title, the engine's name and the measurement."""
    title = jobs[0]["name"] if len(jobs) == 1 else f"{len(jobs)} jobs from {jobs[0]['name']}"
    statistics_jobs = [job for job in jobs if job["kind"] != "sort"]
    for name, runner in runners.items():
        measurement = measure_run(runner, jobs)
        yield title, name, measurement
        if options.statistics:
            yield "its statistics", name, measure_run(runner, statistics_jobs)
        if name != "tercet" or not isinstance(runner, TercetRunner):
            continue
        if options.export:
            yield title, "export", measure_run(dataclasses.replace(runner, is_export_separate=True), jobs)
        if options.kill_worker:
            delay_seconds = 0.8 * measurement.elapsed_seconds * (round_index + 0.5) / options.repeat
            yield title, "killed", measure_run(dataclasses.replace(runner, kill_delay_seconds=delay_seconds), jobs)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.compare", description=__doc__)
    parser.add_argument("--statistics", action="store_true", help="also time the batch without its sorts")
    parser.add_argument("--export", action="store_true", help="also time `run` followed by `export`")
    parser.add_argument("--kill-worker", action="store_true", help="also time the batch with a worker killed")
    parser.add_argument("--read-with-spark", action="store_true", help="finally check that Spark reads the output")
    options = parse_options(parser)
    workload = load_workload(options)
    subsets = list_subsets(options, workload)
    if not all(subsets):
        parser.error(f"one of --subsets={options.subsets} matches no job")
    measurements: dict[str, dict[str, list[Measurement]]] = {}
    with contextlib.ExitStack() as stack:
        runners = start_runners(options, workload, stack)
        start_time, start_steal_seconds = time.monotonic(), read_steal_seconds()
        try:
            for jobs, round_index in itertools.product(subsets, range(options.repeat)):
                for title, name, measurement in measure_round(options, runners, jobs, round_index):
                    measurements.setdefault(title, {}).setdefault(name, []).append(measurement)
                    print_measurement(name, measurement)
        finally:
            for title, runs in measurements.items():
                print_summary(title, runs)
            if options.report:
                options.report.write_text(json.dumps(measurements, default=dataclasses.asdict, indent=1))
        steal_fraction = (read_steal_seconds() - start_steal_seconds) / (time.monotonic() - start_time) / options.cores
        print(f"Steal time {steal_fraction:.1%}.", end=" ")
        print(
            "Tercet's answers were NOT checked." if options.no_check else "Every answer of Tercet matches the oracle.",
            flush=True,
        )
        if options.read_with_spark:
            inspect_output = partial(check_spark_reads, options.spark_python.absolute())
            dataclasses.replace(cast(TercetRunner, runners["tercet"]), inspect_output=inspect_output).measure_batch()


if __name__ == "__main__":
    main()
