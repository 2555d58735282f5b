"""Open bugs of the status page, in Chromium."""

import json

import pytest
import test_status_page
from support.cluster import wait_until
from support.commands import ingest_values, try_command
from support.disks import hide_data_directory
from support.http_api import get_http_address, send_request
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.roles import create_role_client
from test_small_leader import submit_empty_batches

pytestmark = test_status_page.pytestmark
start_browser = test_status_page.start_browser
SUM_JOB = {"name": "sum", "kind": "totals", "dataset": "t", "sum": ["value"]}


def start_with_batch(start_cluster, job=SUM_JOB, **keywords):
    cluster = start_cluster(2, **keywords)
    ingest_values(cluster, "t", range(1000))
    cluster.run_command("run", cluster.write_json({"jobs": [job]}), "--run-id", "night")
    return cluster


def open_as_reader(cluster, start_browser, process_id):
    reader = create_role_client(cluster, "read")
    config = {"http_address": get_http_address(cluster, process_id)}
    (reader.cluster_directory / f"{process_id}.json").write_text(json.dumps(config))
    return start_browser(reader, process_id)


def check_text(browser, selector, is_expected):
    """Check that the text of the elements passes `is_expected` within a few refreshes."""

    def read_text():
        return " ".join(browser.list_texts(selector))

    poll_until(lambda: is_expected(read_text()), 8)
    text = read_text()
    with raise_as_bug():
        assert is_expected(text), text


@mark_open_bug("the page keeps the last answer to /control.json")
def test_a_reader_sees_that_no_coordinator_leads(start_cluster, start_browser):
    cluster = start_cluster(2, coordinator_count=3)
    leader_id = cluster.wait_for_leader()
    browser = open_as_reader(cluster, start_browser, leader_id)
    browser.wait_for_text("#summary", "2 of 2 workers up")
    for process_id in ("metadata-0", "metadata-1"):
        cluster.kill_process(process_id)
    wait_until(
        lambda: browser.list_texts("#summary.outdated") and "leads" in browser.list_texts("#error")[0],
        "the leader resigns",
    )
    check_text(browser, "#error", lambda text: "loading the catalog" not in text)


@mark_open_bug("only workers that are not up sort first")
def test_a_worker_with_a_failed_disk_is_listed_first(start_cluster, start_browser):
    cluster = start_cluster(options=["--disks", 2])
    browser = start_browser(cluster)
    with hide_data_directory(cluster, "worker-2", "disk-1"):
        browser.wait_for_text("#workers", "disk-1")
        check_text(browser, "#workers tr:nth-child(2)", lambda text: "disk-1" in text)


@mark_open_bug(
    "the page ignores `disk_error`, and a worker can be down before it reports its last disk", is_strict=False
)
def test_both_failed_disks_of_a_worker_are_named(start_cluster, start_browser):
    cluster = start_cluster(2, options=["--disks", 2])
    browser = start_browser(cluster)
    with hide_data_directory(cluster, "worker-0", "disk-1"):
        browser.wait_for_text("#workers", "disk-1")
        with hide_data_directory(cluster, "worker-0", "disk-0"):
            wait_until(lambda: "disk-0" in send_request(cluster, "get", "/v1/cluster")[1], "the leader knows of disk-0")
            check_text(browser, "#workers", lambda text: "disk-0" in text and "disk-1" in text)


@mark_open_bug("the page filters the 200 newest batches by the exact text")
@pytest.mark.parametrize(("newer_count", "search_text"), [(210, "night"), (0, "night ")], ids=["old", "trailing_space"])
def test_the_search_finds_a_batch(start_cluster, start_browser, newer_count, search_text):
    cluster = start_with_batch(start_cluster)
    assert all(
        status == 200 for status, _ in submit_empty_batches(cluster, [f"b{index}" for index in range(newer_count)])
    )
    browser = start_browser(cluster)
    browser.wait_for_text("#batches", "Submitted")
    browser.select_option("batch-filter", search_text)
    browser.evaluate_script("refreshPage()")
    check_text(browser, "#batches", lambda text: "night" in text)


@mark_open_bug("the share is rounded to the nearest percent")
def test_a_batch_that_scanned_records_has_not_reused_all(start_cluster, start_browser):
    cluster, job = start_cluster(2), SUM_JOB | {"incremental": True}
    for day, row_count in enumerate([400_000, 1000]):
        ingest_values(cluster, "t", range(row_count), day)
        (report,) = cluster.run_batch([job])["jobs"]
    assert 0 < report["reuse"]["scanned_record_count"] < report["reuse"]["reused_record_count"]
    browser = start_browser(cluster)
    browser.wait_for_text("#resources", "Reuse")
    text = " ".join(browser.list_texts("#resources"))
    with raise_as_bug():
        assert "100% of their records" not in text


@mark_open_bug("the batch's summary does not count a missing output")
def test_the_batch_list_marks_a_deleted_output(start_cluster, start_browser):
    cluster = start_with_batch(start_cluster, {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]})
    cluster.run_command("job", "delete-output", "night.0")
    browser = start_browser(cluster)
    browser.wait_for_text("#jobs", "incomplete")
    check_text(browser, "#batches .counts", lambda text: text != "1 succeeded")


@mark_open_bug("the title is not among the elements that are marked as outdated")
def test_the_title_of_a_batch_is_outdated_without_a_coordinator(start_cluster, start_browser):
    cluster = start_with_batch(start_cluster)
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", "night")
    cluster.kill_process("coordinator-0")
    browser.wait_for_text("#batch.outdated", "totals")
    with raise_as_bug():
        assert browser.evaluate_script("document.getElementById('batch-title').closest('.outdated') !== null")


@mark_open_bug("a browser removes such a segment from the request's path")
def test_a_batch_with_the_id_of_two_dots_is_refused_or_opens(start_cluster, start_browser):
    cluster = start_with_batch(start_cluster)
    batch_id = ".."
    if try_command(cluster, "run", cluster.write_json({"jobs": [SUM_JOB]}), "--run-id", batch_id).returncode == 0:
        browser = start_browser(cluster)
        browser.wait_for_text("#batches", batch_id)
        check_text(browser, "#batch-title", lambda text: f"Batch {batch_id}: 1 job" in text)
