"""A dataset that grows by days, with a model of its records, for the tests of incremental jobs."""

import contextlib
import os
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from support.data import build_table

DAY_MS = 86_400_000
FIRST_DAY_MS = 20_458 * DAY_MS  # 2026-01-05
SCHEMA = {"time": "timestamp", "host": "ipv4", "flow": "u64", "port": "u16", "bytes": "u32"}


def get_day_start(day):
    return FIRST_DAY_MS + int(day * DAY_MS)


def format_window(first_day, end_day):
    first, end = (datetime.fromtimestamp(get_day_start(day) / 1000, UTC) for day in (first_day, end_day))
    return f"time >= '{first:%Y-%m-%dT%H:%M:%SZ}' and time < '{end:%Y-%m-%dT%H:%M:%SZ}'"


def generate_records(random, days, record_count, host=None):
    """Return records in time order, spread over `days`. Hosts are skewed, and flows are nearly unique."""
    times = FIRST_DAY_MS + random.choice(days, record_count) * DAY_MS + random.integers(0, DAY_MS, record_count)
    hosts = random.zipf(1.2, record_count) * 2_654_435_761 % 2**32 if host is None else np.full(record_count, host)
    columns = {
        "time": np.sort(times),
        "host": hosts,
        "flow": random.integers(0, 2**40, record_count),
        "port": random.zipf(1.5, record_count) % 2**16,
        "bytes": np.minimum(40 * (1 + random.pareto(1.5, record_count)), 2**31).astype(np.uint32),
    }
    return build_table(SCHEMA, columns)


def build_sketch_jobs(dataset, window="", **fields):
    """Return incremental jobs that take every plan of f2, distinct and heavy_hitters."""
    jobs = {
        "f2-skewed": {"kind": "f2", "key": ["host"], "weight": "bytes", "epsilon": 0.05},
        "f2-even": {"kind": "f2", "key": ["flow"], "epsilon": 0.1, "where": "port < 3"},
        "f2-median": {"kind": "f2", "key": ["host/16"], "epsilon": 0.2, "rounds": 1},
        "f2-few": {"kind": "f2", "key": ["port"], "weight": "bytes"},
        "distinct-hosts": {"kind": "distinct", "key": ["host"], "epsilon": 0.2},
        "distinct-flows": {"kind": "distinct", "key": ["flow"], "epsilon": 0.1, "where": "bytes > 50", "rounds": 2},
        "distinct-exact": {"kind": "distinct", "key": ["host", "port"], "rounds": 1},
        "heavy-hosts": {"kind": "heavy_hitters", "key": ["host"], "phi": 0.02},
        "heavy-pairs": {"kind": "heavy_hitters", "key": ["host/8", "port"], "phi": 0.01, "where": "port > 1"},
        "heavy-exact": {"kind": "heavy_hitters", "key": ["host"], "weight": "bytes", "phi": 0.02, "rounds": 1},
    }
    return complete_jobs(jobs, dataset, window, **fields)


def complete_jobs(jobs, dataset, window="", **fields):
    """Return incremental jobs on `window` from a dictionary of their own fields by name."""
    return [
        job
        | {"name": name, "dataset": dataset, "incremental": True}
        | {"where": " and ".join(filter(None, [window, job.get("where")]))}
        | fields
        for name, job in jobs.items()
    ]


def get_reuse_counts(report):
    """Return each job's reused and scanned records."""
    return {
        job["name"]: (job["reuse"]["reused_record_count"], job["reuse"]["scanned_record_count"])
        for job in report["jobs"]
    }


class DailyLog:
    """Changes a dataset, and keeps the cluster's oracle equal to it."""

    def __init__(self, cluster, dataset, seed=1):
        self.cluster, self.dataset, self.random = cluster, dataset, np.random.default_rng(seed)
        self.tables = {}  # By batch ID.
        self.ingest_count = 0

    def get_records(self):
        return pa.concat_tables(self.tables.values())

    def select_records(self, first_day, end_day):
        time = pc.field("time").cast(pa.int64())
        return self.get_records().filter((time >= get_day_start(first_day)) & (time < get_day_start(end_day)))

    def count_records(self, first_day, end_day):
        return len(self.select_records(first_day, end_day))

    def ingest_table(self, table, replaced_id=None):
        self.ingest_count += 1
        batch_id = f"ingest-{self.ingest_count}"
        options = ["--schema", self.cluster.write_schema(SCHEMA), "--batch-id", batch_id]
        if replaced_id:
            options += ["--replace", replaced_id]
            del self.tables[replaced_id]
        self.cluster.ingest_files(self.dataset, [self.cluster.write_table(table)], *options)
        self.tables[batch_id] = table
        return batch_id

    def ingest_days(self, days, record_count, host=None):
        return self.ingest_table(generate_records(self.random, days, record_count, host))

    def undo_ingest(self, batch_id):
        self.cluster.run_command("dataset", "undo", self.dataset, batch_id)
        del self.tables[batch_id]

    def keep_records(self, expression):
        self.tables = {batch_id: table.filter(expression) for batch_id, table in self.tables.items()}

    def expire_records(self, day):
        self.cluster.run_command("dataset", "expire", self.dataset, "--before", get_day_start(day))
        self.keep_records(pc.field("time").cast(pa.int64()) >= get_day_start(day))

    def net_records(self):
        self.cluster.run_command("dataset", "compact", self.dataset, "--net")
        records = self.get_records()
        sums = records.group_by(list(SCHEMA)).aggregate([("sign", "sum")])
        counts = sums["sign_sum"].to_numpy()
        rows = np.repeat(np.arange(len(sums)), np.abs(counts))
        self.tables = {
            "net": sums.take(rows)
            .select(list(SCHEMA))
            .append_column("sign", pa.array(np.sign(counts[rows]), pa.int8()))
        }

    def update_oracle(self):
        self.cluster.oracle.set_dataset(self.dataset, SCHEMA, self.get_records())

    def run_jobs(self, jobs):
        """Return the report of a batch whose results the oracle has checked."""
        self.update_oracle()
        report = self.cluster.run_checked_batch(jobs)
        assert all(job["rounds"]["used"] <= job["rounds"]["budget"] for job in report["jobs"])
        assert all(len(job["round_details"]) <= job["rounds"]["planned"] for job in report["jobs"])
        return report


def list_summary_files(cluster, worker="worker-*"):
    """Return the size of each summary file by its path. The workers may be deleting some."""
    sizes = {}
    for worker_directory in sorted(cluster.get_data_directory("worker-0").parent.glob(worker)):
        for directory, _, names in sorted(os.walk(worker_directory / "summaries")):
            for path in (Path(directory, name) for name in sorted(names)):
                with contextlib.suppress(FileNotFoundError):
                    sizes[path] = path.stat().st_size
    return sizes


def damage_file(path, random):
    """Flip one bit of the file, truncate it or delete it, unless a worker has just deleted it."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        content = file.read() or b"\0"
        offset, damage = random.integers(len(content)), random.choice(["bit", "truncation", "deletion"])
        if damage == "bit":
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1]))
        elif damage == "truncation":
            file.truncate(offset)
        else:
            path.unlink()
