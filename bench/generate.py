"""Generate the benchmark datasets `flows` and `links` as Parquet files."""

import argparse
import os
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

from bench.workload import count_files
from bench.workload.flows import DISTRIBUTIONS, build_flow_table
from bench.workload.links import MINIMUM_LINK_EVENT_COUNT, build_link_table


def write_file(dataset: str, record_count: int, file_index: int, arguments: argparse.Namespace) -> None:
    build_flows = partial(build_flow_table, distribution=DISTRIBUTIONS[arguments.distribution])
    build_table = build_flows if dataset == "flows" else build_link_table
    pq.write_table(
        build_table(arguments.seed, record_count, file_index),
        arguments.output / dataset / f"part-{file_index:06d}.parquet",
        compression="zstd",
        row_group_size=250_000,
        use_dictionary=["dst_port", "protocol", "tcp_flags", "packets", "exporter_id", "sign"],
    )


def generate_missing_data(
    directory: Path, record_count: int, link_count: int, seed: int, distribution: str = "nightly"
) -> None:
    """Create `directory` atomically, unless it exists."""
    if directory.exists():
        return
    print(f"Generating {record_count} flows and {link_count} link events with seed {seed}.", flush=True)
    partial_directory = directory.resolve().with_suffix(".partial")
    shutil.rmtree(partial_directory, ignore_errors=True)
    options = [f"--records={record_count}", f"--links={link_count}", f"--seed={seed}", f"--distribution={distribution}"]
    command = [sys.executable, "-m", "bench.generate", *options, f"--output={partial_directory}"]
    subprocess.run(command, cwd=Path(__file__).parents[1], check=True)
    partial_directory.rename(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, required=True, help="flow records, including retractions")
    parser.add_argument("--links", type=int, required=True, help="link events, including retractions")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--distribution", choices=list(DISTRIBUTIONS), default="nightly", help="of the flows")
    parser.add_argument("--output", type=Path, required=True, help="output directory")
    parser.add_argument("--processes", type=int, help="generator processes; default: available cores, at most 16")
    arguments = parser.parse_args()
    if arguments.records < 0:
        parser.error(f"--records must be non-negative, got {arguments.records}")
    if arguments.links != 0 and arguments.links < MINIMUM_LINK_EVENT_COUNT:
        parser.error(f"--links must be 0 or at least {MINIMUM_LINK_EVENT_COUNT}, got {arguments.links}")
    record_counts = {"flows": arguments.records, "links": arguments.links}
    for dataset in record_counts:
        if any((arguments.output / dataset).glob("*.parquet")):
            parser.error(f"--output already contains Parquet files in {arguments.output / dataset}")
        (arguments.output / dataset).mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.processes or min(os.cpu_count() or 1, 16)) as executor:
        futures = [
            executor.submit(write_file, dataset, record_count, file_index, arguments)
            for dataset, record_count in record_counts.items()
            for file_index in range(count_files(record_count))
        ]
        for future in futures:
            future.result()


if __name__ == "__main__":
    main()
