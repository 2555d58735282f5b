"""Measures the latency of small ingests at a steady rate, and their effect on scans."""

import argparse
import concurrent.futures
import json
import os
import statistics
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.cluster import LocalCluster
from bench.values import Document


def find_leader(cluster: LocalCluster) -> Document:
    return next(process for process in cluster.list_processes("coordinator") if process["is_leader"])


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def write_links(cluster: LocalCluster, record_count: int, seed: int) -> Path:
    devices = np.random.default_rng(seed).integers(0, 2**40, (2, record_count), np.uint64)
    path = cluster.create_path(".parquet")
    pq.write_table(pa.table({"src_device": devices[0], "dst_device": devices[1]}), path)
    return path


def time_scan(cluster: LocalCluster, dataset: str) -> float:
    """Return the median seconds of a job that reads every record."""
    job = {"name": "scan", "kind": "ranks", "dataset": dataset, "column": "src_device", "values": [2**39]}
    return float(statistics.median(cluster.run_batch([job])["elapsed_seconds"] for _ in range(15)))


def measure_small_ingests(cluster: LocalCluster, arguments: argparse.Namespace) -> Document:
    """Start one `tercet ingest` per interval, and time each from its scheduled start."""
    path = write_links(cluster, arguments.records, 1)
    leader_pid = find_leader(cluster)["pid"]
    start_cpu_seconds = read_cpu_seconds(leader_pid)
    start_time = time.monotonic()

    def run_ingest(index: int) -> float:
        scheduled_time: float = start_time + index / arguments.rate
        time.sleep(max(0, scheduled_time - time.monotonic()))
        cluster.ingest_files("small", [path], "--schema", "edge", "--batch-id", index)
        return time.monotonic() - scheduled_time

    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        latencies = list(pool.map(run_ingest, range(arguments.count)))
    elapsed_seconds = time.monotonic() - start_time
    leader_cores = (read_cpu_seconds(leader_pid) - start_cpu_seconds) / elapsed_seconds
    cluster.ingest_files("large", [write_links(cluster, arguments.records * arguments.count, 2)], "--schema", "edge")
    time.sleep(3)
    datasets = {dataset["name"]: dataset for dataset in cluster.run_json("dataset", "list")["datasets"]}
    if datasets["small"]["record_count"] != datasets["large"]["record_count"]:
        raise RuntimeError(f"the record counts differ: {datasets}")
    return {
        "commits_per_second": arguments.count / elapsed_seconds,
        "latency_ms": {f"p{rank}": 1000 * np.percentile(latencies, rank) for rank in (50, 99, 100)},
        "leader_cores": leader_cores,
        "segment_counts": {name: dataset["segment_count"] for name, dataset in datasets.items()},
        "scan_seconds": {name: time_scan(cluster, name) for name in datasets},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-directory", type=Path, required=True, help="for the cluster")
    parser.add_argument("--tercet", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/tercet")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--rate", type=float, default=100, help="ingests per second")
    parser.add_argument("--records", type=int, default=100, help="per ingest")
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments.tercet, arguments.work_directory)
    cluster.start_cluster(arguments.workers, "32MiB", 1, "--coordinators", 3)
    try:
        report = measure_small_ingests(cluster, arguments)
    finally:
        cluster.stop_cluster()
    print(json.dumps(report, indent=1))


if __name__ == "__main__":
    main()
