"""Measure the latency of small jobs and ingests, on an idle cluster and while a batch runs."""

import argparse
import contextlib
import importlib
import os
import random
import tempfile
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from bench.compare import parse_options, print_measurement, start_tercet
from bench.oracle.mismatch import check_condition
from bench.processes import AVAILABLE_CORES, use_cores
from bench.runners import TercetRunner

SMALL_RECORD_COUNT = 10_000
INGEST_RECORD_COUNT = 100
JOB_COMMANDS = [
    "percentiles small --column bytes --percentiles 50,99",
    "ranks small --column bytes --values 1500",
    "f2 small --key src_addr",
    "distinct small --key dst_addr",
    "heavy-hitters small --key src_addr --phi 0.01",
    "components small --columns src_addr,dst_addr",
    "sort small --key src_addr",
]


def write_flow_sample(runner: TercetRunner, record_count: int) -> Path:
    path = runner.cluster.create_path(".parquet")
    pq.write_table(pq.read_table(runner.workload.list_files("flows")[0])[:record_count], path)
    return path


def create_ingest_function(runner: TercetRunner, uses_python_client: bool = False) -> Callable[[], object]:
    """Return a function that commits one small batch. Without a new batch ID, it would be refused as a duplicate."""
    path = write_flow_sample(runner, INGEST_RECORD_COUNT)
    if uses_python_client:
        client = importlib.import_module("tercet").Client(runner.cluster.cluster_directory, runner.cluster.program)
        table = pq.read_table(path)
        return lambda: client.ingest_table("incoming", table, schema="flow", batch_id=uuid.uuid4().hex)
    return lambda: runner.cluster.ingest_files("incoming", [path], "--schema", "flow", "--batch-id", uuid.uuid4().hex)


def time_call(function: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def run_client(function: Callable[[], object], interval_seconds: float, stop: threading.Event) -> list[float]:
    """Call `function` once per interval, or back to back if it takes longer, and return the latencies."""
    latencies: list[float] = []
    delay_seconds = random.uniform(0, interval_seconds)
    while not stop.wait(delay_seconds):
        latencies.append(time_call(function))
        delay_seconds = max(0, interval_seconds - latencies[-1])
    return latencies


def print_latencies(name: str, latencies: list[float], elapsed_seconds: float | None = None) -> None:
    median, tail, worst = np.percentile(latencies, [50, 99, 100]) * 1000
    print(
        f"{name:<24} {len(latencies):6} calls  p50 {median:6.0f} ms  p99 {tail:6.0f} ms  worst {worst:6.0f} ms",
        f" {len(latencies) / elapsed_seconds:4.0f} per second" if elapsed_seconds else "",
        flush=True,
    )


def time_batch(runner: TercetRunner, clients: list[tuple[str, Callable[[], object]]], cores: Iterable[int]) -> int:
    """Run the batch while each of `clients` calls its function on `cores`. Return the number of ingests."""
    runner.wait_for_replication()
    stop = threading.Event()
    with tempfile.TemporaryDirectory(dir=runner.cluster.directory) as output_directory:
        with ThreadPoolExecutor(max(len(clients), 1)) as executor:
            start_time = time.perf_counter()
            with use_cores(cores):
                futures = [(name, executor.submit(run_client, function, 1, stop)) for name, function in clients]
            try:
                report, measurement = runner.time_run_and_exports(runner.workload.jobs, Path(output_directory))
            finally:
                stop.set()
            elapsed_seconds = time.perf_counter() - start_time
        if runner.oracle:
            runner.oracle.check_batch(runner.workload.jobs, report, Path(output_directory))
    print_measurement("batch" if clients else "batch alone", measurement)
    latencies: dict[str, list[float]] = defaultdict(list)
    for name, future in futures:
        latencies[name] += future.result()
    for name, values in latencies.items():
        print_latencies(f"{name} during the batch", values, elapsed_seconds)
    return len(latencies["ingest"])


def count_incoming_records(runner: TercetRunner) -> int:
    datasets = runner.cluster.run_json("dataset", "list")["datasets"]
    return sum(dataset["record_count"] for dataset in datasets if dataset["name"] == "incoming")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.latency", description=__doc__)
    parser.add_argument("--ingest-clients", type=int, default=100, help="each commits once a second")
    parser.add_argument("--job-clients", type=int, default=10, help="each runs one job a second")
    parser.add_argument("--separate-clients", action="store_true", help="pin the clients to the cores beyond --cores")
    parser.add_argument("--python-client", action="store_true", help="ingest through it; needs PYTHONPATH=python")
    options = parse_options(parser)
    cluster_cores = os.sched_getaffinity(0)
    client_cores = AVAILABLE_CORES - cluster_cores if options.separate_clients else cluster_cores
    if not client_cores:
        parser.error(f"--separate-clients needs more cores than --cores={options.cores}")
    with contextlib.ExitStack() as stack:
        runner = start_tercet(options, stack)
        cluster = runner.cluster
        small_path = write_flow_sample(runner, SMALL_RECORD_COUNT)
        cluster.ingest_files("small", [small_path], "--schema", "flow", "--batch-id", "small")
        ingest_records = create_ingest_function(runner, options.python_client)

        def run_job(command: str = "") -> None:
            cluster.run_command(*(command or random.choice(JOB_COMMANDS)).split())

        runner.wait_for_replication()
        for command in JOB_COMMANDS:
            print_latencies(f"idle {command.split()[0]}", [time_call(partial(run_job, command)) for _ in range(20)])
        time_batch(runner, [], client_cores)
        print_latencies("idle ingest", [time_call(ingest_records) for _ in range(20)])

        clients = [("ingest", ingest_records)] * options.ingest_clients + [("job", run_job)] * options.job_clients
        expected_count = count_incoming_records(runner)
        for _ in range(options.repeat):
            expected_count += INGEST_RECORD_COUNT * time_batch(runner, clients, client_cores)
        record_count = count_incoming_records(runner)
        check_condition(record_count == expected_count, f"{record_count} records are stored, expected {expected_count}")


if __name__ == "__main__":
    main()
