"""Expected failures for the expiry check on secondary times."""

import pytest
import test_ingest_before_finalize
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import DAY_MS, expire_before
from test_expiry_secondary_times import FIRST_DAY, ingest_flows, run_job

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


def parametrize_trigger(name, reason):
    """Run the test with the trigger, as an expected failure, and without it."""
    return pytest.mark.parametrize(name, [pytest.param(True, marks=mark_open_bug(reason)), False])


def assert_record_count(report, expected_count):
    with raise_as_bug():
        assert report["state"] == "succeeded", report["error"]
        assert report["result"]["rows"] == [{"count": expected_count}]


@parametrize_trigger("has_long_flow", "before finalize, the durations of all retained records count as expired")
def test_a_retained_long_flow_does_not_refuse_a_job_before_finalize(unfinalized_cluster, has_long_flow):
    cluster = unfinalized_cluster
    last_day = FIRST_DAY + 32
    for day in [FIRST_DAY, FIRST_DAY + 2]:
        ingest_flows(cluster, "flows", [day * DAY_MS], 1000)
    expire_before(cluster, "flows", FIRST_DAY + 2)
    ingest_flows(cluster, "flows", [last_day * DAY_MS], 2**32 - 1 if has_long_flow else 1000)
    assert_record_count(run_job(cluster, "flows", where=f"end_time >= {last_day * DAY_MS}"), 1)
