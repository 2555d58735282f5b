"""Time `ingest --follow` on a backlog of files against a plain ingest of the same files, alternately."""

import argparse
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv

from bench.cluster import LocalCluster
from bench.oracle.mismatch import check_equal

SCHEMA = {"flow_id": "u64", "src_port": "u16", "bytes": "u64"}
INTERVAL_SECONDS = 1


def write_backlog(directory: Path, file_count: int, row_count: int, seed: int) -> int:
    """Return the sum of the column `bytes`."""
    directory.mkdir()
    generator, byte_sum = np.random.default_rng(seed), 0
    for index in range(file_count):
        columns = [generator.integers(limit, size=row_count) for limit in (1 << 62, 1 << 16, 10**6)]
        pyarrow.csv.write_csv(pa.table(columns, names=list(SCHEMA)), directory / f"{index}.csv")
        byte_sum += int(columns[-1].sum())
    return byte_sum


def follow_backlog(cluster: LocalCluster, command: list[object], record_count: int) -> None:
    """Return once the follower has acknowledged `record_count` records, and has exited."""
    follower = cluster.start_command(*command, "--follow", "--interval", INTERVAL_SECONDS, "--json")
    try:
        for line in follower.stdout or ():
            record_count -= json.loads(line)["record_count"]
            if record_count <= 0:
                break
    finally:
        follower.terminate()
    cluster.finish_command(follower)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.follow", description=__doc__)
    parser.add_argument("--tercet", type=Path, default=Path("build/bin/tercet"))
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--rows", type=int, default=1000, help="per file")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    record_count = options.files * options.rows
    seconds: dict[str, list[float]] = {"plain": [], "follow": []}
    with tempfile.TemporaryDirectory() as directory:
        cluster, backlog_directory = LocalCluster(options.tercet, Path(directory)), Path(directory, "backlog")
        byte_sum = write_backlog(backlog_directory, options.files, options.rows, options.seed)
        try:
            cluster.start_cluster(3, "256MiB", 2)
            for index, mode in enumerate([*seconds] * options.repeat):
                dataset = f"{mode}_{index}"
                command: list[object] = ["ingest", dataset, backlog_directory, "--schema", cluster.write_schema(SCHEMA)]
                start_time = time.monotonic()
                if mode == "follow":
                    follow_backlog(cluster, command, record_count)
                else:
                    cluster.run_command(*command)
                seconds[mode].append(time.monotonic() - start_time)
                rows = cluster.run_json("totals", dataset, "--sum", "bytes")["jobs"][0]["result"]["rows"]
                check_equal(f"the totals of {dataset}", rows, [{"count": record_count, "sum_bytes": str(byte_sum)}])
                print(f"{mode}: {seconds[mode][-1]:.2f} s", flush=True)
        finally:
            cluster.stop_cluster()
    share = statistics.median(seconds["plain"]) / statistics.median(seconds["follow"])
    print(f"The follower's rate is {share:.2f} of a plain ingest's. Every count and sum is correct.")


if __name__ == "__main__":
    main()
