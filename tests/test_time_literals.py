"""Relative times, `end_time`, and addresses as `exporter_id`."""

import random
import time
from collections import Counter
from datetime import UTC, datetime

import pytest
from support.data import build_table

DAY = 86_400_000
SCHEMA = {"start_time": "timestamp", "duration_ms": "u32", "exporter_id": "u32", "note": "string(8)"}


def ingest_flows(cluster, dataset, flows, duration_type="u32"):
    schema = SCHEMA | {"duration_ms": duration_type}
    columns = dict(zip(schema, zip(*flows, strict=True), strict=True))
    cluster.ingest_table(dataset, build_table(schema, columns), schema)


def generate_recent_flows(min_duration=0):
    generator = random.Random(1)
    first_time = int(time.time() * 1000) - 6 * DAY
    return [
        (first_time + index * 20_000, generator.randrange(min_duration, DAY // 2), 0x7F000001 + index % 3, note)
        for index, note in enumerate(["today", "now-1x", "other"] * 10_000)
    ]


def make_count_job(dataset, where, **fields):
    return {"name": where, "kind": "totals", "dataset": dataset, "where": where, **fields}


def get_counts(report):
    return [job["result"]["rows"][0]["count"] for job in report["jobs"]]


def format_time(unix_ms):
    return f"{datetime.fromtimestamp(unix_ms // 1000, UTC):%Y-%m-%dT%H:%M:%S}.{unix_ms % 1000:03}Z"


@pytest.mark.parametrize(("duration_type", "min_duration"), [("u32", 0), ("u64", DAY // 4), ("i64", -2 * DAY)])
def test_filters_and_terms_match_python(cluster, tmp_path, duration_type, min_duration):
    flows = generate_recent_flows(min_duration)
    ingest_flows(cluster, duration_type, flows, duration_type)
    some_end = sum(flows[15_000][:2])
    predicates = {
        "start_time >= 'now-15m'": lambda start, end: start >= now - 900_000,
        "start_time >= 'today-3d' and 'TODAY' > start_time": lambda start, end: today - 3 * DAY <= start < today,
        "start_time between 'now-90s' and 'now+2h'": lambda start, end: -90_000 <= start - now <= 7_200_000,
        "end_time >= 'now-15m' and start_time < 'now'": lambda start, end: end >= now - 900_000 and start < now,
        "end_time >= 'today-2d' and end_time < 'today-47h'": lambda start, end: 0 <= end - today + 2 * DAY < 3_600_000,
        "not end_time > 'today-4d'": lambda start, end: end <= today - 4 * DAY,
        "end_time not between 'today-5d' and 'today'": lambda start, end: not today - 5 * DAY <= end <= today,
        f"end_time in ('now', {some_end})": lambda start, end: end in (now, some_end),
    }
    for where, predicate in predicates.items():  # A job of its own scan skips the most segments.
        report = cluster.run_batch([make_count_job(duration_type, where)])
        now = report["submit_unix_ms"]
        today = now // DAY * DAY
        assert get_counts(report) == [sum(predicate(flow[0], flow[0] + flow[1]) for flow in flows)] != [0], where

    counts = Counter(format_time((flow[0] + flow[1]) // DAY * DAY) for flow in flows)
    terms = ["end_time/1d"]
    jobs = [
        {"kind": "totals", "group_by": terms, "order_by": "count", "limit": 100},
        {"kind": "heavy_hitters", "key": terms, "phi": 0.1, "epsilon": 0.00001},
        {"kind": "totals", "distinct": ["end_time"]},
        {"kind": "sort", "key": ["note"], "partition_by": terms},
    ]
    jobs = [job | {"name": f"job{index}", "dataset": duration_type} for index, job in enumerate(jobs)]
    totals, heavy_hitters, distinct, _ = (job["result"] for job in cluster.run_batch(jobs, tmp_path)["jobs"])
    assert {row["end_time"]: row["count"] for row in totals["rows"]} == counts
    assert {item["key"][0] for item in heavy_hitters["items"]} == {day for day in counts if counts[day] >= 3000}
    assert distinct["rows"][0]["distinct_count"] == len({flow[0] + flow[1] for flow in flows})
    assert len(list(tmp_path.glob("job3/end_time_bin=*"))) == len(counts)


def test_literal_types_follow_the_column(cluster):
    ingest_flows(cluster, "literals", generate_recent_flows())
    filters = ["note = 'today' and start_time > 'today-9d'", "note = 'now-1x'", "exporter_id = '127.0.0.2'"]
    assert get_counts(cluster.run_batch([make_count_job("literals", where) for where in filters])) == [10_000] * 3
    errors = {
        "start_time > 'now-15'": "at position 14: the offset",
        "start_time > 'now' and port = 1": "at position 24",
        "end_time > start_time": "not with a column",
        "duration_ms = '127.0.0.2'": "127.0.0.2",
    }
    for job in cluster.run_batch([make_count_job("literals", where) for where in errors], expected_status=2)["jobs"]:
        assert errors[job["name"]] in job["error"]


def test_expiry_takes_a_relative_time_and_guards_end_time(cluster):
    ingest_flows(cluster, "expired", generate_recent_flows())
    earliest_watermark = format_time(int(time.time() * 1000) - 3 * DAY)
    cluster.run_command("dataset", "expire", "expired", "--before", "now-3d")
    watermark = cluster.run_json("dataset", "describe", "expired")["watermark"]
    assert earliest_watermark <= watermark <= format_time(int(time.time() * 1000) - 3 * DAY)
    jobs = [
        make_count_job("expired", f"end_time >= '{watermark}'"),
        make_count_job("expired", "end_time < 'now'"),
        make_count_job("expired", "end_time > 'now-4d'", allow_expired=True),
        make_count_job("expired", "end_time >= 'now-4d'"),
        make_count_job("expired", "end_time < 'now-4d'"),
    ]
    reports = cluster.run_batch(jobs, expected_status=None)["jobs"]
    assert [job["error"] and "allow_expired" in job["error"] for job in reports] == [True, None, None, True, True]


def test_end_time_does_not_hide_an_expired_start_time(cluster):
    schema = {"start_time": "timestamp", "duration_ms": "u32"}
    watermark = 20_000 * DAY
    for start_time, duration in [(watermark - 1000, DAY), (watermark + DAY, 1)]:
        table = build_table(schema, {"start_time": [start_time], "duration_ms": [duration]})
        cluster.ingest_table("long", table, schema)
    cluster.run_command("dataset", "expire", "long", "--before", format_time(watermark))
    where = f"end_time >= {watermark + DAY}"
    jobs = [make_count_job("long", where + suffix) for suffix in ["", f" and start_time < {watermark}"]]
    jobs.append(make_count_job("long", f"end_time >= {watermark + 5000}"))  # The expired flow ends later.
    reports = cluster.run_batch(jobs, expected_status=None)["jobs"]
    assert [job["error"] and "allow_expired" in job["error"] for job in reports] == [None, True, True]


def test_now_is_kept_by_a_restart_a_reattach_and_reruns(start_cluster):
    cluster = start_cluster(worker_count=2)
    first_time = int(time.time() * 1000)
    times = range(first_time, first_time + 1_000_000, 5)
    cluster.ingest_table("times", build_table({"time": "timestamp"}, {"time": times}), {"time": "timestamp"})
    manifest = cluster.write_json({"where": "time <= 'now'", "jobs": [make_count_job("times", "time > 'today-1d'")]})
    cluster.set_failpoint("task.round.before_start", "sleep 100000")
    now = cluster.run_json("run", manifest, "--run-id", "first", "--no-wait")["submit_unix_ms"]
    for process_id in ["coordinator-0", "worker-0", "worker-1"]:
        cluster.kill_process(process_id)
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up")
    for command in [
        ["run", manifest, "--run-id", "first"],
        ["batch", "rerun", "first", "--all", "--run-id", "second"],
        ["batch", "rerun", "second", "--all", "--current-data"],
    ]:
        assert get_counts(cluster.run_json(*command)) == [sum(value <= now for value in times)]
    for options in [[], ["--workers", 2, "--records", "flows=1e6"]]:
        job = make_count_job("flows", "end_time > 'now-1h'") if options else make_count_job("times", "time > 'now'")
        assert cluster.run_json("plan", cluster.write_json({"jobs": [job]}), *options)["jobs"][0]["state"] == "planned"


def test_the_values_of_ranks_may_be_relative_times(cluster):
    flows = generate_recent_flows()
    ingest_flows(cluster, "ranked", flows)
    job = {"name": "ranks", "kind": "ranks", "dataset": "ranked"}
    report = cluster.run_batch([job | {"column": "start_time", "values": ["now-15m", "TODAY-3d", "2000-01-01"]}])
    now = report["submit_unix_ms"]
    assert [rank["less"] for rank in report["jobs"][0]["result"]["ranks"]] == [
        sum(flow[0] < bound for flow in flows) for bound in (now - 900_000, (now // DAY - 3) * DAY, 0)
    ]
    (report,) = cluster.run_batch([job | {"column": "note", "values": ["today"]}])["jobs"]
    assert report["result"]["ranks"][0]["less"] == 20_000
    manifest_path = cluster.write_json({"jobs": [job | {"column": "start_time", "values": ["now-1x"]}]})
    (report,) = cluster.run_json("run", manifest_path, expected_status=None)["jobs"]
    assert report["is_invalid"] and 'field "values"' in report["error"]
