"""Thirty untidy nights: kept summaries never change a result or exceed a round budget."""

import os
from collections import defaultdict

import numpy as np
import pyarrow.compute as pc
import pytest
from support.cluster import get_comparable_results
from support.daily_log import (
    DailyLog,
    build_sketch_jobs,
    complete_jobs,
    damage_file,
    format_window,
    get_reuse_counts,
    list_summary_files,
)
from support.data import set_signs
from support.failpoint_gate import FailpointGate

NIGHT_COUNT = 30
WINDOW_DAY_COUNT = 4
DAY_RECORD_COUNT = 400
OTHER_JOBS = {
    "ranks": {"kind": "ranks", "column": "bytes", "values": [41, 100]},
    "ports": {"kind": "percentiles", "column": "port", "percentiles": [50, 99], "where": "bytes > 50"},
    "sizes": {"kind": "percentiles", "column": "bytes", "percentiles": [0, 50, 99, 100]},
    "by-host": {"kind": "sort", "key": ["host"], "net": True, "on_unmatched": "keep", "partition_by": ["time/1d"]},
}
STRICT_SORT = {"kind": "sort", "key": ["host", "flow"], "net": True, "partition_by": ["time/1d"]}
TOTALS_JOB = {"kind": "totals", "group_by": ["port"], "sum": ["bytes"], "order_by": "sum_bytes", "limit": 5}


class Nights:
    def __init__(self, cluster, seed):
        self.cluster, self.log = cluster, DailyLog(cluster, "log", seed)
        self.random = self.log.random
        self.days = range(WINDOW_DAY_COUNT)
        self.output_directory = cluster.create_path()
        self.log.ingest_days(self.days, WINDOW_DAY_COUNT * DAY_RECORD_COUNT)

    def advance_window(self):
        self.days = range(self.days.start + 1, self.days.stop + 1)
        self.log.ingest_days([self.days[-1]] * 50 + [self.days[-2]], DAY_RECORD_COUNT)  # Some flows cross midnight.
        if self.random.random() < 0.7:
            self.log.expire_records(self.days.start - self.random.choice([0, 0.5]))

    def ingest_late_records(self):
        self.log.ingest_days(self.days, 20)

    def ingest_attack(self):
        self.log.ingest_days(self.days[-1:], DAY_RECORD_COUNT, host=self.random.integers(2**32))

    def retract_records(self):
        records = self.log.get_records()
        retracted_flows = records.filter(pc.field("sign") < 0)["flow"]
        live_records = records.filter(~pc.field("flow").isin(retracted_flows))
        self.log.ingest_table(set_signs(live_records.take(self.random.permutation(len(live_records))[:30]), -1))

    def undo_ingest(self):
        self.log.undo_ingest(self.random.choice([name for name in self.log.tables if name != "net"][-4:]))

    def delete_records(self):
        port = int(self.random.integers(2, 30))
        self.cluster.run_command("dataset", "delete", "log", "--where", f"port = {port}")
        self.log.keep_records(pc.field("port") != port)

    def compact_segments(self):
        self.cluster.run_command("dataset", "compact", "log")

    def net_records(self):
        self.log.net_records()

    def lose_disk(self):
        self.cluster.wait_until_healthy()
        worker = self.random.choice(self.cluster.list_process_ids("worker"))
        self.cluster.kill_process(worker)
        self.cluster.replace_data_directory(worker)
        self.cluster.start_process(worker)

    def damage_summaries(self):
        # The files depend on timing, so they must not advance the generator of the nights.
        random = np.random.default_rng(self.random.integers(2**32))
        for path in list_summary_files(self.cluster):
            damage_file(path, random)

    def replace_leader(self):
        leader = self.cluster.wait_for_leader()
        self.cluster.kill_process(leader)
        self.cluster.start_process(leader)

    def build_jobs(self):
        window = format_window(self.days.start, self.days.stop)
        return build_sketch_jobs("log", window) + complete_jobs(OTHER_JOBS | {"totals": TOTALS_JOB}, "log", window)

    def compute_totals(self):
        records = self.log.select_records(self.days.start, self.days.stop)
        sums = {}
        for port, size, sign in zip(*(records[name].to_pylist() for name in ("port", "bytes", "sign")), strict=True):
            sums[port] = sums.get(port, 0) + sign * size
        return sorted(sums.items(), key=lambda item: (-item[1], item[0]))[: TOTALS_JOB["limit"]]

    def run_strict_sort(self):
        """The oracle requires a failure exactly if the window has an unmatched retraction."""
        jobs = complete_jobs({"strict": STRICT_SORT}, "log", format_window(self.days.start, self.days.stop))
        self.log.update_oracle()
        self.cluster.run_checked_batch(jobs, output_directory=self.output_directory)

    def run_batch(self, event=None):
        """Return the checked report of a batch in which `event` happens after the choice of summaries."""
        jobs, expected_totals = self.build_jobs(), self.compute_totals()
        record_count = self.log.count_records(self.days.start, self.days.stop)
        self.log.update_oracle()
        gate = FailpointGate(self.cluster, "task.round.before_start") if event else None
        process = self.cluster.start_batch(jobs, self.output_directory)
        if event:
            gate.wait_for_thread()
            event()
            gate.release_thread()
        report = self.cluster.finish_batch(process)
        *other_reports, totals_report = report["jobs"]
        self.cluster.oracle.check_batch(jobs[:-1], report | {"jobs": other_reports}, self.output_directory)
        assert [(row["port"], int(row["sum_bytes"])) for row in totals_report["result"]["rows"]] == expected_totals
        assert all(
            len(job["round_details"]) <= job["rounds"]["used"] <= job["rounds"]["budget"] for job in report["jobs"]
        )
        assert {sum(counts) for counts in get_reuse_counts(report).values()} == {record_count}
        return report


@pytest.mark.parametrize("seed", range(int(os.environ.get("TERCET_SEED_COUNT", "1"))))
def test_each_night_equals_one_without_summaries(start_cluster, seed):
    nights = Nights(start_cluster(worker_count=3, coordinator_count=3), seed)
    changes = [nights.ingest_late_records, nights.retract_records, nights.undo_ingest, nights.delete_records]
    changes += [nights.compact_segments, nights.ingest_attack, nights.damage_summaries]
    changes = [*changes * 4, nights.net_records, nights.lose_disk]
    batch_events = [
        nights.ingest_late_records,
        nights.delete_records,
        nights.damage_summaries,
        nights.replace_leader,
    ] * 2
    batch_events += [nights.compact_segments] + [None] * (NIGHT_COUNT - len(batch_events) - 1)
    nights.run_batch()
    reuse_counts = defaultdict(lambda: np.zeros(2))  # The reused and the scanned records, by job name.
    for change, event in zip(nights.random.permutation(changes), nights.random.permutation(batch_events), strict=True):
        nights.advance_window()
        change()
        report = nights.run_batch(event)
        for name, counts in get_reuse_counts(report).items():
            reuse_counts[name] += counts

        nights.run_strict_sort()

        # On most nights, a filter that selects everything hides the summaries, so that they grow old.
        jobs = nights.build_jobs()
        if nights.days.start % 6 == 0:
            nights.cluster.run_command("summary", "clear")
        else:
            jobs = [job | {"where": f"{job['where']} and flow != {2**41 + nights.days.start}"} for job in jobs]
        fresh_report = nights.cluster.run_batch(jobs, nights.cluster.create_path())
        if event in (nights.ingest_late_records, nights.delete_records):
            report = nights.run_batch()
        assert not any(counts[0] for counts in get_reuse_counts(fresh_report).values())
        assert get_comparable_results(report) == get_comparable_results(fresh_report)
    for reused_count, scanned_count in (reuse_counts.pop("by-host"), sum(reuse_counts.values())):
        assert reused_count > scanned_count / 2
