"""A fault schedule under a client that keeps reusing one dataset name, run ID and set of batch IDs."""

import itertools

from faults.harness import run_clients, run_phase
from faults.history import History
from faults.schedule import Fault, Phase
from support.cluster import wait_until
from support.storage import build_sort_job, count_rows, generate_rows, ingest_rows, read_parts

FAILPOINTS = [
    "job.before_store_outcome",
    "catalog.after_write",
    "rewrite.before_commit",
    "round.after_open",
    "job.before_commit_output",
    "metadata.after_commit",
]


def run_cycle(cluster, seed):
    tables = [generate_rows(200 + index, 2 * seed + index) for index in range(2)]
    for index, table in enumerate(tables):
        ingest_rows(cluster, "t", table, "--batch-id", index)
    # The budget leaves room for repeated shuffles.
    command = ["run", cluster.write_json({"jobs": [build_sort_job("t") | {"rounds": 20}]}), "--run-id", "night"]
    cluster.run_command(*command, "--no-wait")
    cluster.run_command("batch", "cancel", "night")
    cluster.run_command("batch", "delete", "night")
    assert cluster.run_json("dataset", "undo", "t", 1)["removed_record_count"] == len(tables[1])
    ingest_rows(cluster, "t", tables[0][:50], "--retract", "--batch-id", "retractions")
    assert cluster.run_json("dataset", "compact", "t", "--net")["removed_record_count"] == 100
    cluster.run_command(*command)
    directory = cluster.create_path()
    cluster.run_command("export", "night.0", "--output", directory)
    assert count_rows(read_parts(directory)) == count_rows([tables[0][50:]])
    cluster.run_command("batch", "delete", "night")
    assert cluster.run_json("dataset", "drop", "t")["removed_record_count"] == 150


def test_reused_names_survive_leader_crashes(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=3)
    history = History(tmp_path / "history.jsonl")

    def run_cycles(stop_event):
        for seed in itertools.count():
            run_cycle(cluster, seed)
            if stop_event.is_set():
                return

    with run_clients([run_cycles]):
        for name in FAILPOINTS:
            fault = Fault("failpoint", "leader", (name, "once crash"), duration_seconds=0)
            run_phase(cluster, history, Phase([fault]))
    wait_until(lambda: not cluster.run_json("batch", "list")["batches"], "the net sorts are deleted")
    assert cluster.run_json("storage", "status")["output_bytes"] == 0
