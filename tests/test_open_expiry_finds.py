"""Expected failures for the expiry check on secondary times, and for repair after a long outage."""

import contextlib

import pytest
import test_open_registry_finds
from support.cluster import wait_until
from support.data import build_table
from support.disks import mount_small_disks
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import (
    DAY_MS,
    configure_storage,
    expire_before,
    generate_rows,
    ingest_rows,
    kill_workers,
    start_ingest,
)
from test_expiry_secondary_times import FIRST_DAY, HOUR_MS, SCHEMA, WATERMARK, ingest_flows, ingest_month, run_job
from test_space_priorities import measure_used_share

unfinalized_cluster = test_open_registry_finds.unfinalized_cluster
NTP_ROLLOVER_TIME = 2_085_978_496_000  # 2036-02-07, which an exporter with an unset clock reports.


def parametrize_trigger(name, reason):
    """Run the test with the trigger, as an expected failure, and without it."""
    return pytest.mark.parametrize(name, [pytest.param(True, marks=mark_open_bug(reason)), False])


def assert_record_count(report, expected_count):
    with raise_as_bug():
        assert report["state"] == "succeeded", report["error"]
        assert report["result"]["rows"] == [{"count": expected_count}]


@parametrize_trigger("is_ingested_before_finalize", "a summary without max_lags gives an estimate, not an upper bound")
def test_a_bound_that_a_record_expired_after_finalize_reaches_fails(unfinalized_cluster, is_ingested_before_finalize):
    cluster = unfinalized_cluster
    if not is_ingested_before_finalize:
        cluster.run_command("cluster", "finalize")
    export_times = ingest_month(cluster, "flows")
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "finalize")
    expire_before(cluster, "flows", FIRST_DAY + 2)
    first_time = WATERMARK + HOUR_MS
    report = run_job(cluster, "flows", where=f"export_time >= {first_time}")
    if report["state"] == "failed":
        assert 'expired records can have "export_time" up to' in report["error"]
    else:
        assert_record_count(report, sum(export_times >= first_time))


@parametrize_trigger("has_undone_ingest", "expired_times includes undone ingests, and never decreases")
def test_an_undone_ingest_does_not_refuse_later_jobs(cluster, has_undone_ingest):
    dataset = f"undone-{has_undone_ingest}"
    if has_undone_ingest:
        ingest_flows(cluster, dataset, [FIRST_DAY * DAY_MS], 1)
        columns = {"start_time": [FIRST_DAY * DAY_MS], "duration_ms": [1], "export_time": [NTP_ROLLOVER_TIME]}
        cluster.ingest_table(dataset, build_table(SCHEMA, columns | {"bytes": [1]}), SCHEMA, "--batch-id", "wrong")
        cluster.run_command("dataset", "undo", dataset, "wrong")
    ingest_flows(cluster, dataset, [FIRST_DAY * DAY_MS + 1], 1)
    for day in [FIRST_DAY + 100, FIRST_DAY + 200]:
        ingest_flows(cluster, dataset, [day * DAY_MS], 1)
        expire_before(cluster, dataset, day - 30)
    assert_record_count(run_job(cluster, dataset, where=f"export_time >= {day * DAY_MS}"), 1)


@parametrize_trigger("has_long_flow", "before finalize, the durations of all retained records count as expired")
def test_a_retained_long_flow_does_not_refuse_a_job_before_finalize(unfinalized_cluster, has_long_flow):
    cluster = unfinalized_cluster
    last_day = FIRST_DAY + 32
    for day in [FIRST_DAY, FIRST_DAY + 2]:
        ingest_flows(cluster, "flows", [day * DAY_MS], 1000)
    expire_before(cluster, "flows", FIRST_DAY + 2)
    ingest_flows(cluster, "flows", [last_day * DAY_MS], 2**32 - 1 if has_long_flow else 1000)
    assert_record_count(run_job(cluster, "flows", where=f"end_time >= {last_day * DAY_MS}"), 1)


@parametrize_trigger("is_long_outage", "substitutes that fit below 95% take the space of ingests")
def test_ingest_works_through_an_outage_of_one_of_five_racks(start_cluster, is_long_outage):
    cluster = start_cluster(5, "64MiB", options=["--racks", 5])
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "64m")
    while (used_share := measure_used_share(cluster, worker_ids)) < 0.74:
        row_count = 1_000_000 if used_share < 0.6 else 300_000 if used_share < 0.71 else 60_000
        ingest_rows(cluster, "t", generate_rows(row_count, seed=len(cluster.commands)))
        cluster.wait_until_healthy()
    configure_storage(cluster, repair_grace_seconds=1 if is_long_outage else 10)  # Long after 12 grace periods.
    kill_workers(cluster, worker_ids[4:])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure_used_share(cluster, worker_ids[:4]) > 0.95, "the disks fill", timeout_seconds=35)
    # Two copies take 6.6% of the remaining disks, which have 8% above the reserve before a long outage.
    ingest = start_ingest(cluster, "new", generate_rows(1_100_000, seed=0))
    result = cluster.finish_command(ingest, expected_status=None)
    assert result.returncode == 0 or "resource_exhausted" in result.stdout, result.stderr
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
