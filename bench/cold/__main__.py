"""Time a batch with a distributed export on several hosts, alternating between builds, and check every answer.

Start the same command on every host, each with its own --host-index. The first host prints the results.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import shlex
import shutil
import statistics
import time
from pathlib import Path

from bench.cluster import LocalCluster
from bench.cold import answers, deployment
from bench.cold.hosts import HostGroup
from bench.cold.resources import Counters, evict_files, hold_spare_memory, record_counters
from bench.values import Document

STEPS = ["expect", "load", "run", "stop"]
PORTS_PER_BUILD = 100


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m bench.cold", description=__doc__)
    add_option = parser.add_argument
    add_option("--hosts", nargs="+", required=True)
    add_option("--host-index", type=int, required=True, help="this host's index in --hosts")
    add_option("--directory", type=Path, required=True, help="holds data and exports; the same path on every host")
    add_option("--tercet", type=Path, nargs="+", required=True, help="the program of each build")
    add_option("--builds", type=int, nargs="+", help="use only these indexes of --tercet")
    add_option("--steps", nargs="+", choices=STEPS, default=STEPS)
    add_option("--batch", type=Path, default=Path(__file__).parents[1] / "manifests/nightly.json")
    add_option("--jobs", default="", metavar="REGEX", help="run only the jobs whose name matches")
    add_option("--records", type=int, default=40_000_000, help="flows per host")
    add_option("--seed", type=int, default=1, help="host i generates its shard with this seed plus i")
    add_option("--expected", type=Path, help="the file that `expect` writes; default: in --directory")
    add_option("--shards", type=int, help="lets `expect` run on other hosts than the batch; default: one per host")
    add_option("--check", choices=["all", "results", "none"], default="all", help="`results` omits the exported rows")
    add_option("--worker-memory", default="512MiB")
    add_option("--free-memory-mib", type=int, default=896, help="MemAvailable for heaps and page cache; 0 for no limit")
    add_option("--init-options", type=shlex.split, default=[], help="more options for `cluster init`")
    add_option("--repeat", type=int, default=3, help="timed runs per build")
    add_option("--port", type=int, default=7300, help="the benchmark's own; the builds use higher ones")
    add_option("--report", type=Path, help="append each run's report and counters to this file, as a line of JSON")
    options = parser.parse_args()
    options.directory = options.directory.resolve()
    options.expected = options.expected or options.directory / "expected.json"
    return options


def write_expected(options: argparse.Namespace, hosts: HostGroup, jobs: list[Document]) -> None:
    directory = options.directory / "shards"
    for index in range(options.shards or len(hosts.names)):
        deployment.generate_shard(options.tercet[0], directory / str(index), options.records, options.seed + index)
    expected = answers.compute_expected(hosts, jobs, directory)
    shutil.rmtree(directory)
    if hosts.is_first:
        options.expected.write_text(json.dumps(expected))


def load_clusters(options: argparse.Namespace, hosts: HostGroup, clusters: dict[int, LocalCluster]) -> None:
    shard_directory = options.directory / f"shard-{hosts.index}"
    deployment.generate_shard(options.tercet[0], shard_directory, options.records, options.seed + hosts.index)
    for index, cluster in clusters.items():
        settings: list[object] = ["--memory", options.worker_memory, "--export-root", options.directory / "exports"]
        settings += ["--base-port", options.port + PORTS_PER_BUILD * (index + 1), *options.init_options]
        deployment.start_cluster(hosts, cluster, settings)
        start_time = time.monotonic()
        deployment.ingest_shards(hosts, cluster, shard_directory)
        if hosts.is_first:
            print(f"build {index}: ingested and replicated in {time.monotonic() - start_time:.1f} s", flush=True)
    shutil.rmtree(shard_directory)


def describe_run(elapsed_seconds: float, host_samples: list[list[Counters]], record_count: int) -> str:
    totals = [samples[-1] for samples in host_samples]
    page_cache_bytes = statistics.median(sample["page_cache_bytes"] for sample in itertools.chain(*host_samples))
    mean = {name: statistics.mean(host[name] for host in totals) for name in totals[0]}
    busiest_seconds = max(host["user_seconds"] + host["system_seconds"] for host in totals)
    seconds = (f"{name} {mean[f'{name}_seconds']:.1f}" for name in ("user", "system", "steal", "worker", "exporter"))
    sizes = (f"{name} {mean[f'{name}_bytes'] / record_count:.0f}" for name in ("read", "written", "sent"))
    return (
        f"{elapsed_seconds:.1f} s. Per host: CPU s {', '.join(seconds)}; B/record {', '.join(sizes)}; "
        f"{mean['read_count']:.0f} reads, {mean['write_count']:.0f} writes; "
        f"page cache {page_cache_bytes / 1e6:.0f} MB. "
        f"Busiest CPU {busiest_seconds / elapsed_seconds / len(os.sched_getaffinity(0)):.0%}."
    )


def measure_batch(options: argparse.Namespace, hosts: HostGroup, cluster: LocalCluster, jobs: list[Document]) -> None:
    output_directory = options.directory / "exports/batch"
    shutil.rmtree(output_directory, ignore_errors=True)
    pids = deployment.list_local_pids(cluster)
    with contextlib.ExitStack() as stack:
        if options.free_memory_mib:
            evict_files(options.directory)
            stack.enter_context(hold_spare_memory(options.free_memory_mib << 20, [*itertools.chain(*pids.values())]))
        hosts.wait_for_hosts()
        samples = stack.enter_context(record_counters(options.directory, pids))
        start_time = time.monotonic()
        if hosts.is_first:
            has_sorts = any(job["kind"] == "sort" for job in jobs)
            export_options = ["--output", output_directory, "--distributed"] if has_sorts else []
            report = cluster.run_json("run", cluster.write_json({"seed": options.seed, "jobs": jobs}), *export_options)
        elapsed_seconds = time.monotonic() - start_time
        hosts.wait_for_hosts()
    host_samples = hosts.gather_values(samples)
    expected: Document = {}
    if hosts.is_first:
        print(f"{cluster.directory.name}: {describe_run(elapsed_seconds, host_samples, options.records)}", flush=True)
        if options.report:
            with options.report.open("a") as file:
                run = {"build": cluster.directory.name, "seconds": elapsed_seconds}
                print(json.dumps(run | {"report": report, "counters": host_samples}), file=file)
        if options.check != "none":
            expected = json.loads(options.expected.read_text())
            answers.check_results(jobs, report, expected)
    for job in jobs:
        if options.check == "all" and job["kind"] == "sort":
            answers.check_export(hosts, job, output_directory / job["name"], expected.get(job["name"], {}))
    if hosts.is_first:
        print(f"Checked against the oracle: {options.check}.", flush=True)
    shutil.rmtree(output_directory, ignore_errors=True)


def main() -> None:
    options = parse_options()
    jobs = [job for job in json.loads(options.batch.read_text())["jobs"] if re.search(options.jobs, job["name"])]
    (options.directory / "exports").mkdir(parents=True, exist_ok=True)
    hosts = HostGroup(options.hosts, options.host_index, options.port)
    clusters = {
        index: LocalCluster(options.tercet[index].resolve(), options.directory / f"build-{index}")
        for index in options.builds or range(len(options.tercet))
    }
    try:
        if "expect" in options.steps:
            write_expected(options, hosts, jobs)
        if "load" in options.steps:
            load_clusters(options, hosts, clusters)
        if "run" in options.steps:
            for _, cluster in itertools.product(range(options.repeat), clusters.values()):
                measure_batch(options, hosts, cluster, jobs)
        hosts.wait_for_hosts()
    finally:
        for cluster in clusters.values():
            if "stop" in options.steps and cluster.cluster_directory.exists():
                cluster.stop_cluster()
                shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
