"""Writes the archives beside this file with the programs of a release. They are committed, and need no update.

    PYTHONPATH=.:tests python -m upgrade.create_fixture VERSION RELEASE/bin/tercet WORK_DIRECTORY

An archive holds `cluster/` without credentials, the live records of each dataset as DATASET.parquet, the ingested
files, and the release's own answers in expected.json. The workers' records in etcd contain WORK_DIRECTORY.
The clusters of 0.2.0 also have a decommissioned worker, and stored output that no batch owns, which needs failpoints.
"""

import json
import sys
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from support.cluster import Cluster
from support.data import ALL_TYPES_SCHEMA, generate_flows, generate_table, set_signs
from support.storage import DAY_MS, SCHEMA, generate_rows

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA
from upgrade.archives import write_archive

SCHEMAS = {"events": SCHEMA, "flows": FLOW_SCHEMA, "links": EDGE_SCHEMA, "types": ALL_TYPES_SCHEMA}
JOBS = [
    {"name": "events", "kind": "sort", "dataset": "events", "key": ["time"]},
    {"name": "flows", "kind": "sort", "dataset": "flows", "key": ["dst_port"], "net": True, "rank_column": True},
    {"name": "types", "kind": "sort", "dataset": "types", "key": ["text", "f64"]},
    {"name": "links", "kind": "components", "dataset": "links"},
    {"name": "sizes", "kind": "percentiles", "dataset": "flows", "column": "bytes", "percentiles": [50, 99]},
    {"name": "sources", "kind": "distinct", "dataset": "flows", "key": ["src_addr"]},
]
# The fixture must not expire.
RETENTION_SECONDS = 10**9


def get_archive_path(version, coordinator_count):
    return Path(__file__).with_name(f"{version}-coordinators-{coordinator_count}.tar.xz")


def store_datasets(cluster, output_directory):
    """Return the acknowledgements by ingest ID."""
    events = [generate_rows(300, seed, first_day=seed, day_count=2) for seed in range(4)]
    ingests = {f"events-{index}": table for index, table in enumerate(events)}
    ingests["events-retracted"] = set_signs(events[2][:50], -1)
    ingests["flows-0"] = generate_flows(500)
    ingests |= {f"{name}-0": generate_table(SCHEMAS[name], 200, distinct_count=40) for name in ("links", "types")}
    acknowledgements = {}
    for ingest_id, table in ingests.items():
        dataset, path = ingest_id.partition("-")[0], output_directory / f"{ingest_id}.parquet"
        pq.write_table(table, path)
        options = ["--schema", cluster.write_schema(SCHEMAS[dataset]), "--batch-id", ingest_id]
        acknowledgements[ingest_id] = cluster.ingest_files(dataset, [path], *options)
    cluster.ingest_table("dropped", events[0], SCHEMA)
    cluster.run_command("dataset", "drop", "dropped")
    cluster.run_command("dataset", "undo", "events", "events-1")
    cluster.run_command("dataset", "expire", "events", "--before", "1970-01-02")
    cluster.run_command("dataset", "compact", "events")  # An undo then has to split a segment.
    del ingests["events-1"]
    ingests["events-0"] = events[0].filter(events[0]["time"].cast("int64").to_numpy() >= DAY_MS)
    for dataset in SCHEMAS:
        tables = [table for ingest_id, table in ingests.items() if ingest_id.startswith(dataset)]
        pq.write_table(pa.concat_tables(tables), output_directory / f"{dataset}.parquet")
    return acknowledgements


def leak_output(cluster):
    """Crash the leader between a job's output and its outcome, let the deadline abort the job, and delete its batch."""
    deadline_seconds = 5
    leader_id = cluster.wait_for_leader()
    failpoint = cluster.set_failpoint("job.before_store_outcome", "once crash")
    job = JOBS[0] | {"key": ["value"], "deadline_seconds": deadline_seconds}
    standby_ids = set(cluster.list_process_ids("coordinator")) - {leader_id}
    for standby_id in standby_ids:
        cluster.kill_process(standby_id)
    command = cluster.start_command("run", cluster.write_json({"jobs": [job]}), "--run-id", "leaked")
    cluster.wait_for_failpoint(failpoint)
    time.sleep(deadline_seconds)
    cluster.run_command("cluster", "up")
    cluster.finish_command(command, expected_status=4)
    cluster.run_command("batch", "delete", "leaked")


def fill_cluster(cluster, version, output_directory):
    cluster.run_command("storage", "configure", f"batch_retention_seconds={RETENTION_SECONDS}", "quarantine_seconds=77")
    expected = {"acknowledgements": store_datasets(cluster, output_directory)}
    expected["datasets"] = {name: cluster.run_json("dataset", "describe", name) for name in SCHEMAS}
    manifest_path = cluster.write_json({"seed": 7, "retention_seconds": RETENTION_SECONDS, "jobs": JOBS})
    expected["report"] = cluster.run_json("run", manifest_path, "--run-id", "finished")
    if version == "0.2.0":
        expected["output_bytes"] = cluster.run_json("storage", "status")["output_bytes"]
        leak_output(cluster)
        assert cluster.run_json("storage", "status")["output_bytes"] > expected["output_bytes"]
        cluster.run_command("cluster", "decommission", "worker-3")
    cluster.wait_until_healthy()
    cluster.pause_processes(cluster.list_process_ids("worker"))
    cluster.run_command("run", manifest_path, "--run-id", "interrupted", "--no-wait")
    (output_directory / "expected.json").write_text(json.dumps(expected))


def create_archive(version, program, directory, coordinator_count):
    cluster = Cluster(directory)
    cluster.program = program
    output_directory = directory / "output"
    output_directory.mkdir()
    try:
        cluster.start_cluster(4, "64MiB", 1, "--coordinators", coordinator_count)
        fill_cluster(cluster, version, output_directory)
    finally:
        for command in cluster.commands:
            command.kill()
        cluster.stop_cluster()
    write_archive(cluster, output_directory, get_archive_path(version, coordinator_count))


if __name__ == "__main__":
    for count in (1, 3):
        create_archive(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]) / f"coordinators-{count}", count)
