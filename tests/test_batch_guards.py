"""Defaults and checks that keep a batch from succeeding with a misleading result."""

import numpy as np
import pytest
from support.data import build_table
from support.exports import read_files, read_manifest
from support.http_api import read_metrics

SCHEMA = {"time": "timestamp", "source": "u32", "target": "u32"}
DAY_MS = 86_400_000
FIRST_TIME_MS = 1_767_225_600_000  # 2026-01-01
DAY_COUNT, DAY_RECORD_COUNT = 10, 5000
KIND_FIELDS = {
    "sort": {"key": ["source"]},
    "percentiles": {"column": "source", "percentiles": [50]},
    "ranks": {"column": "source", "values": [1]},
    "f2": {"key": ["source"]},
    "distinct": {"key": ["source"]},
    "heavy_hitters": {"key": ["source"], "phi": 0.1},
    "components": {"columns": ["source", "target"]},
}
JOBS = {kind: {"name": kind, "kind": kind, "dataset": "events"} | fields for kind, fields in KIND_FIELDS.items()}
RANKS = JOBS["ranks"]


def build_day(day_index):
    indexes = np.arange(DAY_RECORD_COUNT)
    times = FIRST_TIME_MS + day_index * DAY_MS + 1000 * indexes
    return build_table(SCHEMA, {"time": times, "source": indexes * 7919 % 5003, "target": indexes % 10})


def ingest_days(cluster, dataset, day_count):
    for day_index in range(day_count):
        cluster.ingest_table(dataset, build_day(day_index), SCHEMA)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    ingest_days(cluster, "events", DAY_COUNT)
    return cluster


def run_jobs(cluster, jobs, *options, expected_status=0, **batch_fields):
    manifest_path = cluster.write_json({"jobs": jobs} | batch_fields)
    return cluster.run_json("run", manifest_path, *options, expected_status=expected_status)


def test_a_filter_cannot_escape_the_other_one(cluster):
    unbalanced = "target = 1) or (target = 2"
    for job_where, batch_where in [(unbalanced, "source < 10"), ("source < 10", unbalanced)]:
        (job,) = run_jobs(cluster, [RANKS | {"where": job_where}], where=batch_where, expected_status=2)["jobs"]
        assert '"where"' in job["error"]
    (job,) = run_jobs(cluster, [RANKS | {"where": "target = 1 or target = 2"}], where="target >= 2")["jobs"]
    assert job["result"]["count"] == DAY_COUNT * DAY_RECORD_COUNT // 10


def test_the_default_seed_belongs_to_the_cluster(cluster, start_cluster):
    default, explicit = run_jobs(cluster, [JOBS["distinct"], RANKS | {"seed": 0}])["jobs"]
    assert 0 < default["seed"] < 2**53 and explicit["seed"] == 0
    assert run_jobs(cluster, [RANKS], seed=7)["jobs"][0]["seed"] == 7
    other_cluster = start_cluster(worker_count=2)
    ingest_days(other_cluster, "events", 1)
    other_seed = run_jobs(other_cluster, [RANKS])["jobs"][0]["seed"]
    other_cluster.run_command("cluster", "down")
    other_cluster.run_command("cluster", "up")
    assert run_jobs(other_cluster, [RANKS])["jobs"][0]["seed"] == other_seed != default["seed"]


def test_a_window_that_starts_below_the_watermark_fails(cluster):
    ingest_days(cluster, "expired", 3)
    cluster.run_command("dataset", "expire", "expired", "--before", "2026-01-02")
    job, window = RANKS | {"dataset": "expired"}, "time >= '2026-01-01' and time < '2026-01-03'"
    for job_fields, batch_fields in [({"where": window}, {}), ({}, {"where": window})]:
        error = run_jobs(cluster, [job | job_fields, RANKS | {"name": "other"}], expected_status=1, **batch_fields)[
            "jobs"
        ][0]["error"]
        assert "watermark" in error and "2026-01-02" in error
    for job_fields, batch_fields in [
        ({"allow_expired": True}, {}),
        ({}, {"allow_expired": True}),
        ({"where": "time >= '2026-01-02'"}, {}),
    ]:
        (report,) = run_jobs(cluster, [job | job_fields], where=window, **batch_fields)["jobs"]
        assert report["result"]["count"] == DAY_RECORD_COUNT
    assert run_jobs(cluster, [job])["jobs"][0]["result"]["count"] == 2 * DAY_RECORD_COUNT


def test_min_record_count_fails_every_kind_and_keeps_the_export(cluster, tmp_path):
    jobs = [job | {"where": "target = 3"} for job in JOBS.values()]
    window, count = "time >= '2026-01-10'", DAY_RECORD_COUNT // 10
    run_jobs(cluster, jobs, "--output", tmp_path, where=window, min_record_count=count)
    expected_files = read_files(tmp_path / "sort")
    for fields in [
        {"where": window, "min_record_count": count + 1},
        {"where": "time >= '2026-02-01'", "min_record_count": 1},
    ]:
        report = run_jobs(cluster, jobs, "--output", tmp_path, expected_status=1, **fields)
        assert all("below min_record_count" in job["error"] for job in report["jobs"])
        assert read_files(tmp_path / "sort") == expected_files


def count_scanned_records(cluster):
    workers = cluster.list_process_ids("worker")
    return sum(read_metrics(cluster, worker)["tercet_scanned_records_total"] for worker in workers)


def test_time_filters_prune_the_scan_and_keep_the_results(cluster):
    windows = [
        "time between '2026-01-03' and '2026-01-03T01:00:00Z'",
        "time >= '2026-01-09'",
        "time > '2026-01-05' and time < '2026-01-02'",
        "not time >= '2026-01-02' or target = 1",
    ]
    for selected_windows in [windows[:1], windows[2:3], windows[:3], windows]:
        cluster.run_checked_batch(
            [
                job | {"name": f"{kind}-{index}", "where": where}
                for kind, job in JOBS.items()
                for index, where in enumerate(selected_windows)
            ]
        )
    initial_count = count_scanned_records(cluster)
    run_jobs(cluster, [RANKS | {"where": "time >= '2026-01-02'"}], where="time < '2026-01-03'")
    assert count_scanned_records(cluster) - initial_count == DAY_RECORD_COUNT


def test_the_manifest_counts_retractions_and_names_its_origin(cluster, tmp_path):
    ingest_days(cluster, "corrected", 1)
    cluster.ingest_table("corrected", build_day(0)[:7], SCHEMA, "--retract")
    jobs = [JOBS["sort"] | {"dataset": "corrected", "name": f"net-{is_net}", "net": is_net} for is_net in (False, True)]
    report = cluster.run_checked_batch(jobs, output_directory=tmp_path)
    manifests = [read_manifest(tmp_path / job["name"]) for job in jobs]
    assert [manifest["retraction_count"] for manifest in manifests] == [7, 0]
    assert [manifest["parameters"] for manifest in manifests] == jobs
    assert manifests[0]["sequence"] == report["jobs"][0]["snapshot"]["sequence"]
    assert report["io"]["export_bytes"] == sum(path.stat().st_size for path in tmp_path.rglob("*.parquet"))


def test_only_a_job_that_a_rerun_could_fix_holds_its_dataset(cluster):
    ingest_days(cluster, "held", 1)
    invalid, refused = RANKS | {"column": "typo"}, JOBS["sort"] | {"dataset": "held", "rounds": 1}
    for jobs, expected_datasets in [([invalid, JOBS["f2"]], []), ([invalid, refused], ["held"])]:
        run_jobs(cluster, jobs, expected_status=None)
        (batch,) = cluster.run_json("batch", "list", "--limit", 1)["batches"]
        assert batch["holds_snapshot"] == bool(expected_datasets) and batch["held_datasets"] == expected_datasets


def test_arguments_without_an_effect_are_reported(cluster, tmp_path):
    manifest_path = cluster.write_json({"jobs": [RANKS]})
    for command in ("run", "plan"):
        assert "--param day is unused" in cluster.run_command(command, manifest_path, "--param", "day=1").stderr
    assert "--output writes nothing" in cluster.run_command("run", manifest_path, "--output", tmp_path).stderr
    result = cluster.run_command("distinct", "events", "--key", "source", "--output", tmp_path, expected_status=2)
    assert "batch results" in result.stderr
