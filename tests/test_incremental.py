"""Incremental jobs: what they reuse after each kind of change, and the commands for their summaries."""

import re

import pytest
from support.cluster import get_comparable_results, is_sanitized_build, wait_until
from support.daily_log import (
    SCHEMA,
    DailyLog,
    build_sketch_jobs,
    complete_jobs,
    format_window,
    get_day_start,
    get_reuse_counts,
    list_summary_files,
)
from support.data import build_table, set_signs
from tercet import Client


def check_reuse(log, jobs, reused_count, scanned_count):
    report = log.run_jobs(jobs)
    assert get_reuse_counts(report) == {job["name"]: (reused_count, scanned_count) for job in jobs}
    assert all((job["reuse"]["reason"] is None) == (reused_count > 0) for job in report["jobs"])
    return get_comparable_results(report)


def test_a_night_scans_only_what_has_changed(cluster):
    log = DailyLog(cluster, "changes")
    log.ingest_days([0, 1, 2, 3], 4000)
    jobs = build_sketch_jobs(log.dataset, format_window(0, 4))
    assert check_reuse(log, jobs, 0, 4000) == check_reuse(log, jobs, 4000, 0)

    log.ingest_days([4], 1000)
    jobs = build_sketch_jobs(log.dataset, format_window(1, 5))
    check_reuse(log, jobs, log.count_records(1, 4), 1000)

    log.expire_records(1)
    record_count = log.count_records(1, 5)
    late_id = log.ingest_days([1, 2, 3], 50)
    check_reuse(log, jobs, record_count, 50)
    log.ingest_table(set_signs(log.tables["ingest-1"][::100], -1))
    retraction_count = log.count_records(1, 5) - record_count - 50
    cluster.run_command("dataset", "compact", log.dataset)
    check_reuse(log, jobs, record_count + 50, retraction_count)

    late_id = log.ingest_table(set_signs(log.tables[late_id], -1), replaced_id=late_id)
    check_reuse(log, jobs, record_count + retraction_count, 50)
    log.undo_ingest(late_id)
    check_reuse(log, jobs, record_count + retraction_count, 0)
    log.expire_records(1.5)
    jobs = build_sketch_jobs(log.dataset, format_window(1.5, 4.5))
    check_reuse(log, jobs, log.count_records(2, 4), log.count_records(1.5, 2) + log.count_records(4, 4.5))
    log.net_records()
    check_reuse(log, jobs, 0, log.count_records(1.5, 4.5))


def test_sampled_summaries_serve_other_windows_and_clusters(cluster, start_cluster):
    day_count = 40_000  # Above the size at which a summary of heavy hitters has every key.
    log = DailyLog(cluster, "sampled")
    for day in range(3):
        log.ingest_days([day], day_count)
    jobs = build_sketch_jobs(log.dataset)
    check_reuse(log, jobs, 0, 3 * day_count)
    check_reuse(log, build_sketch_jobs(log.dataset, format_window(1, 3)), 2 * day_count, 0)

    log.ingest_days([3], day_count)
    check_reuse(log, jobs, 3 * day_count, day_count)

    # The attacked host has a few records on each day, which only a new scan can weigh.
    log.ingest_days([4], day_count, host=300 * 2_654_435_761 % 2**32)
    report = log.run_jobs(jobs)
    counts = get_reuse_counts(report)
    assert counts.pop("heavy-hosts") == (0, 5 * day_count)
    del counts["heavy-pairs"]
    assert set(counts.values()) == {(4 * day_count, day_count)}
    results = check_reuse(log, jobs, 5 * day_count, 0)
    assert results == get_comparable_results(report)

    other_log = DailyLog(start_cluster(worker_count=4, memory="32MiB", thread_count=2), log.dataset)
    other_log.ingest_table(log.get_records().take(log.random.permutation(5 * day_count)))
    assert check_reuse(other_log, jobs, 0, 5 * day_count) == results


def test_f2_of_a_large_dataset_needs_old_days_only_if_its_dominant_keys_go(cluster):
    day_count = 1_410_000  # Three days exceed the size up to which F2 starts with wide rows.
    log = DailyLog(cluster, "large")
    for day in range(3):
        log.ingest_days([day], day_count)
    log.ingest_table(set_signs(log.get_records()[::20], -1))
    fields = {"hosts": {"kind": "f2", "key": ["host"]}, "sample": {"kind": "distinct", "key": ["flow"], "epsilon": 0.1}}
    jobs = complete_jobs(fields, log.dataset)
    record_count = log.count_records(0, 3)
    check_reuse(log, jobs, 0, record_count)

    log.ingest_days([3], 500_000, host=5000 * 2_654_435_761 % 2**32)
    results = check_reuse(log, jobs, record_count, 500_000)
    cluster.run_command("summary", "clear", log.dataset)
    assert check_reuse(log, jobs, 0, record_count + 500_000) == results

    # While 100 huge records dominate, no summary nets the usual hosts.
    jobs = complete_jobs({"bytes": {"kind": "f2", "key": ["host"], "weight": "bytes"}}, log.dataset)
    columns = {"time": [get_day_start(4)] * 100, "host": range(100), "flow": range(100), "port": range(100)}
    huge_id = log.ingest_table(build_table(SCHEMA, columns | {"bytes": [2**32 - 1] * 100}))
    check_reuse(log, jobs, 0, record_count + 500_100)
    log.undo_ingest(huge_id)
    results = check_reuse(log, jobs, 0, record_count + 500_000)
    assert check_reuse(log, jobs, record_count + 500_000, 0) == results

    # The old summaries lack this host's bucket, and its net weight is well below its gross weight.
    attack_id = log.ingest_days([5], 1_000_000, host=6000 * 2_654_435_761 % 2**32)
    log.ingest_table(set_signs(log.tables[attack_id][::10], -1))
    results = check_reuse(log, jobs, record_count + 500_000, 1_100_000)
    cluster.run_command("summary", "clear", log.dataset)
    assert check_reuse(log, jobs, 0, record_count + 1_600_000) == results


def test_a_distinct_count_scans_again_if_retractions_leave_too_few_keys(cluster):
    log = DailyLog(cluster, "retracted")
    log.ingest_days([0, 1], 60_000)
    jobs = complete_jobs({"flows": {"kind": "distinct", "key": ["flow"], "epsilon": 0.2}}, log.dataset)
    check_reuse(log, jobs, 0, 60_000)
    log.ingest_table(set_signs(log.get_records()[3000:], -1))
    results = check_reuse(log, jobs, 0, 117_000)
    cluster.run_command("summary", "clear", log.dataset)
    assert check_reuse(log, jobs, 0, 117_000) == results


def test_many_jobs_share_one_summary_of_late_records(cluster):
    log = DailyLog(cluster, "late")
    log.ingest_days(range(30), 6000)
    fields = {f"job-{port}": {"kind": "f2", "key": ["port"], "where": f"port != {port}"} for port in range(40)}
    jobs = complete_jobs(fields, log.dataset)
    check_reuse(log, jobs, 0, 6000)
    late_id = log.ingest_days(range(30), 300)
    check_reuse(log, jobs, 6000, 300)
    summaries = [entry for entry in cluster.run_json("summary", "list")["summaries"] if entry["dataset"] == "late"]
    assert [entry["summary_count"] for entry in summaries] == [31] * 40
    check_reuse(log, jobs, 6300, 0)
    log.expire_records(1)
    check_reuse(log, jobs, len(log.tables["ingest-1"]), len(log.tables[late_id]))


def test_a_dataset_without_times_keeps_a_summary_per_batch(cluster):
    client = Client(cluster.cluster_directory, program=cluster.program)
    command = ["distinct", "timeless", "--key", "key", "--incremental"]
    for count in range(1, 20):
        cluster.ingest_table("timeless", build_table({"key": "u32"}, {"key": [count]}), {"key": "u32"})
        [job] = cluster.run_json(*command)["jobs"]
        # The 18th batch replaces the 16 smallest summaries.
        assert (job["result"]["estimate"], job["reuse"]["scanned_record_count"]) == (count, 17 if count == 18 else 1)
    assert "timeless" in [entry["dataset"] for entry in client.list_summaries()["summaries"]]
    assert client.clear_summaries("timeless")["deleted_summary_count"] == 19


def test_wrong_times_and_long_histories(cluster):
    log = DailyLog(cluster, "years")
    log.ingest_days([-30_000, -20_458, *range(0, 400, 3), 9000], 3000)
    jobs = build_sketch_jobs(log.dataset)[::3]
    check_reuse(log, jobs, 0, 3000)
    log.ingest_days([-25_000, 400], 100)
    check_reuse(log, jobs, 3000, 100)
    check_reuse(log, jobs, 3100, 0)


@pytest.mark.parametrize(
    ("job_change", "batch_change", "is_reused"),
    [
        ({"name": "renamed", "priority": 3, "where": "bytes > 45 and port < 9"}, {}, True),
        ({"where": "port < 9"}, {"where": f"bytes > 45 and {format_window(0, 9)}"}, True),
        (
            {},
            {"tables": {"zone": {"content": "prefix,label\n0.0.0.0/1,a"}, "other": {"content": "prefix,label"}}},
            True,
        ),
        ({"where": "port < 8 and bytes > 45"}, {}, False),
        ({"where": "port < 9 or bytes > 45"}, {}, False),
        ({"weight": "bytes"}, {}, False),
        ({}, {"seed": 2}, False),
        ({}, {"where": "port > 1"}, False),
        ({}, {"tables": {"zone": {"content": "prefix,label\n0.0.0.0/2,a"}}}, False),
    ],
)
def test_summaries_are_found_by_the_meaning_of_a_job(cluster, request, job_change, batch_change, is_reused):
    log = DailyLog(cluster, request.node.callspec.id)
    log.ingest_days([0, 1], 500)
    job = {
        "name": "job",
        "kind": "f2",
        "dataset": log.dataset,
        "key": ["zone(host)"],
        "epsilon": 0.2,
        "where": "port < 9 and bytes > 45",
    }
    batch = {"incremental": True, "seed": 1, "tables": {"zone": {"content": "prefix,label\n0.0.0.0/1,a"}}}
    cluster.run_json("run", cluster.write_json(batch | {"jobs": [job]}))
    changed_path = cluster.write_json(batch | batch_change | {"jobs": [job | job_change]})
    [report] = cluster.run_json("run", changed_path)["jobs"]
    assert report["reuse"]["reused_record_count"] == (500 if is_reused else 0)
    cluster.run_command("summary", "clear", log.dataset)
    assert cluster.run_json("run", changed_path)["jobs"][0]["result"] == report["result"]


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_a_small_leader_names_the_cap_that_an_incremental_batch_needs(start_cluster):
    fields = {f"job-{size}": {"kind": "f2", "key": ["host"], "where": f"bytes != {size}"} for size in range(300)}
    jobs, cap = complete_jobs(fields, "log"), "32MiB"
    for _ in range(3):
        log = DailyLog(start_cluster(2, "256MiB", options=["--coordinator-memory", cap]), "log")
        log.ingest_days(range(3), 100)
        result = log.cluster.run_command("run", log.cluster.write_json({"jobs": jobs}), expected_status=None)
        if result.returncode == 0:
            break
        cap = re.findall(r"\d+MiB", result.stderr)[-1]
    assert result.returncode == 0 and cap != "32MiB"


def test_summaries_are_deleted_with_their_files(start_cluster):
    cluster = start_cluster()
    logs = {name: DailyLog(cluster, name) for name in ("cleared", "dropped", "expired", "unused", "used")}
    for log in logs.values():
        log.ingest_days([0, 1], 500)
        log.run_jobs(build_sketch_jobs(log.dataset)[:1])

    def list_days():
        summaries = cluster.run_json("summary", "list")["summaries"]
        return {entry["dataset"]: (entry["first_day"], entry["last_day"]) for entry in summaries}

    def wait_for_listed_size():
        size = cluster.run_json("summary", "list")["stored_bytes"]
        wait_until(lambda: sum(list_summary_files(cluster).values()) == size, f"the summary files have {size} bytes")

    assert list_days() == dict.fromkeys(logs, ("2026-01-05", "2026-01-06"))
    assert "f2-skewed" in cluster.run_command("summary", "list").stdout
    wait_for_listed_size()
    assert "does not exist" in cluster.run_command("summary", "clear", "absent", expected_status=1).stderr
    assert cluster.run_json("summary", "clear", "cleared")["deleted_summary_count"] == 2
    cluster.run_command("dataset", "drop", "dropped")
    logs["expired"].expire_records(1)
    assert list_days() == {"expired": ("2026-01-06",) * 2} | dict.fromkeys(
        ["unused", "used"], ("2026-01-05", "2026-01-06")
    )

    cluster.set_failpoint("summary.after_4_days", "enable")
    check_reuse(logs["used"], build_sketch_jobs("used")[:1], 500, 0)
    cluster.set_failpoint("summary.after_8_days", "enable")
    assert list(list_days()) == ["used"]
    wait_for_listed_size()
    cluster.run_command("summary", "clear")
    wait_until(lambda: not list_summary_files(cluster), "no summary file remains")
