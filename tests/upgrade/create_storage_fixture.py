"""Writes the archive of a cluster with member lists, ingest index files and an export.

PYTHONPATH=.:tests python -m upgrade.create_storage_fixture VERSION RELEASE/bin/tercet WORK_DIRECTORY
"""

import sys
from pathlib import Path

import numpy as np
from support.cluster import Cluster, wait_until
from support.data import build_table
from support.storage import (
    DAY_MS,
    SCHEMA,
    build_sort_job,
    configure_storage,
    ingest_rows,
    list_groups,
    list_segment_files,
    read_if_present,
)

from upgrade.archives import write_archive
from upgrade.create_fixture import RETENTION_SECONDS

INGEST_COUNT = 16
ROW_COUNT = 18_000
EXPORT_ROW_COUNT = 100


def get_archive_path(version):
    return Path(__file__).with_name(f"{version}-storage.tar.xz")


def build_ingest_table(index):
    """Return records of two days. Their values repeat, so xz compresses them, but a segment does not."""
    values = (np.arange(ROW_COUNT, dtype=np.uint64) % 8 + np.uint64(index)) * np.uint64(0x9E3779B97F4A7C15)
    days = index % 2 * 2 + np.arange(ROW_COUNT) * 2 // ROW_COUNT
    return build_table(SCHEMA, {"time": days * DAY_MS, "value": values * values})


def fill_cluster(cluster, output_directory):
    configure_storage(cluster, batch_retention_seconds=RETENTION_SECONDS, index_buffer_entry_count=8)
    for index in range(INGEST_COUNT):
        ingest_rows(cluster, "t", build_ingest_table(index), "--batch-id", index)
    cluster.run_command("dataset", "compact", "t")
    configure_storage(cluster, groups_per_worker=1)
    cluster.run_command("dataset", "compact", "t")
    assert any(group["segment_count"] > 1 for group in list_groups(cluster))
    ingest_rows(cluster, "exported", build_ingest_table(0)[:EXPORT_ROW_COUNT])
    manifest_path = cluster.write_json({"retention_seconds": RETENTION_SECONDS, "jobs": [build_sort_job("exported")]})
    cluster.run_command("run", manifest_path, "--run-id", "export", "--output", output_directory / "export")
    cluster.wait_until_healthy()
    wait_until(
        lambda: any((read_if_present(path) or b"").startswith(b"TCTIDX") for path in list_segment_files(cluster)),
        "a worker has an index file",
    )


def create_archive(version, program, directory):
    cluster = Cluster(directory)
    cluster.program = program
    try:
        cluster.start_cluster(3, "64MiB", 1)
        fill_cluster(cluster, directory / "output")
    finally:
        cluster.stop_cluster()
    write_archive(cluster, directory / "output", get_archive_path(version))


if __name__ == "__main__":
    create_archive(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]) / "storage")
