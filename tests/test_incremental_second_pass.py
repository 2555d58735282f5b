"""Incremental percentiles whose first pass does not decide them."""

import numpy as np
import pytest
from support.daily_log import list_summary_files
from support.data import build_table
from support.storage import DAY_MS

SCHEMA = {"time": "timestamp", "bytes": "u64"}


def ingest_day(cluster, dataset, day, sizes, sign=1):
    times = (20_000 + day) * DAY_MS + np.arange(len(sizes)) * DAY_MS // len(sizes)
    cluster.ingest_table(dataset, build_table(SCHEMA, {"time": times, "bytes": sizes}, sign), SCHEMA)


def make_job(dataset, **fields):
    job = {"name": "sizes", "kind": "percentiles", "dataset": dataset, "incremental": True}
    return job | {"column": "bytes", "percentiles": [1, 50, 99]} | fields


@pytest.mark.parametrize("percentiles", [[50], [1, 50, 99]], ids=str)
@pytest.mark.parametrize("has_retractions", [False, True])
def test_a_percentile_moves_onto_a_frequent_value(cluster, has_retractions, percentiles):
    for seed in range(3):
        dataset = f"frequent-{has_retractions}-{len(percentiles)}-{seed}"
        jobs = [make_job(dataset, percentiles=percentiles)]
        ingest_day(cluster, dataset, 0, np.random.default_rng(seed).integers(2_000_000, size=200_000))
        cluster.run_checked_batch(jobs)
        ingest_day(cluster, dataset, 1, np.full(120_000 if has_retractions else 300_000, 100_000))
        if has_retractions:
            ingest_day(cluster, dataset, 1, np.full(120_000, 200_000), sign=-1)
        for _ in range(2):
            cluster.run_checked_batch(jobs)


@pytest.mark.parametrize("extreme_times", [[-(2**63), 2**63 - 1], [1 - 2**63], [2**63 - 1]], ids=str)
@pytest.mark.parametrize("is_near", [False, True])
def test_time_percentiles_are_right_with_the_least_and_greatest_times(cluster, extreme_times, is_near):
    dataset = f"extreme-{len(extreme_times)}-{extreme_times[0] > 0}-{is_near}"
    first_time = min(extreme_times[0], 2**63 - DAY_MS) if is_near else 20_000 * DAY_MS
    times = np.concatenate([first_time + 400 * np.arange(200_000), extreme_times])
    cluster.ingest_table(dataset, build_table(SCHEMA, {"time": times, "bytes": np.arange(len(times))}), SCHEMA)
    jobs = [make_job(dataset, column="time"), make_job(dataset, column="time", name="some", where="bytes < 150000")]
    expected = cluster.run_batch([job | {"incremental": False} for job in jobs])["jobs"]
    for _ in range(2):
        assert [job["result"] for job in cluster.run_batch(jobs)["jobs"]] == [job["result"] for job in expected]


def test_a_moved_median_needs_no_full_shuffle_and_is_kept_for_the_next_night(cluster):
    generator, jobs = np.random.default_rng(1), [make_job("moved", percentiles=[50])]
    ingest_day(cluster, "moved", 0, generator.integers(2**40, size=400_000))
    cluster.run_checked_batch(jobs)
    ingest_day(cluster, "moved", 1, generator.integers(2**39, 2**40, size=400_000))
    (report,) = cluster.run_checked_batch(jobs)["jobs"]
    assert [entry["is_full_shuffle"] for entry in report["round_details"]] == [False] * 3
    ingest_day(cluster, "moved", 2, generator.integers(2**40, size=4000))
    assert cluster.run_checked_batch(jobs)["jobs"][0]["reuse"]["scanned_record_count"] == 4000


@pytest.mark.parametrize("hour_step", [1, 2])
def test_any_number_of_hours_can_hold_a_percentile_of_the_time(cluster, hour_step):
    dataset = f"hours-{hour_step}"
    times = 20_000 * DAY_MS + np.repeat(np.arange(0, 60 * 24, hour_step), 300) * 3_600_000
    for count, sign in [(len(times), 1), (len(times) - 5000, -1)]:
        cluster.ingest_table(dataset, build_table(SCHEMA, {"time": times[:count], "bytes": [1] * count}, sign), SCHEMA)
    for _ in range(2):
        cluster.run_checked_batch([make_job(dataset, column="time", percentiles=[0, 50])])


def test_an_ended_job_without_its_summaries_fails_no_other_job(start_cluster):
    cluster = start_cluster()
    ingest_day(cluster, "flows", 0, np.random.default_rng(1).integers(2**40, size=300_000))
    ended_job = make_job("flows", name="ended", kind="ranks", values=[7])
    del ended_job["percentiles"]
    cluster.run_checked_batch([ended_job])
    for path in list_summary_files(cluster):
        path.unlink()
    jobs = [ended_job | {"deadline_seconds": 0.001}, ended_job | {"name": "other", "values": [2**39]}]
    report = cluster.run_batch(jobs, expected_status=4)
    assert [job["state"] for job in report["jobs"]] == ["aborted", "succeeded"]
    cluster.oracle.check_batch(jobs[1:], report | {"jobs": report["jobs"][1:]}, None)
