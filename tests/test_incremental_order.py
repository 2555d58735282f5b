"""Incremental ranks and percentiles are exact, and read old days only if an answer leaves what was kept."""

import numpy as np
import pyarrow as pa
import pytest
from support.daily_log import DailyLog, complete_jobs, format_window, generate_records, get_reuse_counts
from support.data import ALL_TYPES_SCHEMA, generate_table, set_signs

DAY_RECORD_COUNT = 30_000
JOBS = {
    "ranks": {"kind": "ranks", "column": "bytes", "values": [0, 41, 100, 2**33]},
    "narrow": {"kind": "percentiles", "column": "port", "percentiles": [0, 50, 99.9], "rounds": 1},
    "bytes": {"kind": "percentiles", "column": "bytes", "percentiles": [0, 50, 99, 100]},
    "bytes-again": {"kind": "percentiles", "column": "bytes", "percentiles": [0, 50, 99, 100]},
    "flows": {"kind": "percentiles", "column": "flow", "percentiles": [25, 75], "where": "port > 1"},
    "time": {"kind": "percentiles", "column": "time", "percentiles": [50], "where": "port = 1 or bytes > 60"},
}


def load_days(cluster, dataset):
    log = DailyLog(cluster, dataset)
    log.ingest_table(pa.concat_tables(generate_records(log.random, [day], DAY_RECORD_COUNT) for day in range(5)))
    return log


def count_scanned_records(log, window=""):
    jobs = {name: job | {"where": f"({job['where']})"} if "where" in job else job for name, job in JOBS.items()}
    counts = get_reuse_counts(log.run_jobs(complete_jobs(jobs, log.dataset, window)))
    return {name: scanned_count for name, (_, scanned_count) in counts.items()}


def test_old_days_are_scanned_only_for_an_answer_outside_the_kept_values(start_cluster):
    log = load_days(start_cluster(memory="32MiB"), "drift")
    assert set(count_scanned_records(log).values()) == {5 * DAY_RECORD_COUNT}

    log.ingest_days([5], DAY_RECORD_COUNT)
    log.ingest_table(set_signs(log.tables["ingest-1"][DAY_RECORD_COUNT::1000], -1))
    log.expire_records(1)
    counts = count_scanned_records(log, format_window(1, 6))
    assert DAY_RECORD_COUNT + 120 <= counts.pop("time") <= 2 * DAY_RECORD_COUNT + 120
    assert set(counts.values()) == {DAY_RECORD_COUNT + 120}

    attack = generate_records(log.random, [6], 2 * DAY_RECORD_COUNT)
    log.ingest_table(attack.set_column(4, "bytes", pa.array(log.random.integers(1000, 10**6, len(attack), np.uint32))))
    counts = count_scanned_records(log)
    assert (counts["ranks"], counts["bytes"]) == (len(attack), len(log.get_records()))
    counts = count_scanned_records(log)
    assert 0 < counts.pop("time") < 2 * DAY_RECORD_COUNT and set(counts.values()) == {0}

    log.cluster.set_failpoint("summary.before_open", "error")
    assert set(count_scanned_records(log).values()) == {len(log.get_records())}
    log.cluster.check_peak_memory(32 << 20)


def test_a_sample_that_misses_costs_one_further_scan(start_cluster):
    log = load_days(start_cluster(), "missed")
    log.cluster.set_failpoint("order.miss_brackets", "enable")
    count_scanned_records(log)
    assert count_scanned_records(log)["flows"] == 0
    # Most of these retractions have no record, so the cumulative count falls and rises again.
    log.ingest_table(set_signs(generate_records(log.random, [1, 3], 4 * DAY_RECORD_COUNT).sort_by("flow")[:70_000], -1))
    assert count_scanned_records(log)["flows"] == len(log.get_records())


@pytest.mark.parametrize("record_count", [3000, 140_000])
def test_every_column_type_is_kept(cluster, record_count):
    dataset = f"types-{record_count}"
    table = generate_table(ALL_TYPES_SCHEMA, record_count + 100)
    times = pa.array(np.arange(len(table)) * 2000, table["timestamp"].type)
    table = table.set_column(table.schema.get_field_index("timestamp"), "timestamp", times)
    fields = {name: {"kind": "percentiles", "column": name, "percentiles": [1, 50, 100]} for name in ALL_TYPES_SCHEMA}
    jobs = complete_jobs(fields, dataset)
    for records in (table[:record_count], table[record_count:]):
        cluster.ingest_table(dataset, records, ALL_TYPES_SCHEMA)
        counts = get_reuse_counts(cluster.run_checked_batch(jobs))
    del counts["timestamp"]
    assert counts == dict.fromkeys(counts, (record_count, 100))
