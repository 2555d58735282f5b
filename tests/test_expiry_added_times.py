"""A time that `add-column` introduces after an expiry also bounds the expired records, which read as the default."""

import pytest
from support.data import build_table
from support.storage import DAY_MS, expire_before

FIRST_DAY = 20_000
SCHEMA = {"start_time": "timestamp", "export_time": "timestamp"}
# By the time that a job bounds, the arguments of the `add-column` that introduces it.
ADDITIONS = {
    "end_time": ["duration_ms", "--type", "u32", "--default", DAY_MS],
    "import_time": ["import_time", "--type", "timestamp", "--default", (FIRST_DAY + 6) * DAY_MS],
}


@pytest.mark.parametrize("time_name", ADDITIONS)
@pytest.mark.parametrize("is_added_first", [True, False])
def test_a_bound_on_an_added_time_that_expired_records_reach_fails(cluster, is_added_first, time_name):
    dataset = f"{time_name}-{is_added_first}"
    times = [(FIRST_DAY + day) * DAY_MS for day in range(6)]
    cluster.ingest_table(dataset, build_table(SCHEMA, dict.fromkeys(SCHEMA, times)), SCHEMA)
    if not is_added_first:
        expire_before(cluster, dataset, FIRST_DAY + 4)
    cluster.run_command("dataset", "add-column", dataset, *ADDITIONS[time_name])
    if is_added_first:
        expire_before(cluster, dataset, FIRST_DAY + 4)
    job = {"name": "count", "kind": "totals", "dataset": dataset, "where": f"{time_name} >= {times[4]}"}
    report = cluster.run_batch([job], expected_status=None)["jobs"][0]
    assert report["state"] == "failed", report["result"]
    assert f'expired records can have "{time_name}" up to' in report["error"]


def test_a_bound_on_an_added_time_succeeds_if_no_record_has_expired(cluster):
    schema, day = {"time": "timestamp"}, 20_000
    cluster.ingest_table("unexpired", build_table(schema, {"time": [day * DAY_MS]}), schema)
    expire_before(cluster, "unexpired", day - 30)
    cluster.run_command(
        "dataset", "add-column", "unexpired", "import_time", "--type", "timestamp", "--default", day * DAY_MS
    )
    job = {"name": "count", "kind": "totals", "dataset": "unexpired", "where": f"import_time >= {day * DAY_MS}"}
    (report,) = cluster.run_batch([job], expected_status=None)["jobs"]
    assert report["state"] == "succeeded", report["error"]
