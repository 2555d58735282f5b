"""Writes the archive of a cluster with several disks per worker, role tokens, a table and summaries.

PYTHONPATH=.:tests python -m upgrade.create_disks_fixture VERSION RELEASE/bin/tercet WORK_DIRECTORY
"""

import shutil
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from support.cluster import Cluster
from support.daily_log import SCHEMA, complete_jobs, generate_records

from upgrade.archives import write_archive

DAY_COUNT = 12
SERVICES = {1: "first", 2: "second", 5: "fifth"}
INCREMENTAL_JOBS = complete_jobs(
    {
        "f2": {"kind": "f2", "key": ["host"], "weight": "bytes", "epsilon": 0.2},
        "distinct": {"kind": "distinct", "key": ["host"], "epsilon": 0.2},
        "heavy": {"kind": "heavy_hitters", "key": ["host"], "phi": 0.05},
    },
    "log",
)


def get_archive_path(version):
    return Path(__file__).with_name(f"{version}-disks.tar.xz")


def fill_cluster(cluster, output_directory):
    random = np.random.default_rng(1)
    for day in range(DAY_COUNT):
        table = generate_records(random, [day], 100)
        pq.write_table(table, output_directory / f"day-{day:02}.parquet")
        cluster.ingest_table("log", table, SCHEMA, "--batch-id", day)
    table_path = cluster.create_path(".csv")
    table_path.write_text("key,label\n" + "".join(f"{port},{label}\n" for port, label in SERVICES.items()))
    cluster.run_command("table", "put", "services", table_path)
    for name in ("reader", "revoked"):
        cluster.run_command("token", "create", name, "--role", "read", "--output", output_directory / name)
    cluster.run_command("token", "revoke", "revoked")
    cluster.run_checked_batch(INCREMENTAL_JOBS)
    cluster.wait_until_healthy()
    assert all(list(disk.rglob("*.segment")) for disk in cluster.cluster_directory.glob("data/worker-*/disk-*"))


def create_archive(version, program, directory):
    cluster = Cluster(directory)
    cluster.program = program
    output_directory = directory / "output"
    output_directory.mkdir()
    try:
        cluster.start_cluster(3, "64MiB", 1, "--disks", 2)
        fill_cluster(cluster, output_directory)
    finally:
        cluster.stop_cluster()
    # Role tokens are valid only with the administrator's token, which write_archive omits.
    shutil.copy(cluster.cluster_directory / "credentials/token", output_directory)
    write_archive(cluster, output_directory, get_archive_path(version))


if __name__ == "__main__":
    create_archive(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]) / "disks")
