"""A bound on `end_time` or on a second timestamp column fails exactly if an expired record can pass it."""

import numpy as np
import pytest
import test_ingest_before_finalize
from independent import model
from support.data import build_table
from support.failpoint_gate import FailpointBarrier, FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import DAY_MS, expire_before

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster
HOUR_MS = 3_600_000
FIRST_DAY = 20_000
WATERMARK = (FIRST_DAY + 2) * DAY_MS
SCHEMA = {"start_time": "timestamp", "duration_ms": "u32", "export_time": "timestamp", "bytes": "u64"}
NTP_ROLLOVER_TIME = 2_085_978_496_000  # 2036-02-07, which an exporter with an unset clock reports.
COLUMNS = ["end_time", "export_time"]


def ingest_flows(cluster, dataset, start_times, durations, **device_values):
    """Return the flows' end times, which are also their export times."""
    end_times = np.add(start_times, durations)
    schema = SCHEMA | dict.fromkeys(device_values, "u64")
    values = {"duration_ms": durations, "bytes": 1} | device_values
    columns = {name: np.broadcast_to(value, len(end_times)).copy() for name, value in values.items()}
    table = build_table(schema, columns | {"start_time": start_times, "export_time": end_times})
    cluster.ingest_table(dataset, table, schema)
    return end_times


def ingest_month(cluster, dataset):
    """Ingest hourly flows of 32 days in one batch. One that starts just before the watermark lasts 5 hours."""
    start_times = FIRST_DAY * DAY_MS + HOUR_MS * np.arange(32 * 24)
    durations = np.where(start_times == WATERMARK - HOUR_MS, 5 * HOUR_MS, 1000)
    return ingest_flows(cluster, dataset, start_times, durations)


def ingest_wrong_export_time(cluster, dataset):
    """Ingest one flow with the batch ID "wrong" and `export_time` NTP_ROLLOVER_TIME."""
    columns = {"start_time": [FIRST_DAY * DAY_MS], "duration_ms": [1], "export_time": [NTP_ROLLOVER_TIME], "bytes": [1]}
    cluster.ingest_table(dataset, build_table(SCHEMA, columns), SCHEMA, "--batch-id", "wrong")


def run_job(cluster, dataset, **fields):
    job = {"name": "job", "kind": "totals", "dataset": dataset} | fields
    return cluster.run_batch([job], expected_status=None)["jobs"][0]


def count_records(cluster, dataset, where, **fields):
    report = run_job(cluster, dataset, where=where, **fields)
    assert report["state"] == "succeeded", report["error"]
    return report["result"]["rows"][0]["count"]


def assert_refused(cluster, dataset, column, where):
    report = run_job(cluster, dataset, where=where)
    assert report["state"] == "failed", (where, report["result"])
    assert f'expired records can have "{column}" up to' in report["error"]


@pytest.mark.parametrize("column", COLUMNS)
def test_a_bound_that_expired_records_reach_fails(cluster, column):
    dataset = f"month-{column}"
    end_times = ingest_month(cluster, dataset)
    expire_before(cluster, dataset, FIRST_DAY + 2)
    last_expired_time = WATERMARK + 4 * HOUR_MS
    for condition in [f">= {WATERMARK}", f">= {last_expired_time}", f"< {WATERMARK + HOUR_MS}"]:
        assert_refused(cluster, dataset, column, f"{column} {condition}")
    for first_time in [WATERMARK + 5 * HOUR_MS, WATERMARK + 29 * DAY_MS]:
        assert count_records(cluster, dataset, f"{column} >= {first_time}") == sum(end_times >= first_time)
    where = f"{column} >= {WATERMARK}"
    assert count_records(cluster, dataset, f"{where} and start_time >= {WATERMARK}") == 30 * 24
    assert count_records(cluster, dataset, where, allow_expired=True) == 30 * 24


@pytest.mark.parametrize("column", COLUMNS)
def test_a_bound_that_skipped_records_reach_fails(cluster, column):
    dataset = f"skipped-{column}"
    ingest_flows(cluster, dataset, [WATERMARK - DAY_MS, WATERMARK + 3 * DAY_MS], 1000)
    expire_before(cluster, dataset, FIRST_DAY + 2)
    assert count_records(cluster, dataset, f"{column} >= {WATERMARK + DAY_MS}") == 1
    end_times = ingest_flows(cluster, dataset, [WATERMARK - 1, WATERMARK + DAY_MS], 2 * DAY_MS)
    assert_refused(cluster, dataset, column, f"{column} >= {end_times[0]}")
    assert count_records(cluster, dataset, f"{column} > {end_times[0]}") == 2


def test_bins_that_expired_records_reach_fail(cluster):
    dataset = "bins"
    ingest_month(cluster, dataset)

    def run_bins(first_time):
        times = {"from": first_time, "to": WATERMARK + DAY_MS}
        bins = {"bin": "export_time/1h"} | {name: model.format_value("timestamp", time) for name, time in times.items()}
        fields = {"column": "bytes", "percentiles": [50, 100], "group_by": ["bytes"], "sum_per": bins}
        return run_job(cluster, dataset, kind="percentiles", **fields)

    first_time = WATERMARK + 5 * HOUR_MS
    expected = run_bins(first_time)["result"]
    expire_before(cluster, dataset, FIRST_DAY + 2)
    assert f'set "from" to {model.format_value("timestamp", first_time)}' in str(run_bins(WATERMARK)["error"])
    assert expected and run_bins(first_time)["result"] == expected


def test_a_folding_affects_end_time_but_no_other_column(cluster):
    ingest_flows(cluster, "folded", [WATERMARK - DAY_MS, WATERMARK], HOUR_MS, src_device=1, dst_device=2)
    expire_before(cluster, "folded", FIRST_DAY + 2)
    assert_refused(cluster, "folded", "end_time", f"end_time >= {WATERMARK}")
    assert count_records(cluster, "folded", f"export_time < {WATERMARK}") == 1


@pytest.mark.parametrize("cluster_fixture", ["cluster", "unfinalized_cluster"])
def test_an_undone_ingest_does_not_refuse_later_jobs(request, cluster_fixture):
    cluster = request.getfixturevalue(cluster_fixture)
    ingest_flows(cluster, "undone", [FIRST_DAY * DAY_MS], HOUR_MS)
    ingest_wrong_export_time(cluster, "undone")
    cluster.run_command("dataset", "undo", "undone", "wrong")
    if cluster_fixture == "unfinalized_cluster":
        cluster.wait_until_healthy()
        cluster.run_command("cluster", "finalize")
    ingest_flows(cluster, "undone", [FIRST_DAY * DAY_MS + 1], 1)
    for day in [FIRST_DAY + 100, FIRST_DAY + 200]:
        ingest_flows(cluster, "undone", [day * DAY_MS], 1)
        expire_before(cluster, "undone", day - 30)
        assert count_records(cluster, "undone", f"export_time >= {day * DAY_MS}") == 1
    assert_refused(cluster, "undone", "export_time", f"export_time >= {FIRST_DAY * DAY_MS + HOUR_MS}")


def test_an_undo_keeps_the_times_of_other_ingests_in_its_partition(cluster):
    ingest_flows(cluster, "shared", [FIRST_DAY * DAY_MS] * 100, 1)
    ingest_wrong_export_time(cluster, "shared")
    ingest_flows(cluster, "shared", [WATERMARK - 1], 5 * HOUR_MS)
    cluster.run_command("dataset", "undo", "shared", "wrong")
    ingest_flows(cluster, "shared", [WATERMARK + DAY_MS], 1)
    expire_before(cluster, "shared", FIRST_DAY + 2)
    assert_refused(cluster, "shared", "export_time", f"export_time >= {WATERMARK + HOUR_MS}")


def test_a_cluster_that_is_not_finalized_expires_and_checks_bounds(unfinalized_cluster):
    cluster = unfinalized_cluster
    end_times = ingest_flows(cluster, "flows", FIRST_DAY * DAY_MS + HOUR_MS * np.arange(32 * 24), 2 * HOUR_MS)

    def check_bounds(watermark):
        cluster.stop_cluster()
        cluster.run_command("cluster", "up")
        first_time = WATERMARK + 29 * DAY_MS
        for column in COLUMNS:
            assert_refused(cluster, "flows", column, f"{column} >= {watermark}")
            assert count_records(cluster, "flows", f"{column} >= {first_time}") == sum(end_times >= first_time)

    expire_before(cluster, "flows", FIRST_DAY + 2)
    end_times = np.append(end_times, ingest_flows(cluster, "flows", [WATERMARK - 1, WATERMARK], HOUR_MS))
    check_bounds(WATERMARK)
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "finalize")
    expire_before(cluster, "flows", FIRST_DAY + 3)
    check_bounds(WATERMARK + DAY_MS)


@pytest.mark.parametrize("is_ingested_before_finalize", [True, False])
def test_an_expiry_records_the_exact_times_of_its_records(unfinalized_cluster, is_ingested_before_finalize):
    cluster = unfinalized_cluster
    if not is_ingested_before_finalize:
        cluster.run_command("cluster", "finalize")
    end_times = ingest_month(cluster, "flows")
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "finalize")
    end_times = np.append(end_times, ingest_flows(cluster, "flows", [WATERMARK + 23 * HOUR_MS], 2 * HOUR_MS))
    for day, last_time in [(2, WATERMARK + 4 * HOUR_MS), (3, WATERMARK + 25 * HOUR_MS)]:
        expire_before(cluster, "flows", FIRST_DAY + day)
        cluster.stop_cluster()
        cluster.run_command("cluster", "up")
        for column in COLUMNS:
            assert_refused(cluster, "flows", column, f"{column} >= {last_time}")
            assert count_records(cluster, "flows", f"{column} > {last_time}") == sum(end_times > last_time)


@pytest.mark.parametrize("removal", ["undo", "delete"])
def test_a_removed_record_in_a_shared_partition_does_not_refuse_later_jobs(cluster, removal):
    dataset = f"removed-{removal}"
    ingest_flows(cluster, dataset, [FIRST_DAY * DAY_MS] * 100, 1)
    ingest_flows(cluster, dataset, [FIRST_DAY * DAY_MS], 1)  # Its partition has under 1/16 of the records.
    ingest_wrong_export_time(cluster, dataset)
    arguments = ["wrong"] if removal == "undo" else ["--where", f"export_time = {NTP_ROLLOVER_TIME}"]
    cluster.run_command("dataset", removal, dataset, *arguments)
    last_time = (FIRST_DAY + 100) * DAY_MS
    ingest_flows(cluster, dataset, [last_time], 1)
    for day in (70, 71):
        expire_before(cluster, dataset, FIRST_DAY + day)
        assert count_records(cluster, dataset, f"export_time >= {last_time}") == 1


def test_an_expiry_measures_an_added_column_and_a_concurrent_ingest(start_cluster):
    cluster, schema = start_cluster(), {"start_time": "timestamp"}
    cluster.ingest_table("t", build_table(schema, {"start_time": [WATERMARK - DAY_MS, WATERMARK + DAY_MS]}), schema)
    default = model.format_value("timestamp", WATERMARK + HOUR_MS)
    cluster.run_command("dataset", "add-column", "t", "export_time", "--type", "timestamp", "--default", default)
    expire_before(cluster, "t", FIRST_DAY + 2)
    assert_refused(cluster, "t", "export_time", f"export_time >= {WATERMARK + HOUR_MS}")
    assert count_records(cluster, "t", f"export_time > {WATERMARK + HOUR_MS}") == 0

    ingest_flows(cluster, "flows", [WATERMARK - DAY_MS, WATERMARK + DAY_MS], 1)
    gate = FailpointBarrier(cluster, "expiry.before_measurement")
    process = cluster.start_command("dataset", "expire", "flows", "--before", WATERMARK)
    gate.wait_for_thread()
    (last_time,) = ingest_flows(cluster, "flows", [WATERMARK - 1], 5 * HOUR_MS)
    gate.release_thread()
    cluster.finish_command(process)
    assert_refused(cluster, "flows", "export_time", f"export_time >= {last_time}")
    assert count_records(cluster, "flows", f"export_time > {last_time}") == 1


def test_an_expiry_of_unreadable_records_takes_an_upper_bound(unfinalized_cluster):
    cluster = unfinalized_cluster
    ingest_month(cluster, "flows")
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "finalize")
    last_time = (FIRST_DAY + 40) * DAY_MS
    ingest_flows(cluster, "flows", [last_time], 1)
    cluster.set_failpoint("expiry.before_measurement", "error")
    expire_before(cluster, "flows", FIRST_DAY + 2)
    assert_refused(cluster, "flows", "export_time", f"export_time >= {WATERMARK + 4 * HOUR_MS}")
    assert count_records(cluster, "flows", f"export_time >= {last_time}") == 1


def test_a_retained_long_flow_does_not_refuse_a_job_before_finalize(unfinalized_cluster):
    cluster, last_time = unfinalized_cluster, (FIRST_DAY + 32) * DAY_MS
    for day in [FIRST_DAY, FIRST_DAY + 2]:
        ingest_flows(cluster, "flows", [day * DAY_MS], 1000)
    expire_before(cluster, "flows", FIRST_DAY + 2)
    ingest_flows(cluster, "flows", [last_time], 2**32 - 1)
    assert count_records(cluster, "flows", f"end_time >= {last_time}") == 1
    assert_refused(cluster, "flows", "end_time", f"end_time >= {WATERMARK}")

    # A new leader plans the batch again from its stored inputs.
    job = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"], "where": f"end_time >= {last_time}"}
    gate = FailpointGate(cluster, "export.before_lease")
    process = cluster.start_batch([job], cluster.create_path())
    gate.wait_for_thread()
    leader_id = cluster.wait_for_leader()
    cluster.kill_process(leader_id)
    cluster.start_process(leader_id)
    gate.release_thread()
    assert cluster.finish_batch(process)["jobs"][0]["result"]["record_count"] == 1


@mark_open_bug("before feature version 7, the times of skipped records are not stored")
def test_a_bound_that_a_record_skipped_before_finalize_reaches_fails(unfinalized_cluster):
    cluster = unfinalized_cluster
    ingest_flows(cluster, "flows", [WATERMARK - DAY_MS, WATERMARK + 3 * DAY_MS], 1000)
    expire_before(cluster, "flows", FIRST_DAY + 2)
    ingest_flows(cluster, "flows", [WATERMARK - 1, WATERMARK], [2 * DAY_MS, 1000])
    report = run_job(cluster, "flows", where=f"end_time >= {WATERMARK + DAY_MS}")
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["rows"] == [{"count": 2}]
