"""Statistics and other jobs that could share a plan also share the workers' free disk space."""

import re

import pytest
from support.cluster import wait_until
from support.commands import read_log, try_job, try_jobs, write_text
from support.daily_log import DailyLog
from support.disks import get_mounted_directory, limit_free_space, mount_small_disks
from support.failpoint_gate import FailpointGate
from test_retry_charges import hold_next_round

RECORD_COUNT = 1_000_000
FULL_SHUFFLE_JOBS = [
    {"kind": "components", "columns": ["flow", "bytes"]},
    {"kind": "heavy_hitters", "key": ["flow"], "phi": 0.01, "rounds": 1},
    {"kind": "distinct", "key": ["flow"], "rounds": 1, "incremental": True},
    {"kind": "percentiles", "column": "flow", "percentiles": [50], "rounds": 1},
]


def start_with_records(start_cluster, memory, **options):
    """Return a cluster whose disks of 48 MiB are a quarter full."""
    cluster = start_cluster(3, memory=memory, **options)
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "48m")
    log = DailyLog(cluster, "t")
    for day in range(20):
        log.ingest_days([day], RECORD_COUNT // 20)
    cluster.wait_until_healthy()
    return cluster


def build_jobs(kind, job_count):
    job = {"kind": kind, "dataset": "t", "key": ["flow"]}
    return [job | {"name": f"job{index}", "seed": index} for index in range(job_count)]


@pytest.mark.parametrize(
    ("kind", "job_count", "memory", "is_incremental"),
    [("f2", 12, "256MiB", False), ("distinct", 20, "64MiB", True), ("f2", 12, "64MiB", True)],
)
def test_jobs_that_do_not_fit_together_take_turns(start_cluster, kind, job_count, memory, is_incremental):
    cluster = start_with_records(start_cluster, memory)
    jobs = build_jobs(kind, job_count)
    reports = try_jobs(cluster, jobs, incremental=is_incremental, stall_timeout_seconds=20)
    assert {report["error"] for report in reports.values()} == {None}
    for job in (jobs[0], jobs[-1]):
        assert (
            try_jobs(cluster, [job], incremental=is_incremental)[job["name"]]["result"]
            == reports[job["name"]]["result"]
        )


def test_an_incremental_round_is_a_full_shuffle_only_if_it_sends_many_keys(start_cluster):
    cluster = start_cluster(3, memory="256MiB")
    log = DailyLog(cluster, "t")
    for day in range(20):
        log.ingest_days([day], RECORD_COUNT // 20)
    cluster.wait_until_healthy()
    for is_first_night in (True, False):
        details = try_jobs(cluster, build_jobs("distinct", 1), incremental=True)["job0"]["round_details"][1]
        assert details["is_full_shuffle"] == (details["bytes_sent"] > 8 * RECORD_COUNT) == is_first_night, details


def run_unselective_jobs(cluster, job):
    jobs = [job | {"name": f"job{index}", "dataset": "t", "where": f"bytes != {41 + index}"} for index in range(24)]
    return jobs, try_jobs(cluster, jobs, stall_timeout_seconds=20)


@pytest.mark.parametrize("job", FULL_SHUFFLE_JOBS, ids=lambda job: job["kind"])
def test_filtered_full_shuffles_take_turns(start_cluster, job):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs, reports = run_unselective_jobs(cluster, job)
    assert {report["error"] for report in reports.values()} == {None}
    for name, report in (try_jobs(cluster, jobs[:1]) | try_jobs(cluster, jobs[-1:])).items():
        assert report["result"] == reports[name]["result"]
        assert len(reports[name]["round_details"]) <= reports[name]["rounds"]["planned"]


@pytest.mark.parametrize("job", FULL_SHUFFLE_JOBS, ids=lambda job: job["kind"])
def test_a_new_leader_resumes_jobs_that_take_turns(start_cluster, job):
    cluster = start_with_records(start_cluster, "64MiB", coordinator_count=3)
    job = job | {"dataset": "t"}
    jobs = [job | {"name": f"job{index}", "where": f"bytes != {41 + index}"} for index in range(12)]
    leader_id = cluster.wait_for_leader()
    gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_batch(jobs)
    gate.wait_for_thread()  # The estimate of the selected rows.
    gate = hold_next_round(cluster, hold_next_round(cluster, gate))
    cluster.kill_process(leader_id)
    gate.release_thread()
    reports = cluster.finish_batch(process)["jobs"]
    for index in (0, -1):
        assert try_job(cluster, jobs[index])["result"] == reports[index]["result"]


def test_filtered_percentiles_take_turns(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs, reports = run_unselective_jobs(
        cluster, {"kind": "percentiles", "column": "flow", "percentiles": [50], "rounds": 2}
    )
    assert {report["error"] for report in reports.values()} == {None}
    for job in jobs:
        assert try_jobs(cluster, [job | {"rounds": 3}])[job["name"]]["result"] == reports[job["name"]]["result"]


@pytest.mark.parametrize(
    "job",
    [
        {"kind": "percentiles", "column": "flow", "percentiles": [50], "rounds": 2},
        {"kind": "percentiles", "column": "flow", "percentiles": [50], "rounds": 1},
        {"kind": "distinct", "key": ["flow"]},
        {"kind": "f2", "key": ["flow"]},
        {"kind": "heavy_hitters", "key": ["flow"], "phi": 0.01, "rounds": 1},
        {"kind": "components", "columns": ["flow", "bytes"]},
    ],
    ids=lambda job: job["kind"],
)
def test_selective_jobs_share_their_scans(start_cluster, job):
    cluster = start_with_records(start_cluster, "256MiB")
    jobs = [job | {"name": f"job{index}", "dataset": "t", "where": f"port = {1000 + index}"} for index in range(60)]
    reports = try_jobs(cluster, jobs)
    assert {report["error"] for report in reports.values()} == {None}
    rounds = set(re.findall(r"round_closed plan=(\S+) stage=(\d+)", read_log(cluster)))
    assert len({plan for plan, _ in rounds}) == (2 if job["kind"] == "components" else 1)  # As with large disks.
    assert len(rounds) <= 6, rounds


def run_beside_other_summaries(cluster, jobs):
    """Run `jobs` incrementally, and return whether the summaries of another dataset are still used."""
    DailyLog(cluster, "other").ingest_days([0, 1], 20_000)
    other_job = {"kind": "totals", "dataset": "other", "sum": ["bytes"], "incremental": True}
    try_job(cluster, other_job)
    reports = try_jobs(cluster, jobs, incremental=True, stall_timeout_seconds=20)
    assert {report["error"] for report in reports.values()} == {None}
    return try_job(cluster, other_job)["reuse"]["reused_record_count"] == 20_000


def test_a_large_batch_keeps_the_summaries_of_another_dataset(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    assert run_beside_other_summaries(cluster, build_jobs("distinct", 60))
    assert "No space left" not in read_log(cluster)


def test_the_summaries_of_several_plans_fit_the_disks(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs = [job | {"priority": index % 8} for index, job in enumerate(build_jobs("distinct", 60))]
    assert run_beside_other_summaries(cluster, jobs)
    assert "No space left" not in read_log(cluster)


@pytest.mark.parametrize("fields", [{"kind": "distinct", "rounds": 1, "where": "port = 1000"}, {"kind": "f2"}])
def test_a_lone_job_keeps_summaries_that_fit(start_cluster, fields):
    cluster = start_with_records(start_cluster, "64MiB")
    job = fields | {"dataset": "t", "key": ["flow"], "incremental": True}
    assert try_job(cluster, job)["error"] is None
    assert try_job(cluster, job)["reuse"]["reused_record_count"] == RECORD_COUNT


@pytest.mark.parametrize(
    "fields", [{"kind": "distinct", "epsilon": 0.005}, {"kind": "heavy_hitters", "phi": 0.01, "rounds": 1}]
)
def test_a_lone_job_keeps_no_summaries_that_its_shuffle_leaves_no_space_for(start_cluster, fields):
    cluster = start_cluster(3, memory="32MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "48m")
    DailyLog(cluster, "t").ingest_days(range(8), RECORD_COUNT)  # One ingest, so that no merge changes the free space.
    cluster.wait_until_healthy()
    limit_free_space(cluster, 20 << 20)
    job = fields | {"dataset": "t", "key": ["flow"], "incremental": True}
    assert try_job(cluster, job)["error"] is None
    # An earlier round may keep its small summaries.
    assert sum(entry["size_bytes"] for entry in cluster.run_json("summary", "list")["summaries"]) < 1 << 20


def test_repeated_incremental_batches_fill_no_disk(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    job = {"kind": "distinct", "dataset": "t", "key": ["flow"], "rounds": 1, "incremental": True}
    jobs = [job | {"name": f"job{index}", "where": f"bytes != {41 + index}"} for index in range(8)]
    for _ in range(3):
        assert {report["error"] for report in try_jobs(cluster, jobs, stall_timeout_seconds=10).values()} == {None}
        assert "No space left" not in read_log(cluster)


def test_the_summaries_of_concurrent_batches_fit_the_disks(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs = [job | {"incremental": True} for job in build_jobs("distinct", 60)]
    for process in [cluster.start_batch(jobs[index::6]) for index in range(6)]:
        cluster.finish_batch(process)
    assert "No space left" not in read_log(cluster)


@pytest.mark.parametrize("priority", [0, 10])
def test_an_incremental_job_does_not_wait_for_the_end_of_another_batch(start_cluster, priority):
    cluster = start_with_records(start_cluster, "64MiB")
    DailyLog(cluster, "other").ingest_days([0, 1], 40_000)
    job = {"kind": "distinct", "dataset": "t", "key": ["flow"], "rounds": 1, "incremental": True}
    jobs = [job | {"name": f"job{index}", "where": f"bytes != {41 + index}"} for index in range(300)]
    cluster.run_command("run", cluster.write_json({"jobs": jobs}), "--run-id", "long", "--no-wait")
    wait_until(lambda: read_log(cluster).count("round_closed") > 3, "the batch runs")
    assert try_job(cluster, job | {"dataset": "other", "priority": priority})["error"] is None
    assert not cluster.run_json("batch", "show", "long")["is_finished"]


def test_an_incremental_job_does_not_wait_for_a_stalled_batch(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    DailyLog(cluster, "other").ingest_days([0, 1], 40_000)
    cluster.wait_until_healthy()
    job = {"name": "job", "kind": "distinct", "key": ["flow"], "rounds": 1, "incremental": True}
    # The stalled job needs a stored table that has lost every copy.
    cluster.run_command("table", "put", "sites", write_text(cluster, "prefix,label\n0.0.0.0/1,low\n"))
    cluster.run_command("cluster", "wait")
    for worker_id in cluster.list_process_ids("worker"):
        paths = (get_mounted_directory(cluster, worker_id) / "segments").iterdir()
        min(paths, key=lambda path: path.stat().st_size).unlink()
    stalled_job = job | {"dataset": "t", "where": "sites(host) != 'none'"}
    manifest_path = cluster.write_json({"jobs": [stalled_job], "stall_timeout_seconds": 600})
    cluster.run_command("run", manifest_path, "--run-id", "stalled", "--no-wait")
    wait_until(lambda: cluster.run_json("batch", "show", "stalled")["jobs"][0]["stall_reason"], "the job stalls")
    assert try_job(cluster, job | {"dataset": "other", "deadline_seconds": 30})["error"] is None


def test_a_batch_gets_the_space_of_the_previous_batchs_shuffle(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    job = {"kind": "heavy_hitters", "dataset": "t", "key": ["flow", "time", "host"], "phi": 0.01, "rounds": 1}
    cluster.run_command("dataset", "compact", "t")
    manifest_path = cluster.write_json({"jobs": [job | {"name": "job"}]})
    wait_until(
        lambda: cluster.run_json("plan", manifest_path, expected_status=None)["jobs"][0]["error"] is None,
        "the job fits",
    )
    # The workers report their free space while the shuffle's files exist.
    cluster.set_failpoint("task.round.before_report", "sleep 1000")
    for _ in range(3):
        assert try_job(cluster, job)["error"] is None


def run_many_percentiles(cluster, round_budget):
    """Run 40 jobs whose shuffles together exceed the free space. Return them and their reports."""
    job = {"kind": "percentiles", "dataset": "t", "column": "flow", "percentiles": [50], "rounds": round_budget}
    jobs = [job | {"name": f"job{index}", "where": f"bytes != {41 + index}"} for index in range(40)]
    return jobs, try_jobs(cluster, jobs, stall_timeout_seconds=10)


@pytest.mark.parametrize("round_budget", [1, 2])
def test_percentiles_that_take_turns_are_not_refused_together(start_cluster, round_budget):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs, reports = run_many_percentiles(cluster, round_budget)
    assert {report["error"] for report in reports.values()} == {None}
    expected_reports = try_jobs(cluster, [job | {"rounds": 3} for job in jobs])
    for name, report in reports.items():
        assert report["result"] == expected_reports[name]["result"]
