"""The status page shows outages, failed disks and old batches, in Chromium."""

import json

import pytest
import test_status_page
from support.cluster import wait_until
from support.commands import ingest_values, try_command
from support.disks import hide_data_directory
from support.http_api import get_http_address, send_request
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


def wait_for_text(browser, selector, is_expected):
    wait_until(lambda: is_expected(" ".join(browser.list_texts(selector))), f"{selector} has the expected text")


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
    wait_for_text(browser, "#error", lambda text: "loading the catalog" not in text)


def test_a_worker_with_a_failed_disk_is_listed_first(start_cluster, start_browser):
    cluster = start_cluster(options=["--disks", 2])
    browser = start_browser(cluster)
    with hide_data_directory(cluster, "worker-2", "disk-1"):
        browser.wait_for_text("#workers", "disk-1")
        wait_for_text(browser, "#workers tr:nth-child(2)", lambda text: "disk-1" in text)


def test_both_failed_disks_of_a_worker_are_named(start_cluster, start_browser):
    cluster = start_cluster(2, options=["--disks", 2])
    browser = start_browser(cluster)
    with hide_data_directory(cluster, "worker-0", "disk-1"):
        browser.wait_for_text("#workers", "disk-1")
        with hide_data_directory(cluster, "worker-0", "disk-0"):
            wait_until(lambda: "disk-0" in send_request(cluster, "get", "/v1/cluster")[1], "the leader knows of disk-0")
            wait_for_text(browser, "#workers", lambda text: "disk-0" in text and "disk-1" in text)


@pytest.mark.parametrize(("newer_count", "search_text"), [(210, "night"), (1, "IGHT ")], ids=["old", "trailing_space"])
def test_the_search_finds_a_batch(start_cluster, start_browser, newer_count, search_text):
    cluster = start_with_batch(start_cluster)
    assert all(
        status == 200 for status, _ in submit_empty_batches(cluster, [f"b{index}" for index in range(newer_count)])
    )
    browser = start_browser(cluster)
    browser.wait_for_text("#batches", "Submitted")
    browser.select_option("batch-filter", search_text)
    browser.evaluate_script("refreshPage()")
    wait_for_text(browser, "#batches a", lambda text: text == "night")


def test_a_batch_that_scanned_records_has_not_reused_all(start_cluster, start_browser):
    cluster, job = start_cluster(2), SUM_JOB | {"incremental": True}
    for day, row_count in enumerate([400_000, 1000]):
        ingest_values(cluster, "t", range(row_count), day)
        (report,) = cluster.run_batch([job])["jobs"]
    assert 0 < report["reuse"]["scanned_record_count"] < report["reuse"]["reused_record_count"]
    browser = start_browser(cluster)
    browser.wait_for_text("#resources", "Reuse")
    text = " ".join(browser.list_texts("#resources"))
    assert "99% of their records" in text


def test_the_batch_list_marks_a_deleted_output(start_cluster, start_browser):
    cluster = start_with_batch(start_cluster, {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]})
    browser = start_browser(cluster)
    wait_for_text(browser, "#batches .counts", lambda text: text == "1 succeeded")
    cluster.run_command("job", "delete-output", "night.0")
    browser.wait_for_text("#jobs", "incomplete")
    wait_for_text(browser, "#batches .counts", lambda text: text == "1 succeeded, 1 with a deleted output")


def test_the_title_of_a_batch_is_outdated_without_a_coordinator(start_cluster, start_browser):
    cluster = start_with_batch(start_cluster)
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", "night")
    cluster.kill_process("coordinator-0")
    browser.wait_for_text("#batch.outdated", "totals")
    assert browser.evaluate_script("document.getElementById('batch-title').closest('.outdated') !== null")


def test_a_batch_id_that_a_browser_removes_from_a_url_is_refused(start_cluster):
    cluster = start_with_batch(start_cluster)
    for batch_id, expected_status in [(".", 2), ("..", 2), ("...", 0)]:
        result = try_command(cluster, "run", cluster.write_json({"jobs": [SUM_JOB]}), "--run-id", batch_id)
        assert result.returncode == expected_status, result.stderr
