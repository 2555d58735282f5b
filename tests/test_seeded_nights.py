"""Incremental nights while the data, the schema, the tables, the export format and the cluster's history change.

TERCET_NIGHT_SEEDS=FIRST:END selects the seeds.
"""

import os
import shutil
import subprocess

import numpy as np
import pytest
from support.cluster import Cluster, get_comparable_results
from support.daily_log import DAY_MS, FIRST_DAY_MS, get_reuse_counts
from support.data import build_table
from support.exported_rows import read_exported_rows

SEEDS = range(*map(int, os.environ.get("TERCET_NIGHT_SEEDS", "0:1").split(":")))
SCHEMA = {"start_time": "timestamp", "duration_ms": "u32", "host": "ipv4", "port": "u16", "bytes": "u64"}
DAY_RECORD_COUNT = 45_000  # A window then has enough records for the plans that sample.
WINDOW_DAY_COUNT = 4
FORMATS = [[], ["--format", "csv"], ["--addresses", "text"]]
DAILY_SORT = {"kind": "sort", "partition_by": ["start_time/1d"], "key": ["host"]}
EXACT_JOBS = {
    "daily": DAILY_SORT,
    "daily-net": DAILY_SORT | {"net": True, "columns": ["host", "bytes"], "where": "port < 3"},
    "daily-sites": DAILY_SORT | {"partition_by": ["start_time/1d", "site(host)"], "where": "port > 5"},
    "median": {"kind": "percentiles", "column": "bytes", "percentiles": [50]},
    "tails": {"kind": "percentiles", "column": "bytes", "percentiles": [0, 10, 90, 100], "where": "site(host) = 'a'"},
    "times": {"kind": "percentiles", "column": "start_time", "percentiles": [25, 75]},
    "ranks": {"kind": "ranks", "column": "bytes", "values": [1500, 10**6]},
    "talkers": {"kind": "heavy_hitters", "key": ["host"], "weight": "bytes", "phi": 0.02},
    "end-days": {"kind": "totals", "group_by": ["end_time/1d", "site(host)"], "sum": ["bytes"]},
    "ports": {"kind": "totals", "group_by": ["port"], "distinct": ["host"], "order_by": "count", "limit": 5},
    "site-sizes": {"kind": "percentiles", "group_by": ["site(host)"], "column": "duration_ms", "percentiles": [95]},
}
ESTIMATED_JOBS = {
    "f2": {"kind": "f2", "key": ["host"], "weight": "bytes", "epsilon": 0.05},
    "f2-sites": {"kind": "f2", "key": ["site(host)", "end_time/1h", "port"], "epsilon": 0.1},
    "sizes": {"kind": "distinct", "key": ["bytes"], "epsilon": 0.1},
    "ends": {"kind": "distinct", "key": ["end_time"], "epsilon": 0.2, "where": "port < 3"},
}


def format_day(day):
    return np.datetime_as_string(np.datetime64(FIRST_DAY_MS + day * DAY_MS, "ms"), "D")


class Nights:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, np.random.default_rng(seed)
        self.copies = []
        self.output_directory = cluster.create_path()
        self.schema = dict(SCHEMA)
        self.tables = {}  # The insertions that can be corrected, by batch ID.
        self.ingest_count = self.format_index = 0
        self.end_day = WINDOW_DAY_COUNT - 1
        self.change_table()
        for day in range(self.end_day):
            self.ingest_table(self.generate_day(day))

    def generate_day(self, day, record_count=DAY_RECORD_COUNT):
        """Each day has its own scale of sizes, share of one frequent size, and skew of hosts."""
        random = self.random
        times = np.sort(FIRST_DAY_MS + day * DAY_MS + random.integers(0, DAY_MS, record_count))
        sizes = random.integers(0, 10 ** random.integers(4, 10), record_count)
        columns = {
            "start_time": times,
            "duration_ms": random.integers(0, 3_600_000, record_count),
            "host": random.zipf(random.choice([1.05, 1.3, 2]), record_count) * 2_654_435_761 % 2**32,
            "port": random.zipf(1.5, record_count) % 2**16,
            "bytes": np.where(random.random(record_count) < random.choice([0, 0.2, 0.9]), 1500, sizes),
            "end_time": times + random.integers(0, 10**6, record_count),
            "vlan": random.integers(0, 9, record_count),
        }
        return build_table(self.schema, {name: columns[name] for name in self.schema})

    def ingest_table(self, table, *options):
        self.ingest_count += 1
        batch_id = f"ingest-{self.ingest_count}"
        options = ["--schema", self.cluster.write_schema(self.schema), "--batch-id", batch_id, *options]
        self.cluster.ingest_files("flows", [self.cluster.write_table(table)], *options)
        if "--retract" not in options:
            self.tables[batch_id] = table

    def take_recent_ingest(self):
        batch_id = self.random.choice(list(self.tables)[-3:])
        return batch_id, self.tables.pop(batch_id)

    def ingest_late_records(self):
        self.ingest_table(self.generate_day(self.end_day - self.random.integers(2, 5), 2000))

    def retract_records(self):
        table = self.take_recent_ingest()[1]
        self.ingest_table(table[:: self.random.choice([2, 100])], "--retract")

    def replace_ingest(self):
        batch_id, table = self.take_recent_ingest()
        day = (table["start_time"][0].value - FIRST_DAY_MS) // DAY_MS
        self.ingest_table(self.generate_day(day, len(table)), "--replace", batch_id)

    def add_column(self):
        """`end_time` replaces the computed term of that name."""
        name, type_name = ("vlan", "u8") if "end_time" in self.schema else ("end_time", "timestamp")
        self.cluster.run_command("dataset", "add-column", "flows", name, "--type", type_name, "--default", "0")
        self.schema[name] = type_name
        for batch_id, table in self.tables.items():
            default = build_table({name: type_name}, {name: np.zeros(len(table), np.int64)})[name]
            self.tables[batch_id] = table.add_column(len(self.schema) - 1, name, default)

    def change_table(self):
        prefixes = self.random.choice(16, 8, replace=False) * 16
        rows = [f"{prefix}.0.0.0/4,{'ab'[index % 2]}\n" for index, prefix in enumerate(prefixes)]
        self.table_content = "".join(["prefix,label\n", *rows])

    def change_format(self):
        self.format_index = (self.format_index + self.random.integers(1, len(FORMATS))) % len(FORMATS)

    def abandon_one_night(self, copy_directory):
        """Copy the stopped cluster, and export another night from the original."""
        self.cluster.stop_cluster()
        subprocess.run(["cp", "-aL", self.cluster.cluster_directory, copy_directory], check=True)
        self.cluster.run_command("cluster", "up")
        tables = dict(self.tables)
        self.ingest_late_records()
        self.run_jobs(EXACT_JOBS | ESTIMATED_JOBS, self.output_directory)
        self.tables = tables
        self.cluster.stop_cluster()

    def restore_backup(self):
        backup_directory = self.cluster.create_path()
        self.abandon_one_night(backup_directory)
        shutil.rmtree(self.cluster.cluster_directory)
        backup_directory.rename(self.cluster.cluster_directory)
        self.cluster.run_command("cluster", "up")
        self.ingest_late_records()  # It gets the sequence of the abandoned ingest.

    def switch_to_copy(self):
        directory = self.cluster.create_path()
        directory.mkdir()
        copy = Cluster(directory)
        self.copies.append(copy)
        self.abandon_one_night(copy.cluster_directory)
        self.cluster = copy
        copy.run_command("cluster", "up")
        self.ingest_late_records()

    def run_jobs(self, jobs, directory, is_incremental=True):
        first_day, end_day = map(format_day, (self.end_day - WINDOW_DAY_COUNT, self.end_day))
        manifest = {
            "incremental": is_incremental,
            "where": f"start_time >= '{first_day}' and start_time < '{end_day}'",
            "tables": {"site": {"content": self.table_content}},
            "seed": 1,
            "jobs": [job | {"name": name, "dataset": "flows"} for name, job in jobs.items()],
        }
        options = ["--output", directory, *FORMATS[self.format_index]]
        return self.cluster.run_json("run", self.cluster.write_json(manifest), *options)

    def check_night(self, clears_summaries):
        """Return the night's reused record counts."""
        report = self.run_jobs(EXACT_JOBS | ESTIMATED_JOBS, self.output_directory)
        plain_directory = self.cluster.create_path()
        expected = get_comparable_results(self.run_jobs(EXACT_JOBS, plain_directory, is_incremental=False))
        for name in EXACT_JOBS:
            is_equal = read_exported_rows(self.output_directory / name) == read_exported_rows(plain_directory / name)
            assert is_equal, (name, self.end_day)
        jobs = ESTIMATED_JOBS
        if clears_summaries:
            self.cluster.run_command("summary", "clear")
        else:  # A filter that selects everything hides the summaries, so that they grow old.
            condition = f"bytes != {10**12 + self.end_day}"
            jobs = {
                name: job | {"where": f"{job.get('where', condition)} and {condition}"} for name, job in jobs.items()
            }
        fresh_report = self.run_jobs(jobs, plain_directory)
        assert not any(counts[0] for counts in get_reuse_counts(fresh_report).values())
        assert get_comparable_results(report) == expected | get_comparable_results(fresh_report), self.end_day
        shutil.rmtree(plain_directory)
        return {name: counts[0] for name, counts in get_reuse_counts(report).items()}


@pytest.mark.parametrize("seed", SEEDS)
def test_changing_nights_equal_plain_runs(start_cluster, seed):
    nights = Nights(start_cluster(), seed)
    changes = [nights.ingest_late_records, nights.retract_records, nights.replace_ingest, nights.add_column]
    changes = [*changes, nights.change_table, nights.change_format] * 2 + [nights.restore_backup, nights.switch_to_copy]
    reusing_names = set()
    try:
        for night, change in enumerate([None, *nights.random.permutation(changes)]):
            nights.ingest_table(nights.generate_day(nights.end_day))
            nights.end_day += 1
            if change:
                change()
            counts = nights.check_night(clears_summaries=night % 5 == 4)
            reusing_names |= {name for name, count in counts.items() if count > 0}
    finally:
        for copy in nights.copies:
            copy.close_cluster()
    assert reusing_names >= {"daily", "median", "ranks", "talkers", "end-days", "f2", "sizes"}
