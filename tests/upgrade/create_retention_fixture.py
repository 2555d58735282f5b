"""Writes the archives for test_upgrade_retention.py: a cluster of 0.1.0, and the same after 0.2.0 has also run it.

PYTHONPATH=.:tests python -m upgrade.create_retention_fixture TERCET_0_1_0 TERCET_0_2_0 WORK_DIRECTORY
"""

import sys
from pathlib import Path

from support.cluster import Cluster
from support.http_api import send_request
from support.links import ingest_links
from support.storage import SCHEMA, build_sort_job, configure_storage, expire_before, generate_rows, ingest_rows

from upgrade.archives import write_archive
from upgrade.create_fixture import RETENTION_SECONDS

LABEL_SCHEMA = {"label": "string(8)", "value": "u64"}
# Release 0.1.0 removed the apostrophe, and later ones keep it.
LABEL_TEXTS = ["label,value\na,1\n", "label,value\nb,2\n", "label,value\n'=c,3\n"]


def get_archive_path(version):
    return Path(__file__).with_name(f"{version}-retention.tar.xz")


def ingest_labels(cluster, texts, expected_status=0):
    paths = [cluster.create_path(".csv") for _ in texts]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)
    options = ["--schema", cluster.write_schema(LABEL_SCHEMA)]
    return cluster.run_command("ingest", "labels", *paths, *options, expected_status=expected_status)


def force_checkpoint(cluster):
    """Ingest until a checkpoint has replaced the commit records so far."""

    def read_checkpoint_header():
        return (cluster.cluster_directory / "data/worker-0/commit_records").read_bytes()[4096 : 4096 + 72]

    for _ in range(2):  # The first checkpoint may have started earlier.
        header = read_checkpoint_header()
        while read_checkpoint_header() == header:
            path = cluster.write_table(generate_rows(1, seed=0))
            cluster.ingest_files("filler", [path], "--schema", cluster.write_schema(SCHEMA), "--batch-id", path.name)


def run_first_release(cluster):
    cluster.start_cluster(2, "64MiB", 1)
    configure_storage(cluster, batch_retention_seconds=RETENTION_SECONDS)
    ingest_labels(cluster, LABEL_TEXTS[:2])
    ingest_labels(cluster, LABEL_TEXTS[2:])
    for dataset in ("truncated", "folded"):
        ingest_links(cluster, dataset, [(0, 2, 3, 1), (15, 1, 2, 1), (40, 3, 4, 1)])
    expire_before(cluster, "truncated", 10)
    job = {"name": "values", "kind": "distinct", "dataset": "labels", "key": ["value"]}
    manifest_path = cluster.write_json({"retention_seconds": RETENTION_SECONDS, "jobs": [job]})
    cluster.run_command("run", manifest_path, "--run-id", "nightly")
    for seed in range(2):
        ingest_rows(cluster, "events", generate_rows(100, seed, day_count=4), "--batch-id", seed)
    expire_before(cluster, "events", 2)
    # Without an exporter, this batch keeps running and holds its snapshot.
    manifest = {"jobs": [build_sort_job("events") | {"where": "time >= '1970-01-02'"}]}
    assert send_request(cluster, "put", "/v1/batches/window", {"manifest": manifest, "is_streaming": True})[0] == 200
    cluster.run_command("dataset", "undo", "events", "1")


def run_second_release(cluster):
    cluster.run_command("cluster", "up")
    force_checkpoint(cluster)
    for dataset in ("truncated", "folded"):
        expire_before(cluster, dataset, 20)


def create_archives(first_program, second_program, directory):
    cluster = Cluster(directory)
    for version, program, steps in [
        ("0.1.0", first_program, [run_first_release, force_checkpoint]),
        ("0.2.0", second_program, [run_second_release]),
    ]:
        cluster.program = program
        try:
            for run_step in steps:
                run_step(cluster)
        finally:
            cluster.stop_cluster()
        write_archive(cluster, directory / version, get_archive_path(version))


if __name__ == "__main__":
    create_archives(*map(Path, sys.argv[1:]))
