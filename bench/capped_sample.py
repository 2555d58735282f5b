"""Run a sort and percentiles whose samples are larger than the memory cap of every process, and check the answers.

Wide records make the samples large. The workers and the coordinator apply their own caps, and this script applies the
same kernel limit to etcd, its supervisor and the client that submits the batch.
"""

import argparse
import json
import resource
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.cluster import LocalCluster
from bench.oracle import Oracle
from bench.oracle.mismatch import check_condition
from bench.processes import read_peak_memory_bytes
from bench.runners import REPOSITORY_DIRECTORY
from bench.values import Document

MIB = 2**20
KEY_SIZE = 800
SCHEMA = {"key": f"bytes({KEY_SIZE})", "value": f"bytes({KEY_SIZE})", "shard": "u8"}
# Jobs with different filters have separate samples.
PERCENTILES = {"kind": "percentiles", "dataset": "wide", "column": "key", "percentiles": [50]}
JOBS: list[Document] = [
    {"name": "sort", "kind": "sort", "dataset": "wide", "key": ["key"]},
    *(PERCENTILES | {"name": f"median-{shard}", "where": f"shard != {shard}"} for shard in range(14)),
]


def write_records(path: Path, record_count: int) -> None:
    generator = np.random.default_rng(1)
    keys = pa.Array.from_buffers(
        pa.binary(KEY_SIZE), record_count, [None, pa.py_buffer(generator.bytes(record_count * KEY_SIZE))]
    )
    shards = generator.integers(256, size=record_count, dtype=np.uint8)
    table = pa.table({"key": keys, "value": keys[::-1], "shard": shards, "sign": np.ones(record_count, np.int8)})
    pq.write_table(table, path, row_group_size=20_000, compression="none", use_dictionary=False)


def run_capped_batch(cluster: LocalCluster, cap_bytes: int) -> Document:
    """Cap the metadata processes and the client at `cap_bytes`, run JOBS, and check the samples and the peaks."""
    pids = {role: [entry["pid"] for entry in cluster.list_processes(role)] for role in ("worker", "coordinator")}
    pids["metadata"] = [entry[key] for entry in cluster.list_processes("metadata") for key in ("pid", "supervisor_pid")]
    for pid in pids["metadata"]:
        resource.prlimit(pid, resource.RLIMIT_DATA, (cap_bytes, cap_bytes))
    command = cluster.build_command("run", cluster.write_json({"jobs": JOBS}), "--json")
    report: Document = json.loads(subprocess.check_output(["prlimit", f"--data={cap_bytes}", *command]))
    for role, role_pids in pids.items():
        peaks = list(map(read_peak_memory_bytes, role_pids))
        print(f"{role}: at most {max(peaks) / MIB:.1f} MiB")
        check_condition(min(peaks) > 0 and max(peaks) <= cap_bytes, f"a {role} exited or exceeded {cap_bytes} bytes")
    for kind in ("sort", "percentiles"):
        jobs = [job for job in report["jobs"] if job["kind"] == kind]
        sample_bytes = sum(job["round_details"][0]["bytes_sent"] for job in jobs)
        print(f"{kind}: {sample_bytes / MIB:.0f} MiB sampled, {max(job['rounds']['used'] for job in jobs)} rounds")
        check_condition(sample_bytes > cap_bytes, f"the sample is below {cap_bytes} bytes: raise --records")
    return report


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.capped_sample", description=__doc__)
    parser.add_argument("--tercet", type=Path, default=REPOSITORY_DIRECTORY / "build/bin/tercet")
    parser.add_argument("--workers", type=int, default=1000, help="of 32 MiB each")
    parser.add_argument("--records", type=int, default=1_500_000, help="of 1,601 bytes each")
    parser.add_argument("--cap-mib", type=int, default=128, help="of every other process")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(options.tercet.resolve(), Path(directory))
        input_path, output_directory = cluster.create_path(".parquet"), cluster.create_path()
        write_records(input_path, options.records)
        cluster.start_cluster(options.workers, "32MiB", 1, "--coordinator-memory", f"{options.cap_mib}MiB")
        try:
            cluster.ingest_files("wide", [input_path], "--schema", cluster.write_schema(SCHEMA), "--replicas", 2)
            report = run_capped_batch(cluster, options.cap_mib * MIB)
            cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / "sort")
        finally:
            cluster.stop_cluster()
        oracle = Oracle()
        oracle.set_dataset("wide", SCHEMA, [input_path])
        oracle.check_batch(JOBS, report, output_directory)
    print(f"Every answer is right; the batch took {report['elapsed_seconds']:.1f} s.")


if __name__ == "__main__":
    main()
