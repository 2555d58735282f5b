"""Helpers for the tests of ingest, replication and retention."""

import collections
import contextlib
import datetime
import json

import numpy as np
import pyarrow.parquet as pq

from support.cluster import read_process_state, wait_until
from support.data import build_table
from support.http_api import send_request

SCHEMA = {"time": "timestamp", "value": "u64"}
DAY_MS = 86_400_000


def generate_rows(row_count, seed, first_day=0, day_count=1):
    """Return records of SCHEMA, with times in the given days since 1970."""
    random = np.random.default_rng(seed)
    times = first_day * DAY_MS + np.sort(random.integers(0, day_count * DAY_MS, row_count))
    return build_table(SCHEMA, {"time": times, "value": random.integers(0, 2**63, row_count)})


def start_ingest(cluster, dataset, table, *options):
    path = cluster.write_table(table)
    return cluster.start_command("ingest", dataset, path, "--schema", cluster.write_schema(SCHEMA), "--json", *options)


def start_paused_ingest(cluster, dataset, table, *options):
    """Return an ingest's process once it has stopped before its commit, so that SIGCONT cannot arrive too early."""
    cluster.set_failpoint("ingest.before_commit", "once pause")
    process = start_ingest(cluster, dataset, table, *options)
    wait_until(lambda: read_process_state(process.pid) == "T", "the ingest stops at ingest.before_commit")
    return process


def finish_ingest(cluster, process, expected_status=0):
    return json.loads(cluster.finish_command(process, expected_status).stdout)


def ingest_rows(cluster, dataset, table, *options, expected_status=0):
    return finish_ingest(cluster, start_ingest(cluster, dataset, table, *options), expected_status)


def count_rows(tables):
    """Return the multiset of the tables' rows."""
    rows = collections.Counter()
    for table in tables:
        columns = [table["time"].cast("int64"), table["value"], table["sign"]]
        rows.update(zip(*(column.to_pylist() for column in columns), strict=True))
    return rows


def build_sort_job(dataset):
    return {"name": "all", "kind": "sort", "dataset": dataset, "key": ["time"]}


def read_parts(directory):
    return [pq.read_table(path) for path in sorted(directory.glob("part-*.parquet"))]


def assert_dataset_equals(cluster, dataset, tables):
    """Check by a full export that `dataset` holds exactly the rows of `tables`."""
    directory = cluster.create_path()
    report = cluster.run_batch([build_sort_job(dataset)], directory)
    assert count_rows(read_parts(directory / "all")) == count_rows(tables)
    assert report["jobs"][0]["snapshot"]["record_count"] == sum(map(len, tables))


def configure_storage(cluster, **settings):
    cluster.run_command("storage", "configure", *(f"{name}={value}" for name, value in settings.items()))


def list_groups(cluster, dataset="t"):
    return json.loads(send_request(cluster, "get", f"/v1/datasets/{dataset}/segments")[1])["segments"]


def list_segment_files(cluster, worker_id="*", directory=None):
    """List the segment files of one worker, or of all: by default the single segments and the members of groups."""
    directories = [directory] if directory else ["segments", "groups/*"]
    worker_ids = [name for name, process in cluster.known_processes.items() if process["role"] == "worker"]
    return [
        path
        for name in (worker_ids if worker_id == "*" else [worker_id])
        for pattern in directories
        for path in sorted(cluster.get_data_directory(name).glob(f"{pattern}/*.segment"))
    ]


def read_if_present(path):
    """Return the content of a file that a worker may delete or replace at any time, or None."""
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()


def measure_stored_bytes(cluster, worker_id="*"):
    size = 0
    for path in list_segment_files(cluster, worker_id):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def restart_worker(cluster, worker_id, backup_directory=None):
    """Restart a worker with a copy of `backup_directory`, or with an empty disk."""
    cluster.kill_process(worker_id)
    cluster.replace_data_directory(worker_id, backup_directory)
    cluster.start_process(worker_id)


def kill_workers(cluster, worker_ids):
    """Kill workers of a healthy cluster, and wait until the leader has detected each crash."""
    for worker_id in worker_ids:
        cluster.kill_process(worker_id)

    def count_down_workers():
        return sum(not worker["is_up"] for worker in cluster.run_json("storage", "status")["workers"])

    wait_until(lambda: count_down_workers() == len(worker_ids), "the leader detects the crashes")


def expire_before(cluster, dataset, day, *options, expected_status=0):
    date = datetime.date(1970, 1, 1) + datetime.timedelta(days=day)
    return cluster.run_json("dataset", "expire", dataset, "--before", date, *options, expected_status=expected_status)


def select_from(table, day):
    return table.filter(table["time"].cast("int64").to_numpy() >= day * DAY_MS)


def count_copies(cluster, worker_ids=("*",)):
    """Count the files on disk by segment."""
    return collections.Counter(path.name for name in worker_ids for path in list_segment_files(cluster, name))


def count_copies_after_decommission(cluster, worker_id, other_ids):
    """Decommission `worker_id`, and return the lowest copy count on `other_ids` of a live segment of dataset "t".

    Files that the catalog does not list, such as a compaction's unfinished output, do not count.
    """
    cluster.run_command("cluster", "decommission", worker_id)
    cluster.pause_processes(other_ids)  # Otherwise the listing can miss a copy that moves between two workers.
    groups, copy_counts = list_groups(cluster), count_copies(cluster, other_ids)
    for other_id in other_ids:
        cluster.resume_process(other_id)
    return min(copy_counts[f"{group['id']}.segment"] for group in groups)


def wait_for_copies(cluster, copy_count, worker_ids=("*",)):
    """Wait until the disks hold `copy_count` copies of each live segment, and nothing else."""

    def are_copies_complete():
        segment_count = sum(dataset["segment_count"] for dataset in cluster.run_json("dataset", "list")["datasets"])
        return list(count_copies(cluster, worker_ids).values()) == [copy_count] * segment_count

    wait_until(are_copies_complete, f"every segment has {copy_count} copies")
