"""What the clients sent and received, and its check against the promises."""

import bisect
import itertools
import multiprocessing
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from independent import bulk, grouping
from independent.exports import MANIFEST_NAME

SCHEMA = {"a": "u64", "b": "u64", "time": "timestamp", "weight": "u32"}
JOBS = [
    {"name": kind, "kind": kind, "dataset": "t", "where": "b < 500"} | fields
    for kind, fields in {
        "sort": {"key": ["weight"], "net": True, "rank_column": True},
        "percentiles": {"column": "weight", "percentiles": [1, 50, 99]},
        "f2": {"key": ["a"], "weight": "weight"},
        "distinct": {"key": ["a", "b"]},
        "heavy_hitters": {"key": ["a"], "weight": "weight", "phi": 0.01},
        "components": {"columns": ["a", "b"]},
    }.items()
]
GROUPED_JOBS = [
    {"name": f"grouped-{index}", "kind": "totals", "dataset": "t", "where": "b < 500"} | fields
    for index, fields in enumerate(
        [
            {"group_by": ["time/1h", "a"], "sum": ["weight"]},
            {"group_by": ["b"], "distinct": ["a"], "order_by": "distinct_count", "limit": 20},
            {"kind": "percentiles", "group_by": ["b"], "column": "weight", "percentiles": [50]},
        ]
    )
]
# The dataset is no link log, so `components` must accept that its expired events are gone.
ALL_JOBS = [job | {"allow_expired": True} if job["kind"] == "components" else job for job in JOBS + GROUPED_JOBS]

EXIT_STATUSES = {"succeeded": 0, "failed": 1, "refused": 3, "aborted": 4}


@dataclass
class Call:
    arguments: list
    start_time: float
    end_time: float
    status: int
    reply: dict
    errors: str

    def list_errors(self):
        """Return the error messages, less those of jobs whose retried shuffles used up the round budget."""
        if "jobs" not in self.reply:
            return [self.reply["error"]["message"]] if self.status else []
        return [job["error"] for job in self.reply["jobs"] if job["error"] and not is_budget_used_up(job)]


@dataclass
class Batch:
    jobs: list
    time_range: range | None  # Selected by the batch's filter.
    call: Call
    directory: Path  # Has a subdirectory per sort.
    is_distributed: bool
    unexported_names: list  # The stored sorts whose `export` command failed.
    hashes: dict = field(default_factory=dict)  # Of a bulk batch's exports, by job name.

    def list_reports(self):
        return self.call.reply.get("jobs", [])


class Ingest:
    def __init__(self, call, records):
        self.call = call
        self.times = sorted(record[2] for record in records)
        self.selected_records = [record for record in records if record[1] < 500]  # By the filter of JOBS.


def is_budget_used_up(report):
    shuffles = [entry for entry in report.get("round_details", []) if "worker_bytes" in entry]
    is_retried = any(entry["retry_bytes"] for entry in shuffles)
    return report["state"] == "aborted" and "repeated its full shuffle" in report["error"] and is_retried


def check_outcomes(batch):
    """Check the exit status and the round budgets, and that a job without success has published nothing."""
    reports = batch.list_reports()
    assert batch.call.status == max((EXIT_STATUSES[report["state"]] for report in reports), default=1), batch
    for report in reports:
        rounds = report["rounds"]
        assert len(report["round_details"]) <= rounds["used"] <= rounds["budget"] == 3, report
        assert rounds["full_shuffles"] <= 1, report
        if report["state"] != "succeeded":
            is_published = report["name"] in batch.hashes or (batch.directory / report["name"] / MANIFEST_NAME).exists()
            assert report["state"] == "aborted" and "result" not in report and not is_published, report


@dataclass
class History:
    calls: list = field(default_factory=list)
    ingests: dict = field(default_factory=dict)  # By batch ID.
    # (call, undone batch IDs, watermark) after each undo or expiry, which never overlap.
    removals: list = field(default_factory=list)
    batches: list = field(default_factory=list)
    bulk_batches: list = field(default_factory=list)  # The first has no fault.
    expected_hashes: dict = field(default_factory=dict)

    def summarize_calls(self):
        jobs = [job for call in self.calls for job in call.reply.get("jobs", [])]
        durations = sorted((call.end_time - call.start_time, call.arguments[0]) for call in self.calls)
        return {
            "call_counts": Counter(call.arguments[0] for call in self.calls),
            "longest_seconds": {command: round(seconds, 1) for seconds, command in durations},
            "job_counts": Counter(job["state"] for job in jobs),
            "retried_job_count": sum(any(r["retry_count"] for r in job.get("round_details", [])) for job in jobs),
            "distributed_batch_count": sum(batch.is_distributed for batch in self.batches + self.bulk_batches),
            "errors": Counter(error for call in self.calls for error in call.list_errors()),
        }

    def check_availability(self, outages):
        """Check that every failed call overlaps one of the `outages`, which are (start time, end time)."""
        for call in filter(Call.list_errors, self.calls):
            assert any(start < call.end_time and call.start_time < end for start, end in outages), call

    def find_snapshot(self, batch, snapshot):
        """Return the records that `batch` must have selected. A concurrent undo or expiry may or may not apply."""
        states = [(frozenset(), 0)]
        for call, *state in self.removals:
            if call.start_time < batch.end_time:
                states = [state] if call.end_time < batch.start_time else [*states, state]
        for undone_ids, watermark in states:
            ingests = [
                ingest
                for batch_id, ingest in self.ingests.items()
                if ingest.call.reply["sequence"] <= snapshot["sequence"] and batch_id not in undone_ids
            ]
            record_count = sum(len(ingest.times) - bisect.bisect_left(ingest.times, watermark) for ingest in ingests)
            if record_count == snapshot["record_count"]:
                return [record for ingest in ingests for record in ingest.selected_records if record[2] >= watermark]
        raise AssertionError(f"no allowed state has {snapshot}")

    def check_batch(self, batch):
        call = batch.call
        if not (reports := batch.list_reports()):
            return
        snapshot = reports[0]["snapshot"]
        for ingest in (ingest.call for ingest in self.ingests.values()):
            is_included = ingest.reply["sequence"] <= snapshot["sequence"]
            is_allowed = ingest.start_time < call.end_time if is_included else ingest.end_time > call.start_time
            assert is_allowed, (ingest, snapshot, call.reply["batch_id"])
        records = self.find_snapshot(call, snapshot)
        if batch.time_range:
            records = [record for record in records if record[2] in batch.time_range]
        for job, report in zip(batch.jobs, reports, strict=True):
            assert report["snapshot"] == snapshot
            if report["state"] == "succeeded" and job["name"] not in batch.unexported_names:
                grouping.check_job(job, SCHEMA, records, report, batch.directory / job["name"])

    def check_bulk_batch(self, batch):
        # A manifest marks a finished export even if its command then failed.
        assert batch.hashes.items() <= self.expected_hashes.items(), batch
        for report, expected in zip(batch.list_reports(), self.bulk_batches[0].list_reports(), strict=False):
            if report["state"] == "succeeded":
                assert report["result"] | {"part_count": 0} == expected["result"] | {"part_count": 0}, report
                assert report["kind"] != "sort" or report["name"] in [*batch.hashes, *batch.unexported_names], report

    def check_batches(self, batches):
        for batch in batches:
            self.check_batch(batch)

    def check_results(self, input_directory, process_count):
        ingests = sorted((ingest.call for ingest in self.ingests.values()), key=lambda call: call.reply["sequence"])
        for earlier, later in itertools.combinations(ingests, 2):
            assert earlier.reply["sequence"] < later.reply["sequence"] and earlier.start_time < later.end_time
        for batch in self.batches + self.bulk_batches:
            check_outcomes(batch)
        for batch in self.bulk_batches:
            self.check_bulk_batch(batch)
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
            futures = [
                executor.submit(self.check_batches, self.batches[index::process_count])
                for index in range(process_count)
            ]
            for job, report in zip(bulk.JOBS, self.bulk_batches[0].list_reports(), strict=True):
                if job["kind"] != "sort":
                    futures.append(executor.submit(bulk.check_statistic, job, report, input_directory))
        for future in futures:
            future.result()
