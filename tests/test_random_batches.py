"""Random jobs share scans with failing and cancelled ones, and each has its outcome alone.

TERCET_BATCH_SEEDS=FIRST:END selects the seeds.
"""

import os
import shutil
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from independent import generator, grouping, model
from support.data import set_signs
from support.exported_rows import read_exported_rows
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from test_single_crashes import wait_for_gate

SEEDS = range(*map(int, os.environ.get("TERCET_BATCH_SEEDS", "0:1").split(":")))
WORKER_COUNT = 2
RECORD_COUNT = 300_000
MAX_UNSHARED_BYTES_PER_WORKER = 8 << 20
JOB_SOURCES = [(generator, kind) for kind in [*model.CHECKS, "sort"]] + [
    (grouping, "totals"),
    (grouping, "percentiles"),
]


def ingest_records(cluster, records, seed):
    """Store random combinations of the values of `records`, of which some are retracted once or twice."""
    values = pq.read_table(model.write_records(cluster.create_path(".parquet"), generator.SCHEMA, records))
    random = np.random.default_rng(seed)
    columns = {name: values[name].take(random.integers(len(values), size=RECORD_COUNT)) for name in generator.SCHEMA}
    table = set_signs(pa.table(columns), 1)
    schema_path = cluster.write_schema(generator.SCHEMA)
    for rows in (table, set_signs(pa.concat_tables([table[::20], table[:3]]), -1)):
        cluster.ingest_files("t", [cluster.write_table(rows)], "--schema", schema_path)
    cluster.wait_until_healthy()


def generate_job(random, records, module, kind):
    job = module.generate_job(random, records, kind)[0] | {"dataset": "t", "incremental": random.random() < 0.25}
    if kind == "sort" and random.random() < 0.5:
        job |= {"limit": random.choice([1, 10, 5000]), "rounds": 3, "descending": random.random() < 0.5}
    if random.random() < 0.15:
        job["min_record_count"] = RECORD_COUNT // 2
    return job


def run_with_cancellations(cluster, manifest, directory, cancelled_indexes, random):
    """Cancel each of `cancelled_indexes` when some stage opens. Return the batch's report."""
    gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_command(
        "run", cluster.write_json(manifest), "--json", "--run-id", "mixed", "--output", directory
    )
    remaining_indexes = list(cancelled_indexes)
    while remaining_indexes and wait_for_gate(gate, process):
        if random.random() < 0.3:
            send_request(cluster, "post", f"/v1/jobs/mixed.{remaining_indexes.pop()}/cancel", {})
        previous_gate = gate
        gate = FailpointGate(cluster, "round.after_open") if remaining_indexes else None
        previous_gate.release_thread()
    return cluster.finish_batch(process, expected_status=None)


def get_outcome(report, directory):
    result = (report.get("result") or {}) | {"part_count": None}
    return report["state"], report["is_invalid"], result, read_exported_rows(directory / report["name"])


@pytest.mark.parametrize("seed", SEEDS)
def test_each_job_of_a_mixed_batch_has_its_outcome_alone(start_cluster, tmp_path, seed):
    random = Random(seed)
    cluster = start_cluster(WORKER_COUNT, "128MiB", thread_count=2)
    records = generator.generate_records(random, 20_000, 0, True)
    ingest_records(cluster, records, seed)
    stored_bytes = cluster.run_json("dataset", "describe", "t")["size_bytes"]
    assert stored_bytes > WORKER_COUNT * MAX_UNSHARED_BYTES_PER_WORKER
    jobs = [
        generate_job(random, records, *source) | {"name": f"job-{index}"}
        for index, source in enumerate(JOB_SOURCES * 5)
    ]
    manifest = {"seed": seed, "tables": grouping.write_prefix_table(tmp_path / "owners.csv")}
    cancelled_indexes = random.sample(range(len(jobs)), 8)
    cluster.ignore_host_stalls()  # Jobs without a spare round can abort after a stall.
    batch = run_with_cancellations(cluster, manifest | {"jobs": jobs}, tmp_path / "mixed", cancelled_indexes, random)
    cluster.clear_failpoints()
    cluster.ignore_host_stalls()
    cluster.run_command("summary", "clear")
    assert {"succeeded", "failed", "aborted"} <= {report["state"] for report in batch["jobs"]}
    assert any(entry["job_count"] > 1 for report in batch["jobs"] for entry in report["round_details"])
    for index, (job, report) in enumerate(zip(jobs, batch["jobs"], strict=True)):
        if index in cancelled_indexes and "cancelled" in (report["error"] or ""):
            assert read_exported_rows(tmp_path / "mixed" / job["name"]) is None, job
            continue
        manifest_path = cluster.write_json(manifest | {"jobs": [job]})
        (alone,) = cluster.run_json("run", manifest_path, "--output", tmp_path / "alone", expected_status=None)["jobs"]
        is_equal = get_outcome(report, tmp_path / "mixed") == get_outcome(alone, tmp_path / "alone")
        assert is_equal and report["state"] != "aborted", (job, report, alone)
        shutil.rmtree(tmp_path / "alone", ignore_errors=True)
