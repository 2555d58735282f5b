"""Times the nightly's export to MinIO against a directory export and a parallel upload of the same files.

Usage: python -m bench.object_storage --work-directory DIR [--records N]
"""

import argparse
import json
import os
import shutil
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

import pyarrow.fs

from bench.cluster import LocalCluster
from bench.generate import generate_missing_data
from bench.minio import BUCKET, MinioServer, make_aws_environment
from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA, Oracle
from bench.oracle.sorted_output import build_output_query, check_fingerprint
from bench.processes import AVAILABLE_CORES, read_cpu_seconds, use_cores
from bench.runners import read_child_cpu_seconds
from bench.values import Document

MANIFEST_PATH = Path(__file__).with_name("manifests") / "nightly.json"
Result = TypeVar("Result")


class ExportBenchmark:
    def __init__(self, cluster: LocalCluster, server: MinioServer, oracle: Oracle, cores: list[int]) -> None:
        self.cluster, self.server, self.oracle, self.cores = cluster, server, oracle, cores
        self.pids = [process["pid"] for process in cluster.list_processes()]
        self.seconds: dict[str, list[float]] = {}

    def time_call(self, label: str, function: Callable[[], Result]) -> Result:
        def read_clocks() -> list[float]:
            sender_seconds = time.process_time() + read_child_cpu_seconds() + read_cpu_seconds(self.pids)
            return [time.monotonic(), sender_seconds, read_cpu_seconds([self.server.process.pid])]

        start_clocks = read_clocks()
        with use_cores(self.cores):
            result = function()
        seconds = [end - start for start, end in zip(start_clocks, read_clocks(), strict=True)]
        self.seconds.setdefault(label, []).append(seconds[0])
        print(f"| {label} |", *(f"{value:.2f} |" for value in seconds), flush=True)
        return result

    def upload_files(self, directory: Path) -> None:
        def upload_file(path: Path) -> None:
            with self.server.file_system.open_output_stream(f"{BUCKET}/{path.relative_to(directory)}") as stream:
                stream.write(path.read_bytes())

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(upload_file, filter(Path.is_file, directory.rglob("*"))))

    def check_bucket_with_duckdb(self, jobs: list[Document]) -> None:
        with self.server.connect_duckdb() as connection:
            for job in (job for job in jobs if job["kind"] == "sort"):
                scan = f"read_parquet('s3://{BUCKET}/night/{job['name']}/*.parquet')"
                query = build_output_query(self.oracle.datasets[job["dataset"]], job, scan)
                record_count, fingerprint, _ = connection.execute(query).fetchall()[0]
                check_fingerprint(record_count, fingerprint, self.oracle.compute_expected(job))

    def run_round(self) -> None:
        """The oracle checks each export, those to the bucket as DuckDB and as pyarrow read them back."""
        jobs, directory = json.loads(MANIFEST_PATH.read_text())["jobs"], self.cluster.create_path()
        file_system = self.server.file_system

        def time_export(label: str, *options: object) -> None:
            report = self.time_call(label, lambda: self.cluster.run_json("run", MANIFEST_PATH, "--output", *options))
            if directory.exists():
                self.time_call("upload", lambda: self.upload_files(directory))
            else:
                self.check_bucket_with_duckdb(jobs)
                directory.mkdir()
                pyarrow.fs.copy_files(f"{BUCKET}/night", str(directory), source_filesystem=file_system)
            self.oracle.check_batch(jobs, report, directory)
            shutil.rmtree(directory)
            file_system.delete_dir_contents(BUCKET)

        time_export("directory", directory)
        time_export("bucket", f"s3://{BUCKET}/night")
        time_export("distributed", f"s3://{BUCKET}/night", "--distributed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist; deleted at the end")
    parser.add_argument("--tercet", type=Path, default=Path("build/bin/tercet"))
    parser.add_argument("--records", type=int, default=20_000_000)
    parser.add_argument("--cores", type=int, default=4, help="of the cluster and its client; MinIO has as many others")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory, core_count, cores = arguments.work_directory, arguments.cores, sorted(AVAILABLE_CORES)
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        generate_missing_data(directory / "input", arguments.records, arguments.records // 100, arguments.seed)
        server, cluster = MinioServer(directory, core_count), LocalCluster(arguments.tercet.resolve(), directory)
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(make_aws_environment(server.address))
        with use_cores(cores[-core_count:]):
            server.start_server()
        stack.callback(server.kill_server)
        with use_cores(cores[:core_count]):
            cluster.start_cluster(core_count, "512MiB", 1, "--coordinators", 1, "--export-root", f"s3://{BUCKET}")
        stack.callback(cluster.stop_cluster)
        oracle = Oracle()
        for name, schema_name, schema in [("flows", "flow", FLOW_SCHEMA), ("links", "edge", EDGE_SCHEMA)]:
            paths = sorted((directory / "input" / name).glob("*.parquet"))
            oracle.set_dataset(name, schema, paths)
            cluster.ingest_files(name, paths, "--schema", schema_name)
        benchmark = ExportBenchmark(cluster, server, oracle, cores[:core_count])
        print("| output | wall s | sender's CPU s | MinIO's CPU s |\n| --- | --- | --- | --- |")
        for _ in range(arguments.repeat):
            benchmark.run_round()
    medians = {label: statistics.median(seconds) for label, seconds in benchmark.seconds.items()}
    for label in ("bucket", "distributed"):
        print(f"{label}: {medians[label] / max(medians['directory'], medians['upload']):.2f} times the longer baseline")


if __name__ == "__main__":
    main()
