"""Expected failures for the expiry check on secondary times."""

import pytest
import test_ingest_before_finalize
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import DAY_MS, expire_before
from test_expiry_secondary_times import (
    FIRST_DAY,
    HOUR_MS,
    WATERMARK,
    ingest_flows,
    ingest_month,
    ingest_wrong_export_time,
    run_job,
)

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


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


@parametrize_trigger("has_undone_ingest", "an undone ingest stays in a summary partition that has other ingests")
def test_an_undone_ingest_in_a_shared_partition_does_not_refuse_later_jobs(cluster, has_undone_ingest):
    dataset = f"undone-{has_undone_ingest}"
    ingest_flows(cluster, dataset, [FIRST_DAY * DAY_MS] * 100, 1)
    ingest_flows(cluster, dataset, [FIRST_DAY * DAY_MS], 1)  # Its partition has under 1/16 of the records.
    if has_undone_ingest:
        ingest_wrong_export_time(cluster, dataset)
        cluster.run_command("dataset", "undo", dataset, "wrong")
    last_time = (FIRST_DAY + 100) * DAY_MS
    ingest_flows(cluster, dataset, [last_time], 1)
    expire_before(cluster, dataset, FIRST_DAY + 70)
    assert_record_count(run_job(cluster, dataset, where=f"export_time >= {last_time}"), 1)


@parametrize_trigger("has_long_flow", "before finalize, the durations of all retained records count as expired")
def test_a_retained_long_flow_does_not_refuse_a_job_before_finalize(unfinalized_cluster, has_long_flow):
    cluster = unfinalized_cluster
    last_day = FIRST_DAY + 32
    for day in [FIRST_DAY, FIRST_DAY + 2]:
        ingest_flows(cluster, "flows", [day * DAY_MS], 1000)
    expire_before(cluster, "flows", FIRST_DAY + 2)
    ingest_flows(cluster, "flows", [last_day * DAY_MS], 2**32 - 1 if has_long_flow else 1000)
    assert_record_count(run_job(cluster, "flows", where=f"end_time >= {last_day * DAY_MS}"), 1)
