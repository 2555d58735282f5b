"""Expiry, undo and repeated files change no answer silently."""

import json

import pytest
from support.http_api import send_request
from support.links import ingest_links, run_components
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    expire_before,
    generate_rows,
    ingest_rows,
    list_groups,
)

OTHER_COLUMNS = ["local_device", "remote_device"]


@pytest.mark.parametrize("is_old_event_late", [False, True])
def test_components_fails_after_events_expired_without_folding(cluster, is_old_event_late):
    dataset = f"unfolded-{is_old_event_late}"
    events = [(40, 1, 2, 1), (40, 3, 4, 1), (41, 2, 3, -1)]
    ingest_links(cluster, dataset, events, columns=OTHER_COLUMNS)
    expire_before(cluster, dataset, 31 if is_old_event_late else 1)
    assert run_components(cluster, dataset, columns=OTHER_COLUMNS) == 2
    ingest_links(cluster, dataset, [(2, 2, 3, 1), (42, 2, 3, 1)], columns=OTHER_COLUMNS)
    if not is_old_event_late:
        assert run_components(cluster, dataset, columns=OTHER_COLUMNS) == 1
        expire_before(cluster, dataset, 31)
    assert "without being folded" in str(run_components(cluster, dataset, columns=OTHER_COLUMNS))
    assert run_components(cluster, dataset, columns=OTHER_COLUMNS, allow_expired=True) == 2
    assert run_components(cluster, dataset, columns=OTHER_COLUMNS, where="time >= '1970-02-01'") == 2


def test_a_filter_that_ends_among_folded_events_fails(cluster):
    ingest_links(cluster, "past", [(0, 1, 2, 1), (1, 3, 4, 1), (20, 2, 3, 1)])
    assert run_components(cluster, "past", where="time < '1970-01-05'") == 2
    expire_before(cluster, "past", 10)
    for where in (
        "time < '1970-01-05'",
        "time < '1970-01-05' or src_device = 9",
        "not time between '1970-01-05' and '1970-03-01'",
    ):
        assert "have been folded" in str(run_components(cluster, "past", where=where))
    assert run_components(cluster, "past") == 1
    assert run_components(cluster, "past", where="time < '1970-01-05'", allow_expired=True) == 0
    assert run_components(cluster, "past", where="time < '1970-01-11'") == 2


def test_a_link_log_stores_an_ingest_of_only_late_events(cluster):
    ingest_links(cluster, "late", [(0, 1, 2, 1), (0, 2, 3, 1), (20, 3, 4, 1)])
    expire_before(cluster, "late", 10)
    assert run_components(cluster, "late") == 1
    assert ingest_links(cluster, "late", [(5, 2, 3, -1)])["record_count"] == 1
    assert run_components(cluster, "late") == 2
    expire_before(cluster, "late", 11)
    assert run_components(cluster, "late") == 2


def test_folding_a_merged_segment_keeps_the_undo_of_later_ingests(cluster):
    for index in range(6):
        events = [(0 if index < 2 else 20, 2 * index, 2 * index + 1, 1)]
        ingest_links(cluster, "merged", [*events, (20, 100, 101, 1)], "--batch-id", index)
    cluster.wait_until_healthy()
    cluster.run_command("dataset", "compact", "merged")
    assert len(list_groups(cluster, "merged")) == 1
    expire_before(cluster, "merged", 10)
    batches = cluster.run_json("dataset", "describe", "merged")["batches"]
    assert {batch["batch_id"] for batch in batches if not batch["can_be_undone"]} == {"0", "1"}
    assert run_components(cluster, "merged") == 7
    assert cluster.run_json("dataset", "undo", "merged", "2")["removed_record_count"] == 2
    assert run_components(cluster, "merged") == 6


def flush_index(cluster):
    """Ingest other files until the index has been flushed several times."""
    for seed in range(100, 104):
        failpoint = cluster.set_failpoint("index.before_commit", "once enable")
        paths = [cluster.write_table(generate_rows(1, seed=100 * seed + index)) for index in range(20)]
        cluster.ingest_files("t", paths, "--batch-id", paths[0].name)
        cluster.wait_for_failpoint(failpoint)
        cluster.run_command("dataset", "undo", "t", paths[0].name)


@pytest.mark.parametrize("flush_step", [None, "before_undo", "after_undo"])
def test_a_live_file_is_recognized_after_many_undone_copies(start_cluster, flush_step):
    cluster = start_cluster(2)
    rows = generate_rows(10, seed=1)
    for index in range(10):
        ingest_rows(cluster, "t", rows, "--batch-id", index)
    if flush_step == "before_undo":
        configure_storage(cluster, index_buffer_entry_count=16)
        flush_index(cluster)
    for index in range(1, 10):
        cluster.run_command("dataset", "undo", "t", index)
    if flush_step:
        configure_storage(cluster, index_buffer_entry_count=16)
        flush_index(cluster)
    ingest_rows(cluster, "t", rows, expected_status=2)
    if flush_step != "before_undo":
        cluster.run_command("dataset", "undo", "t", "0")
        ingest_rows(cluster, "t", rows)
    assert_dataset_equals(cluster, "t", [rows])


def test_undo_restores_the_time_zone(cluster):
    def ingest_noon(day, *options):
        path = cluster.create_path(".csv")
        path.write_text(f"time,value\n2026-01-0{day} 12:00,{day}\n")
        cluster.ingest_files("zones", [path], "--batch-id", day, *options)
        return cluster.run_json("dataset", "describe", "zones")["last_time"]

    for day, zone in enumerate(["+01:00", "+09:00", "+05:00"], start=1):
        ingest_noon(day, "--timezone", zone)
    cluster.run_command("dataset", "undo", "zones", "2")
    assert ingest_noon(4) == "2026-01-04T11:00:00.000Z"
    for batch_id, zone in {"1": "+01:00", "4": None, "3": None}.items():  # Only 1 and 4 were read in that zone.
        cluster.run_command("dataset", "undo", "zones", batch_id)
        assert cluster.run_json("dataset", "describe", "zones")["timezone"] == zone
    ingest_noon(5, "--timezone", "+05:00")
    assert ingest_noon(6) == "2026-01-06T07:00:00.000Z"
    # An expiry of all records keeps the zone, and lets the next ingest replace it.
    cluster.run_command("dataset", "expire", "zones", "--before", "2026-01-07", "--allow-empty")
    ingest_noon(7, "--timezone", "+09:00")
    assert cluster.run_json("dataset", "describe", "zones")["timezone"] == "+09:00"
    cluster.run_command("dataset", "undo", "zones", "7")
    assert cluster.run_json("dataset", "describe", "zones")["timezone"] == "+05:00"
    assert ingest_noon(8) == "2026-01-08T07:00:00.000Z"


@pytest.mark.parametrize("time", ["20260106", "1767657600"])
def test_expire_refuses_a_number_in_another_notation(cluster, time):
    ingest_rows(cluster, time, generate_rows(10, seed=1, first_day=20_000))
    assert "looks like" in cluster.run_command("dataset", "expire", time, "--before", time, expected_status=2).stderr
    assert cluster.run_json("dataset", "describe", time)["watermark"] is None


@pytest.mark.parametrize("verb", ["expire", "undo", "drop", "compact"])
def test_a_dataset_request_with_an_unknown_field_changes_nothing(cluster, verb):
    rows = generate_rows(10, seed=1, day_count=4)
    sequence = ingest_rows(cluster, verb, rows, "--batch-id", "first")["sequence"]
    fields = {"expire": {"before": "1970-01-03"}, "undo": {"batch_id": "first"}}.get(verb, {})
    body = fields | {"created_sequence": sequence, "dry_run": True}
    status, text = send_request(cluster, "post", f"/v1/datasets/{verb}/{verb}", body)
    assert status == 400 and "dry_run" in text
    assert_dataset_equals(cluster, verb, [rows])


def test_a_hexadecimal_run_id_names_its_batch(cluster):
    ingest_rows(cluster, "named", generate_rows(10, seed=1))
    cluster.run_command("totals", "named", "--run-id", "0123456789abcdef")
    generated_id = cluster.run_json("totals", "named")["batch_id"]
    batches = json.loads(send_request(cluster, "get", "/v1/batches")[1])["batches"]
    flags = {batch["batch_id"]: batch.get("has_generated_id") for batch in batches}
    assert (flags["0123456789abcdef"], flags[generated_id]) == (False, True)
