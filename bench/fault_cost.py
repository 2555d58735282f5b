"""Time a batch without a fault, then with processes killed or paused at moments spread over its run."""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.compare import parse_options, print_measurement, start_tercet
from bench.latency import create_ingest_function, run_client
from bench.oracle.mismatch import check_condition
from bench.runners import TercetRunner
from bench.values import Document

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
PROBE_INTERVAL_SECONDS = 0.25


def read_results(runner: TercetRunner) -> list[Document]:
    jobs = json.loads((runner.cluster.directory / "report.json").read_text())["jobs"]
    return [job["result"] | {"part_count": None} for job in jobs]


@contextlib.contextmanager
def probe_ingest_latency(runner: TercetRunner) -> Iterator[None]:
    """Commit small batches throughout the block, and print the worst latency."""
    stop = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        latencies = executor.submit(run_client, create_ingest_function(runner), PROBE_INTERVAL_SECONDS, stop)
        try:
            yield
        finally:
            stop.set()
    print(f"worst ingest latency {max(latencies.result(), default=0):.2f} s;", end=" ")


def measure_fault(runner: TercetRunner, fault: str, targets: list[Document], delay_seconds: float) -> float:
    """The `targets` stay down until the batch has ended."""

    def signal_targets(signal_number: int) -> None:
        for target in targets:
            os.kill(target["pid"], signal_number)

    timer = threading.Timer(delay_seconds, signal_targets, [SIGNALS[fault]])
    with probe_ingest_latency(runner) if targets[0]["role"] == "coordinator" else contextlib.nullcontext():
        runner.wait_for_replication()
        timer.start()
        measurement = runner.measure_batch()
    check_condition(not timer.is_alive(), f"the batch ended before delay_seconds={delay_seconds}")
    print(f"{fault} at {delay_seconds:.1f} s: {measurement.elapsed_seconds:.2f} s", flush=True)
    if fault == "pause":
        signal_targets(signal.SIGCONT)
    for target in targets if fault == "kill" else []:
        runner.cluster.run_command("cluster", "start", target["id"])
    while any(process["state"] != "up" for process in runner.cluster.list_processes()):
        time.sleep(0.5)
    return measurement.elapsed_seconds


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.fault_cost", description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=list(SIGNALS), default=list(SIGNALS))
    parser.add_argument("--target-count", type=int, default=1, help="workers that fail at once")
    parser.add_argument("--leader", action="store_true", help="fail the leader instead; needs 3 coordinators")
    parser.add_argument("--reference-runs", type=int, default=3, help="runs without a fault, at most --repeat")
    options = parse_options(parser)
    seconds: dict[str, list[float]] = {name: [] for name in ["none", *options.faults]}
    reference_indexes = {index * options.repeat // options.reference_runs for index in range(options.reference_runs)}
    with contextlib.ExitStack() as stack:
        runner = start_tercet(options, stack)
        for index in range(options.repeat):
            if index in reference_indexes:
                with probe_ingest_latency(runner) if options.leader else contextlib.nullcontext():
                    measurement = runner.measure_batch()
                print_measurement("no fault", measurement)
                seconds["none"].append(measurement.elapsed_seconds)
                expected_results = read_results(runner)
            for fault in options.faults:
                if options.leader:
                    targets = [
                        process for process in runner.cluster.list_processes("coordinator") if process["is_leader"]
                    ]
                else:
                    targets = random.sample(runner.cluster.list_processes("worker"), options.target_count)
                delay_seconds = min(seconds["none"]) * (index + 0.5) / options.repeat
                seconds[fault].append(measure_fault(runner, fault, targets, delay_seconds))
                check_condition(read_results(runner) == expected_results, "a result differs from the fault-free run")
    reference = statistics.median(seconds["none"])
    for name, values in seconds.items():
        print(
            f"{name:<6}",
            *(f"{value:.1f}" for value in values),
            f"s; worst {max(values) / reference:.2f} times the median without a fault",
        )


if __name__ == "__main__":
    main()
