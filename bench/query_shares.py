"""Time the nightly beside 64 query clients, and 20 dashboards during it, also when a worker or the leader is killed."""

import argparse
import contextlib
import importlib
import os
import signal
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np

from bench.cluster import LocalCluster
from bench.compare import parse_options, start_builds
from bench.lookups import list_filters
from bench.oracle.mismatch import check_condition
from bench.runners import TercetRunner
from bench.storage import find_leader
from bench.values import Document
from bench.worker_faults import run_checked_batch

REFRESH_SECONDS = 5
KILL_DELAY_SECONDS = 2


@dataclass(frozen=True)
class Scenario:
    queries: list[Callable[[], object]]  # Each client repeats one of them.
    client_count: int = 64
    interval_seconds: float = 0
    is_staggered: bool = False
    find_victim: Callable[[LocalCluster], Document] | None = None


def list_scenarios(runner: TercetRunner) -> dict[str, Scenario]:
    cluster = runner.cluster
    client = importlib.import_module("tercet").Client(cluster.cluster_directory)
    filters = list_filters(runner.workload.list_files("flows"))
    totals = {"kind": "totals", "dataset": "flows", "sum": ["bytes"]}
    talkers = totals | {"group_by": ["src_addr"], "order_by": "sum_bytes", "limit": 20}
    small_jobs: list[Document] = [
        talkers | {"where": filters["15-minutes"]},
        totals | {"group_by": ["start_time/5m"], "where": filters["hour"]},
        totals | {"group_by": ["protocol"], "where": filters["unaligned-hour"]},
        {"kind": "sort", "dataset": "flows", "key": ["start_time"], "limit": 100, "where": filters["src_addr-v4"]},
    ]

    def post_query(job: Document) -> object:
        report = client.run_query(job)
        check_condition(report["state"] == "succeeded", f"a query did not succeed: {report['error']}")
        return report["result"]

    def run_command(manifest_path: object) -> object:
        return cluster.run_json("run", manifest_path)["jobs"][0]["result"]

    small_queries: list[Callable[[], object]] = [partial(post_query, job) for job in small_jobs]
    dashboards = partial(Scenario, small_queries, 20, REFRESH_SECONDS)
    return {
        "alone": Scenario([], 0),
        "small-queries": Scenario(small_queries),
        "full-scans": Scenario(
            [partial(post_query, talkers), partial(post_query, totals | {"group_by": ["protocol"]})]
        ),
        "commands": Scenario(
            [partial(run_command, cluster.write_json({"jobs": [job | {"name": "query"}]})) for job in small_jobs]
        ),
        "dashboards": dashboards(),
        "worker-killed": dashboards(is_staggered=True, find_victim=lambda cluster: cluster.list_processes("worker")[0]),
        "leader-killed": dashboards(is_staggered=True, find_victim=find_leader),
    }


@contextlib.contextmanager
def run_clients(cluster: LocalCluster, scenario: Scenario, latencies: list[float]) -> Iterator[None]:
    """Every result must equal that of the idle cluster."""
    expected_results = [query() for query in scenario.queries]
    stop = threading.Event()

    def repeat_query(client_index: int) -> None:
        index = client_index % len(scenario.queries)
        start_time = time.monotonic()
        if scenario.is_staggered:
            start_time += scenario.interval_seconds * client_index / scenario.client_count
        while not stop.wait(start_time - time.monotonic()):
            check_condition(
                scenario.queries[index]() == expected_results[index], f"the result of query {index} differs"
            )
            latencies.append(time.monotonic() - start_time)
            start_time = max(start_time + scenario.interval_seconds, time.monotonic())

    def kill_process(process: Document) -> None:
        stop.wait(KILL_DELAY_SECONDS)
        os.kill(process["pid"], signal.SIGKILL)
        stop.wait()
        cluster.run_command("cluster", "start", process["id"])

    with ThreadPoolExecutor(scenario.client_count + 1) as pool:
        futures = [pool.submit(repeat_query, index) for index in range(scenario.client_count)]
        if scenario.find_victim:
            futures.append(pool.submit(kill_process, scenario.find_victim(cluster)))
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.query_shares", description=__doc__)
    parser.add_argument("--scenarios", nargs="+", help="default: all")
    options = parse_options(
        parser, records=40_000_000, cores=8, worker_memory_mib=512, cluster_options=["--coordinators", "3"]
    )
    with contextlib.ExitStack() as stack:
        for build_name, runner in start_builds(options, stack).items():
            scenarios = list_scenarios(runner)
            durations: dict[str, list[float]] = {name: [] for name in ["alone", *(options.scenarios or scenarios)]}
            latencies: dict[str, list[float]] = {name: [] for name in durations}
            for name in [*durations] * options.repeat:
                report = run_checked_batch(runner, run_clients(runner.cluster, scenarios[name], latencies[name]))
                durations[name].append(report["elapsed_seconds"])
            for name, seconds in durations.items():
                ratio = statistics.median(seconds) / statistics.median(durations["alone"])
                text = f"{build_name} {name}: nightly {' '.join(f'{value:.1f}' for value in seconds)} s, {ratio:.2f}x"
                if latencies[name]:
                    median, p99 = np.percentile(latencies[name], [50, 99])
                    text += f"; {len(latencies[name])} queries, median {median:.3f} s, p99 {p99:.3f} s"
                print(text, flush=True)
    print("The nightly's answers were NOT checked." if options.no_check else "The nightly's answers match the oracle.")


if __name__ == "__main__":
    main()
