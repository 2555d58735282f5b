"""Which days an incremental job reuses and counts under a moving time window."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from support.daily_log import DAY_MS, complete_jobs, get_day_start, get_reuse_counts
from support.data import build_table

DAY_ROW_COUNT = 200
JOBS = {
    "totals": {"kind": "totals", "sum": ["flow"]},
    "days": {"kind": "sort", "key": ["flow"], "partition_by": ["start_time/1d"]},
    "unkept": {"kind": "sort", "key": ["flow"]},
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.mark.parametrize("duration_type", ["u32", "i32", "i64"])
def test_a_moving_window_of_end_times_reuses_the_days_that_it_contains(cluster, tmp_path, duration_type):
    dataset, schema = f"flows_{duration_type}", {"start_time": "timestamp", "duration_ms": duration_type, "flow": "u32"}
    random, end_times = np.random.default_rng(1), []

    def ingest_flows(day, durations):
        start_times = get_day_start(day) + random.integers(DAY_MS, size=len(durations))
        flows = len(end_times) + np.arange(len(durations))
        table = build_table(schema, {"start_time": start_times, "duration_ms": durations, "flow": flows})
        cluster.ingest_table(dataset, table, schema)
        end_times.extend(start_times + durations)

    def run_night(first_day, end_day):
        first_time, end_time = get_day_start(first_day), get_day_start(end_day)
        jobs = complete_jobs(JOBS, dataset, f"end_time >= {first_time} and end_time < {end_time}")
        report = cluster.finish_batch(cluster.start_batch(jobs, tmp_path))
        expected = [flow for flow, time in enumerate(end_times) if first_time <= time < end_time]
        assert int(report["jobs"][0]["result"]["rows"][0]["sum_flow"]) == sum(expected)
        tables = [pq.ParquetFile(path).read() for path in (tmp_path / "days").rglob("*.parquet")]
        assert sorted(flow for table in tables for flow in table["flow"].to_pylist()) == expected
        return get_reuse_counts(report)

    for day in range(8):
        ingest_flows(day, random.integers(DAY_MS // 2, size=DAY_ROW_COUNT))
    run_night(1, 7)
    counts = run_night(2, 8)
    assert counts["days"][0] == counts["totals"][0] == 4 * DAY_ROW_COUNT  # Days 2 to 5.

    # These flows cross a bound from a day that was entirely inside or outside the window.
    ingest_flows(0, [2 * DAY_MS])
    run_night(2, 8)
    ingest_flows(4, [4 * DAY_MS])
    run_night(2, 8)
    if duration_type != "u32":
        ingest_flows(2, [-DAY_MS])
        ingest_flows(8, [-DAY_MS])
        run_night(2, 8)
    assert set(run_night(20, 21).values()) == {(0, 0)}
