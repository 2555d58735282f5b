"""Time a batch without a fault, then with processes killed or paused at moments spread over its run.

With --steady, alternate runs without faults and runs with a steady rate of kills and pauses and one slow worker.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import signal
import statistics
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.compare import parse_options, print_measurement, start_tercet
from bench.latency import create_ingest_function, run_client
from bench.oracle.mismatch import check_condition
from bench.runners import TercetRunner
from bench.values import Document
from bench.worker_faults import Fault, WorkerFaults, run_checked_batch, wait_until_up

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
PROBE_INTERVAL_SECONDS = 0.25
STEADY_RESTART_SECONDS = 1
STEADY_PAUSE_SECONDS = 2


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
    wait_until_up(runner.cluster)
    return measurement.elapsed_seconds


def measure_steady_faults(runner: TercetRunner, fault_count: int, pair_count: int) -> None:
    """`fault_count` is the mean number of faults within the duration of the preceding fault-free run."""
    faults = WorkerFaults(runner.cluster, random.Random())
    kinds: list[Fault] = [
        functools.partial(faults.kill_worker, restart_seconds=STEADY_RESTART_SECONDS),
        functools.partial(faults.pause_worker, seconds=STEADY_PAUSE_SECONDS),
    ]

    def time_batch(injection: contextlib.AbstractContextManager[None]) -> float:
        report = run_checked_batch(runner, injection)
        rounds = [details for job in report["jobs"] for details in job["round_details"]]
        retry_bytes, sent_bytes = (sum(details[field] for details in rounds) for field in ("retry_bytes", "bytes_sent"))
        print(
            f"{faults.fault_count:3} faults: {report['elapsed_seconds']:.1f} s,",
            f"{retry_bytes / sent_bytes:.2%} repeated, slow machines: {report.get('slow_machines')}",
            flush=True,
        )
        return float(report["elapsed_seconds"])

    reference_seconds, fault_seconds = [], []
    for _ in range(pair_count):
        reference_seconds.append(time_batch(faults.inject_faults(kinds, [])))
        delays = faults.draw_delays(reference_seconds[-1] / fault_count)
        fault_seconds.append(time_batch(faults.inject_faults(kinds, delays, slow_worker_count=1)))
    ratio = statistics.median(fault_seconds) / statistics.median(reference_seconds)
    print(f"The faults cost {ratio:.3f} times, by the medians.")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.fault_cost", description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=list(SIGNALS), default=list(SIGNALS))
    parser.add_argument("--target-count", type=int, default=1, help="workers that fail at once")
    parser.add_argument("--leader", action="store_true", help="fail the leader instead; needs 3 coordinators")
    parser.add_argument("--reference-runs", type=int, default=3, help="runs without a fault, at most --repeat")
    parser.add_argument("--steady", type=int, metavar="COUNT", help="kills and pauses per fault-free duration")
    options = parse_options(parser)
    if options.steady:
        with contextlib.ExitStack() as stack:
            return measure_steady_faults(start_tercet(options, stack), options.steady, options.repeat)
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
