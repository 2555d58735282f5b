"""Times one sort per data shape on Tercet and on DuckDB, and checks Tercet's output.

Usage: python -m bench.sort_shapes --work-directory DIR [--records N] [--shapes REGEX]
"""

import argparse
import re
import shutil
import statistics
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from bench.cluster import LocalCluster
from bench.oracle import FLOW_SCHEMA, Oracle
from bench.runners import PeerRunner, TercetRunner, Workload
from bench.values import Document
from bench.workload import RECORDS_PER_FILE, count_files
from bench.workload.flows import build_flow_table

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]
WORKER_COUNT = 16
PEER_OPTIONS = ["--engine", "duckdb", "--cores", WORKER_COUNT, "--memory", 30 << 30, "--no-share-work"]
PEER_OPTIONS += ["--setting", "allocator_background_threads=true"]
# They differ only in how addresses are represented.
PEER_CONFIGURATIONS = {"default": [], "halves": ["--address-type", "halves", "--no-sort-prefix"]}


@dataclass
class Shape:
    name: str
    table: pa.Table
    schema: dict[str, str]
    key: list[str]
    fields: Document = field(default_factory=dict)

    def __post_init__(self) -> None:
        if "sign" not in self.table.column_names:
            self.table = self.table.append_column("sign", pa.array(np.ones(len(self.table), np.int8)))


def convert_to_binary(rows: NDArray[np.uint8]) -> pa.Array:
    return pa.Array.from_buffers(pa.binary(rows.shape[1]), len(rows), [None, pa.py_buffer(rows.tobytes())])


def generate_shapes(flow_count: int, seed: int) -> Iterator[Shape]:
    """Every shape has about as many bytes as `flow_count` flows."""
    random = np.random.default_rng(seed)

    def draw_bytes(record_count: int, size: int) -> NDArray[np.uint8]:
        return np.frombuffer(random.bytes(record_count * size), np.uint8).reshape(record_count, size)

    with ThreadPoolExecutor() as executor:
        file_indexes = range(count_files(flow_count))
        flows = pa.concat_tables(executor.map(partial(build_flow_table, seed, flow_count), file_indexes))
    size = flows.nbytes
    yield Shape("flow_key", flows, FLOW_SCHEMA, FLOW_KEY)
    pairs = pa.table({name: draw_bytes(size // 17, 8).view(np.uint64)[:, 0] for name in ("source", "target")})
    yield Shape("narrow_record", pairs, {"source": "u64", "target": "u64"}, ["source"])
    pairs = pairs[: size // 53]
    duckdb.execute("set enable_progress_bar = false")  # It would interrupt the table.
    urls = duckdb.sql(
        "select 'https://host' || (source % 1000) || '.example.org/' || (target >> (source % 50)) as url, "
        "source as size from pairs"
    ).to_arrow_table()
    yield Shape("strings", urls, {"url": "string(64)", "size": "u64"}, ["url"])
    lengths = {"key": 10, "value": 90}
    records = pa.table({name: convert_to_binary(draw_bytes(size // 101, length)) for name, length in lengths.items()})
    yield Shape("sort_benchmark", records, {name: f"bytes({length})" for name, length in lengths.items()}, ["key"])
    del pairs, urls, records
    yield Shape("narrow_key", flows, FLOW_SCHEMA, ["protocol"])
    yield Shape("wide_key", flows, FLOW_SCHEMA, list(reversed(FLOW_SCHEMA)))
    yield Shape("net", flows, FLOW_SCHEMA, FLOW_KEY, {"net": True})
    yield Shape("rank", flows, FLOW_SCHEMA, FLOW_KEY, {"rank_column": True})
    ordered = flows.sort_by("start_time")
    yield Shape("sorted", ordered, FLOW_SCHEMA, ["start_time"])
    yield Shape("reversed", ordered.take(np.arange(flow_count)[::-1]), FLOW_SCHEMA, ["start_time"])
    yield Shape("identical", flows.take(np.zeros(flow_count, np.int64)), FLOW_SCHEMA, FLOW_KEY)
    for name in ("src_addr", "dst_addr"):
        prefixes = np.tile(np.frombuffer(bytes.fromhex("20010db8" + "00" * 9), np.uint8), (flow_count, 1))
        addresses = convert_to_binary(np.hstack([prefixes, draw_bytes(flow_count, 3)]))
        flows = flows.set_column(flows.column_names.index(name), name, addresses)
    yield Shape("ipv6_prefix", flows, FLOW_SCHEMA, FLOW_KEY)


def write_workload(shape: Shape, data_directory: Path) -> Workload:
    (data_directory / shape.name).mkdir(parents=True)

    def write_file(first_row: int) -> None:
        path = data_directory / shape.name / f"part-{first_row:012}.parquet"
        pq.write_table(shape.table.slice(first_row, RECORDS_PER_FILE), path, row_group_size=250_000)

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_file, range(0, len(shape.table), RECORDS_PER_FILE)))
    job = {"name": "sorted", "kind": "sort", "dataset": shape.name, "key": shape.key, **shape.fields}
    return Workload(data_directory, {shape.name: shape.schema}, [job], 0)


def measure_shape(cluster: LocalCluster, shape: Shape, arguments: argparse.Namespace) -> str:
    """Return the shape's row of the table. DuckDB's time is that of its fastest configuration."""
    directory = cluster.create_path()
    workload = write_workload(shape, directory / "data")
    oracle = Oracle()
    oracle.set_dataset(shape.name, shape.schema, workload.list_files(shape.name))
    tercet = TercetRunner(cluster, workload, oracle, arguments.memory_mib << 20)
    tercet.ingest_dataset(shape.name, ["--replicas", 2, "--batch-id", shape.name])
    runs, peer_seconds = [], {}
    for name, options in PEER_CONFIGURATIONS.items():
        if name != "default" and "ip" not in shape.schema.values():
            continue
        peer = PeerRunner(Path(sys.executable), workload, directory, [*PEER_OPTIONS, *options])
        seconds = []
        try:
            for _ in range(arguments.repeat):
                runs.append(tercet.measure_batch())
                tercet.oracle = None  # The later runs sort the same records.
                seconds.append(peer.measure_batch(workload.jobs).elapsed_seconds)
        finally:
            peer.close_session()
        peer_seconds[name] = statistics.median(seconds)
    cluster.run_command("dataset", "drop", shape.name)
    shutil.rmtree(directory)
    wall_seconds = statistics.median(run.elapsed_seconds for run in runs)
    cpu_seconds = statistics.median(run.cpu_seconds for run in runs)
    best_name = min(peer_seconds, key=peer_seconds.__getitem__)
    cells = [wall_seconds, wall_seconds * 1e9 / shape.table.nbytes, cpu_seconds * 1e9 / shape.table.nbytes]
    cells += [peer_seconds[best_name], peer_seconds[best_name] / wall_seconds]
    return f"| {shape.name} | {len(shape.table)} | {' | '.join(f'{cell:.2f}' for cell in cells)} | {best_name} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist; deleted at the end")
    parser.add_argument("--tercet", type=Path, default=Path("build/bin/tercet"))
    parser.add_argument("--records", type=int, default=50_000_000, help="of flows; other shapes match the bytes")
    parser.add_argument("--shapes", default="", help="a regular expression that selects shapes by name")
    parser.add_argument("--memory-mib", type=int, default=110, help="each worker's cap")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.work_directory.mkdir(parents=True)
    cluster = LocalCluster(arguments.tercet.resolve(), arguments.work_directory)
    cluster.start_cluster(WORKER_COUNT, f"{arguments.memory_mib}MiB", 1, "--coordinators", 1)
    try:
        print("| shape | records | Tercet s | ns per byte | core-ns per byte | DuckDB s | ratio | configuration |")
        print("| --- " * 8 + "|")
        for shape in generate_shapes(arguments.records, arguments.seed):
            if re.search(arguments.shapes, shape.name):
                print(measure_shape(cluster, shape, arguments), flush=True)
    finally:
        cluster.stop_cluster()
        shutil.rmtree(arguments.work_directory)


if __name__ == "__main__":
    main()
