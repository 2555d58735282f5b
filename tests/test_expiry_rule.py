"""After an expiry, a job fails with its remedies exactly if it asks for what is gone, and is right otherwise."""

import functools
import itertools
import operator
import random
from typing import NamedTuple

import pytest
from independent import grouping, model
from support.storage import DAY_MS

WATERMARK = 20_003 * DAY_MS
LITERAL_TIMES = [WATERMARK + offset for offset in (-2 * DAY_MS, -DAY_MS, -1, 0, 0, 0, 1, DAY_MS, DAY_MS, 2 * DAY_MS)]
# A filter's value can change only between two of these that are 1 ms apart.
TIMES = sorted({time + offset for time in LITERAL_TIMES for offset in (-1, 0, 1)})
COMPARISONS = {
    "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge, "=": operator.eq, "!=": operator.ne,
}  # fmt: skip
FLAG_MASKS = [1, 2, 4]
COLUMN_COMPARISON = "time < seen"
format_time = functools.partial(model.format_value, "timestamp")


class Record(NamedTuple):
    source: int
    destination: int
    time: int
    seen: int
    flags: int
    sign: int = 1


def generate_time_condition(generator):
    low, high = sorted(generator.choices(LITERAL_TIMES, k=2))
    name = generator.choice([*COMPARISONS, "between", "in"])
    if name == "between":
        return f"time between {low} and {high}", lambda record: low <= record.time <= high
    if name == "in":
        return f"time in ({low}, {high})", lambda record: record.time in (low, high)
    return f"time {name} '{format_time(low)}'", lambda record: COMPARISONS[name](record.time, low)


def generate_filter(generator, depth, unused_masks):
    """Return a filter's text and its predicate. Each mask occurs once, so that no two flag conditions contradict."""
    choice = generator.choice(["and", "or", "not"] * depth + ["time", "flags"])
    if choice == "not":
        text, predicate = generate_filter(generator, depth - 1, unused_masks)
        return f"not ({text})", lambda record: not predicate(record)
    if choice in ("and", "or"):
        operands = [generate_filter(generator, depth - 1, unused_masks) for _ in range(2)]
        combine = all if choice == "and" else any
        text = f" {choice} ".join(f"({operand_text})" for operand_text, _ in operands)
        return text, lambda record: combine(predicate(record) for _, predicate in operands)
    if choice == "flags" and unused_masks:
        mask = unused_masks.pop()
        return f"flags & {mask} = 0", lambda record: record.flags & mask == 0
    return generate_time_condition(generator)


def list_job_fields(column, device):
    """Return jobs that use the timestamp `column` in each possible role, and no other timestamp."""
    return [
        {"kind": "sort", "key": [column], "columns": [device], "rank_column": True},
        {"kind": "totals", "group_by": [f"{column}/1d"], "sum": ["flags"]},
        {"kind": "totals", "distinct": [column]},
        {"kind": "percentiles", "column": column, "percentiles": [10, 50]},
        {"kind": "percentiles", "column": column, "percentiles": [10], "group_by": ["flags"]},
        {"kind": "percentiles", "column": device, "percentiles": [50], "group_by": [f"{column}/1h"]},
        {"kind": "ranks", "column": column, "values": [format_time(WATERMARK - DAY_MS)]},
        {"kind": "f2", "key": [column], "weight": "flags"},
        {"kind": "distinct", "key": [device, column]},
        {"kind": "heavy_hitters", "key": [column], "phi": 0.05},
    ]


class Case:
    """A random job under a batch's filter."""

    def __init__(self, generator, schema, batch_predicate, unused_masks):
        self.predicates = [batch_predicate]
        device = next(iter(schema))
        column = generator.choice(["time", "seen"])
        self.job, self.uses_time = generator.choice(
            [(fields, column == "time") for fields in list_job_fields(column, device)]
            + [
                ({"kind": "totals", "sum": ["flags"]}, False),
                ({"kind": "components", "columns": list(schema)[:2]}, False),
                ({"kind": "components", "columns": ["time", "seen"]}, True),
                ({"kind": "sort", "key": [column]}, False),
                ({"kind": "sort", "key": [device], "columns": [device, column], "rank_column": True}, False),
                ({"kind": "sort", "key": [device], "columns": [device], "net": True}, False),
                ({"kind": "percentiles", "column": device, "percentiles": [50, 100], "group_by": ["flags"]}, None),
            ]
        )
        # Expiry removes records with every value of `seen`, whereas a folding keeps that column.
        self.first_complete_bin = WATERMARK + (3 * DAY_MS if column == "seen" and device != "src_device" else 0)
        if self.uses_time is None:
            self.add_bins(column, WATERMARK + generator.choice([-DAY_MS, 0]))
        if generator.random() < 0.8:
            self.add_filter(*generate_filter(generator, 3, list(unused_masks)))
        if generator.random() < 0.1:
            self.add_filter(COLUMN_COMPARISON, lambda record: record.time < record.seen)
            self.uses_time = True

    def add_bins(self, column, first):
        end = max(first, WATERMARK) + 2 * DAY_MS
        self.job["sum_per"] = {"bin": f"{column}/1d", "from": format_time(first), "to": format_time(end)}
        self.predicates.append(lambda record: first <= getattr(record, column) < end)
        self.uses_time = column == "time"

    def add_filter(self, text, predicate):
        self.job["where"] = f"({self.job['where']}) and ({text})" if "where" in self.job else text
        self.predicates.append(predicate)

    def is_selected(self, record):
        return all(predicate(record) for predicate in self.predicates)

    def has_expired_bins(self):
        return "sum_per" in self.job and self.job["sum_per"]["from"] < format_time(self.first_complete_bin)

    def must_fail(self, is_link_log):
        """Apply the rule of docs/filters.md by evaluating the filters on every kind of record."""
        if self.has_expired_bins():
            return True
        for flags, seen in itertools.product(range(8), (0, WATERMARK + DAY_MS)):
            selections = {time: self.is_selected(Record(0, 0, time, seen, flags)) for time in TIMES}
            for earlier, later in itertools.pairwise(TIMES):
                bound = later if selections[later] else earlier
                covers_folded_events = is_link_log and later == WATERMARK
                if selections[earlier] != selections[later] and bound < WATERMARK and not covers_folded_events:
                    return True
            needs_expired_data = self.uses_time if is_link_log else self.job["kind"] == "components"
            if needs_expired_data and any(selections[time] for time in TIMES if time < WATERMARK):
                return True
        return False


def ingest_and_expire(cluster, generator, dataset, schema):
    """Return the ingested records. They include pairs of expired events that cancel."""
    records = [
        Record(generator.randrange(200), generator.randrange(200), *generator.choices(TIMES, k=2), index % 8)
        for index in range(400)
    ]
    pairs = [Record(1000, 1001, TIMES[sign + 1], WATERMARK, flags, -sign) for flags in range(8) for sign in (-1, 1)]
    path = model.write_records(cluster.create_path(".parquet"), schema, records + pairs)
    cluster.ingest_files(dataset, [path], "--schema", cluster.write_schema(schema))
    cluster.run_command("dataset", "expire", dataset, "--before", format_time(WATERMARK))
    return records + pairs


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_link_log", [False, True])
def test_a_job_fails_with_its_remedies_or_is_right(cluster, is_link_log, seed):
    generator, dataset = random.Random(seed), f"events-{is_link_log}-{seed}"
    devices = ["src_device", "dst_device"] if is_link_log else ["src_router", "dst_router"]
    schema = dict.fromkeys(devices, "u64") | {"time": "timestamp", "seen": "timestamp", "flags": "u8"}
    records = ingest_and_expire(cluster, generator, dataset, schema)
    if is_link_log:
        stored_records = [record._replace(time=max(record.time, WATERMARK - 1)) for record in records]
    else:
        stored_records = [record for record in records if record.time >= WATERMARK]
    unused_masks = list(FLAG_MASKS)
    batch_where, batch_predicate = generate_filter(generator, 2, unused_masks) if seed % 2 else ("", lambda _: True)

    def run_cases(cases, expected_records, job_fields):
        """Check the answers on `expected_records`, and return the cases that failed."""
        jobs = [case.job | job_fields | {"name": str(index), "dataset": dataset} for index, case in enumerate(cases)]
        manifest_path = cluster.write_json({"where": batch_where, "seed": seed, "jobs": jobs})
        output_directory, failed_cases = cluster.create_path(), []
        batch = cluster.run_json("run", manifest_path, "--output", output_directory, expected_status=None)
        for case, job, report in zip(cases, jobs, batch["jobs"], strict=True):
            if not job_fields and case.must_fail(is_link_log):
                assert report["state"] == "failed", (batch_where, job)
                if case.has_expired_bins():
                    assert f'set "from" to {format_time(case.first_complete_bin)}' in report["error"]
                else:
                    assert f'start "where" at the watermark {format_time(WATERMARK)}' in report["error"]
                assert 'set "allow_expired"' in report["error"]
                failed_cases.append(case)
            else:
                assert report["state"] == "succeeded", (batch_where, job, report["error"])
                # A sort outputs the folded times.
                input_records = stored_records if job["kind"] == "sort" else expected_records
                selected_records = list(filter(case.is_selected, input_records))
                grouping.check_job(job, schema, selected_records, report, output_directory / job["name"])
        return failed_cases

    cases = [Case(generator, schema, batch_predicate, unused_masks) for _ in range(150)]
    # What a link log answers, it answers as before the expiry.
    failed_cases = run_cases(cases, records if is_link_log else stored_records, {})
    assert 0 < len(failed_cases) < len(cases)
    assert not run_cases(failed_cases, stored_records, {"allow_expired": True})
    for case in failed_cases:
        case.add_filter(f"time >= '{format_time(WATERMARK)}'", lambda record: record.time >= WATERMARK)
    binned_cases = [case for case in failed_cases if case.has_expired_bins()]
    assert run_cases(failed_cases, records, {}) == binned_cases
    for case in binned_cases:
        case.add_bins(case.job["sum_per"]["bin"].removesuffix("/1d"), case.first_complete_bin)
    assert binned_cases and not run_cases(binned_cases, records, {})


def test_a_sort_of_a_folded_log_is_not_partitioned_by_time(cluster):
    schema = {"src_device": "u64", "dst_device": "u64", "time": "timestamp", "seen": "timestamp", "flags": "u8"}
    records = ingest_and_expire(cluster, random.Random(0), "partitioned", schema)
    job = {"kind": "sort", "dataset": "partitioned", "key": ["flags"], "columns": ["flags"]}
    jobs = [job | {"name": column, "partition_by": [f"{column}/1d"]} for column in ("time", "seen")]
    time_report, seen_report = cluster.run_batch(jobs, cluster.create_path(), expected_status=1)["jobs"]
    assert "have lost their times" in time_report["error"]
    assert seen_report["result"]["record_count"] == len(records)
