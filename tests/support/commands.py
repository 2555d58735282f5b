"""Short forms of commands whose outcome a test inspects, and their small inputs."""

import csv
import io
import subprocess

import numpy as np
import pyarrow as pa

from support.data import build_table
from support.storage import DAY_MS, SCHEMA

FIRST_DAY_MS = 20_458 * DAY_MS  # 2026-01-05


def write_text(cluster, text, suffix=".csv"):
    path = cluster.create_path(suffix)
    path.write_text(text)
    return path


def ingest_values(cluster, dataset, values, day=0):
    """Store `values` as records of SCHEMA, with the time of `day` days after FIRST_DAY_MS."""
    columns = {"time": np.full(len(values), FIRST_DAY_MS + day * DAY_MS), "value": np.asarray(values)}
    return cluster.ingest_table(dataset, build_table(SCHEMA, columns), SCHEMA)


def ingest_random_values(cluster, dataset, row_count, *options, seed=1):
    """Store incompressible records of 8 bytes, whose only column is `value`."""
    table = pa.table({"value": np.random.default_rng(seed).integers(0, 2**64, row_count, dtype=np.uint64)})
    cluster.ingest_files(dataset, [cluster.write_table(table)], *options)


def try_command(cluster, *arguments):
    """Run a command, and accept any exit status that is not that of a signal."""
    result = cluster.run_command(*arguments, expected_status=None)
    assert result.returncode >= 0, result
    return result


def try_finish_command(process, timeout_seconds):
    """Return the exit status, stdout and stderr. A command that exceeds `timeout_seconds` is killed."""
    try:
        outputs = process.communicate(timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        process.kill()
        outputs = process.communicate()
    return subprocess.CompletedProcess(process.args, process.returncode, *outputs)


def try_jobs(cluster, jobs, *options, **batch_fields):
    """Return each job's report by name, whatever its state. A job must not be invalid."""
    manifest_path = cluster.write_json({"jobs": jobs} | batch_fields)
    report = cluster.run_json("run", manifest_path, *options, expected_status=None)
    assert "jobs" in report and not any(job.get("is_invalid") for job in report["jobs"]), report
    return {job["name"]: job for job in report["jobs"]}


def try_job(cluster, job, *options, **batch_fields):
    return try_jobs(cluster, [job | {"name": "job"}], *options, **batch_fields)["job"]


def read_csv_rows(cluster, *arguments):
    """Return the rows that a command prints with `--output -`."""
    return list(csv.DictReader(io.StringIO(cluster.run_command(*arguments, "--output", "-").stdout)))


def count_records(cluster, dataset):
    return cluster.run_json("dataset", "describe", dataset)["record_count"]


def sum_column(cluster, dataset, column):
    return int(read_csv_rows(cluster, "totals", dataset, "--sum", column)[0][f"sum_{column}"])


def read_log(cluster, process_id="coordinator-0"):
    return (cluster.cluster_directory / f"logs/{process_id}.log").read_text(errors="replace")
