"""The status page in Chromium."""

import http.server
import json
import re
import shutil
import threading
import time

import pytest
from support.browser import Browser, import_credentials
from support.cluster import wait_until
from support.exports import read_manifest
from support.http_api import get_http_address, get_token, send_request
from support.storage import build_sort_job, generate_rows, ingest_rows, list_segment_files
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_rerun_publication import run_unconfirmed_batch

pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not installed")

MARKUP_NAME = "<img src=x onerror=alert(1)>" + "w" * 150
MAXIMUM_JOB = {"name": "maximum", "kind": "percentiles", "dataset": "events", "column": "value", "percentiles": [100]}
FAILING_JOB = MAXIMUM_JOB | {"name": MARKUP_NAME, "column": "missing"}
JOB_LINKS = "#jobs td:first-child a"


@pytest.fixture
def start_browser(tmp_path):
    browsers = []

    def open_page(cluster, process_id="coordinator-0", scheme="http"):
        if not browsers:
            if scheme == "https":
                import_credentials(tmp_path, cluster.cluster_directory / "credentials")
            browsers.append(Browser(tmp_path))
        browsers[0].open_url(f"{scheme}://user:{get_token(cluster)}@{get_http_address(cluster, process_id)}/health")
        browsers[0].open_url(f"{scheme}://{get_http_address(cluster, process_id)}/")
        browsers[0].wait_for_text("#control", "metadata-0")
        return browsers[0]

    yield open_page
    for browser in browsers:
        browser.close_browser()


def run_jobs(cluster, jobs, *options):
    return cluster.run_json("run", cluster.write_json({"jobs": jobs}), *options, expected_status=None)


def test_reading_a_finished_batch(start_cluster, start_browser):
    cluster = start_cluster()
    ingest_rows(cluster, "events", generate_rows(50_000, seed=1))
    jobs = [build_sort_job("events"), *(MAXIMUM_JOB | {"name": f"maximum-{index}"} for index in range(60)), FAILING_JOB]
    report = run_jobs(cluster, jobs, "--run-id", "night")
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", "Batch night: 62 jobs")
    browser.wait_for_text("#summary", "3 of 3 workers up")
    browser.wait_for_text("#datasets", "50,000")
    assert browser.list_texts(JOB_LINKS)[:2] == [MARKUP_NAME, "all"]
    assert browser.list_texts("img") == [] and browser.list_texts("#jobs .shuffle")
    for element in ("document.documentElement", "jobs"):
        assert browser.evaluate_script(f"{element}.scrollWidth <= {element}.clientWidth"), element

    browser.select_option("state-filter", "unsuccessful")
    assert browser.list_texts(JOB_LINKS) == [MARKUP_NAME]
    browser.select_option("state-filter", "")
    browser.select_option("order", "duration")
    durations = [float(text.split()[0]) for text in browser.list_texts("#jobs td:nth-child(6)")]
    assert durations == sorted(durations, reverse=True)
    browser.select_option("order", "manifest")
    assert browser.list_texts(JOB_LINKS) == [job["name"] for job in jobs]

    browser.click_element('#jobs a[title="maximum-7"]')
    browser.wait_for_text("#job-details", "night.8")
    assert json.loads(browser.list_texts("#job-details pre")[0]) == report["jobs"][8]["result"]
    assert re.search(r"took \d+\.\d+ s", browser.list_texts("#job-details")[0])

    skew = browser.list_texts("#jobs td:last-child")[0]
    assert skew.endswith("\N{MULTIPLICATION SIGN}")
    browser.evaluate_script("document.querySelector('#batches a').focus()")
    browser.evaluate_script("getSelection().selectAllChildren(document.querySelector('#workers td'))")
    one_off_id = run_jobs(cluster, [MAXIMUM_JOB])["batch_id"]
    cluster.run_command("cluster", "up", "--workers", 6)
    browser.wait_for_text("#summary", "6 of 6 workers up")
    browser.wait_for_text("#batches", one_off_id)
    assert browser.evaluate_script("[document.activeElement.textContent, `${getSelection()}`]") == ["night", "worker-0"]
    assert "night.8" in browser.list_texts("#job-details")[0]
    start_browser(cluster).wait_for_text("#batch-title", "Batch night")
    browser.select_option("order", "manifest")
    assert browser.list_texts("#jobs td:last-child")[0] == skew

    browser.click_element("#name-filter")
    browser.call_method("Input.insertText", text="MAXIMUM-5")
    assert len(browser.list_texts(JOB_LINKS)) == 11


def test_a_deleted_or_reused_batch_id(start_cluster, start_browser):
    cluster = start_cluster()
    ingest_rows(cluster, "events", generate_rows(100, seed=1))
    browser = start_browser(cluster)
    for name in ("first", "second"):
        run_jobs(cluster, [MAXIMUM_JOB | {"name": name}], "--run-id", "night")
        browser.wait_for_text(JOB_LINKS, name)
        assert browser.list_texts(JOB_LINKS) == [name]
        cluster.run_command("batch", "delete", "night")
    browser.wait_for_text("#batch-title", "was deleted")
    assert browser.list_texts(JOB_LINKS) == []


def test_stopped_processes_and_the_way_to_the_leader(start_cluster, start_browser):
    cluster = start_cluster(coordinator_count=3)
    leader_id = cluster.wait_for_leader()
    standby_ids = [name for name in cluster.list_process_ids("coordinator") if name != leader_id]
    for process_id in (leader_id, *standby_ids):  # The browser asks for each coordinator's password once.
        browser = start_browser(cluster, process_id)
    browser.wait_for_text("#error", f"This coordinator is a standby. The leader is {leader_id}")
    browser.click_element("#error a")
    browser.wait_for_text("#summary", f"Leader {leader_id}")

    follower_ids = [member["id"] for member in cluster.list_processes("metadata") if not member["is_leader"]]
    stopped_ids = [standby_ids[0], follower_ids[0]]
    for process_id in stopped_ids:
        cluster.run_command("cluster", "stop", process_id)
    browser.wait_for_text("#error", f"Not up: {', '.join(stopped_ids)}.")
    cluster.run_command("cluster", "up")
    wait_until(lambda: browser.list_texts("#error") == [""], "the warning ends")

    for inject_fault, end_fault in [
        (cluster.pause_process, cluster.resume_process),
        (cluster.kill_process, cluster.start_process),
    ]:
        inject_fault(leader_id)
        browser.wait_for_text("#error", "This coordinator does not answer")
        assert browser.list_texts("#workers.outdated")
        browser.click_element("#error a")
        previous_id, leader_id = leader_id, cluster.wait_for_leader()
        browser.wait_for_text("#summary", f"Leader {leader_id}")
        end_fault(previous_id)
        cluster.wait_until_healthy()


def test_a_stalled_job_shows_its_reason(start_cluster, start_browser):
    cluster = start_cluster()
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    cluster.set_failpoint("task.scan.before_start", "sleep 600000")
    failpoint = cluster.set_failpoint("round.after_open", "once enable")
    cluster.start_command("run", cluster.write_json({"jobs": [MAXIMUM_JOB], "stall_timeout_seconds": 600}))
    cluster.wait_for_failpoint(failpoint)
    for worker_id in cluster.list_process_ids("worker"):
        cluster.kill_process(worker_id)
    browser = start_browser(cluster)
    browser.wait_for_text("#jobs td:nth-child(3)", "stalled")
    assert browser.list_texts("#jobs .wrapped.stalled")[0]


@pytest.mark.skipif(not shutil.which("pk12util"), reason="libnss3-tools is not installed")
def test_a_leader_that_refuses_to_serve_over_tls(start_cluster, start_browser):
    cluster = start_cluster(options=["--tls"])
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    run_jobs(cluster, [MAXIMUM_JOB])
    browser = start_browser(cluster, scheme="https")
    browser.wait_for_text(JOB_LINKS, "maximum")
    cluster.stop_cluster()
    backup_directory = cluster.copy_data_directory("metadata-0")
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "events", generate_rows(1000, seed=2))
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0", backup_directory)
    # If the workers answer first, the supervisor detects the rollback, and no leader starts.
    cluster.run_command("cluster", "start", "metadata-0")
    cluster.run_command("cluster", "up", expected_status=1)
    browser = start_browser(cluster, scheme="https")
    browser.wait_for_text("#error", "The leader refuses to serve")
    assert browser.list_texts("#error")[0].count("tercet cluster recover") == 1
    browser.wait_for_text("#workers", "worker-2")
    cluster.run_command("cluster", "recover")
    browser.wait_for_text("#datasets", "2,000")
    wait_until(lambda: browser.list_texts("#error") == [""], "the warning ends")


def test_a_rollback_that_the_supervisor_detects(start_cluster, start_browser):
    cluster = start_cluster()
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    cluster.stop_cluster()
    backup_directory = cluster.copy_data_directory("metadata-0")
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "events", generate_rows(1000, seed=2))
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0", backup_directory)
    for worker_id in cluster.list_process_ids("worker"):
        cluster.run_command("cluster", "start", worker_id)
    cluster.run_command("cluster", "up", expected_status=1)
    assert "acknowledged batch" in cluster.get_process("metadata-0")["detail"]
    browser = start_browser(cluster)
    browser.wait_for_text("#error", "No coordinator leads")
    browser.wait_for_text("#control", "tercet cluster recover")
    cluster.run_command("cluster", "recover")
    browser.wait_for_text("#datasets", "2,000")
    wait_until(lambda: browser.list_texts("#error") == [""], "the warning ends")


def test_failure_counts_and_percentiles_are_visible(start_cluster, start_browser):
    cluster = start_cluster()
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "events", table)
    run_jobs(cluster, [MAXIMUM_JOB], "--run-id", "w" * 43)
    run_jobs(
        cluster, [*(MAXIMUM_JOB | {"name": f"job-{index}"} for index in range(100)), FAILING_JOB], "--run-id", "night"
    )
    browser = start_browser(cluster)
    browser.wait_for_text("#batches", "1 failed")
    assert browser.evaluate_script("batches.scrollWidth <= batches.clientWidth")
    browser.wait_for_text(JOB_LINKS, "job-0")
    browser.click_element('#jobs a[title="job-0"]')
    browser.wait_for_text("#job-details", "night.0")
    assert f"p100={max(table['value'].to_pylist())}" in browser.list_texts("#job-details")[0]


def test_a_stalled_batch(start_cluster, start_browser):
    cluster = start_cluster(worker_count=4)
    ingest_rows(cluster, "events", generate_rows(100, seed=1))
    cluster.wait_until_healthy()
    holder_ids = [name for name in cluster.list_process_ids("worker") if list_segment_files(cluster, name)]
    for worker_id in holder_ids:
        cluster.kill_process(worker_id)
    manifest_path = cluster.write_json({"jobs": [MAXIMUM_JOB], "stall_timeout_seconds": 600})
    cluster.run_command("run", manifest_path, "--run-id", "night", "--no-wait")
    browser = start_browser(cluster)
    browser.wait_for_text("#jobs", "stalled")
    time.sleep(1)
    report = cluster.run_json("batch", "show", "night")
    assert report["jobs"][0]["round_details"][0]["duration_seconds"] >= 1
    assert report["remaining_seconds"] is None
    browser.wait_for_text("#batch-title", "1 stalled")
    browser.wait_for_text("#batches", "1 stalled")
    assert "1 stalled" in cluster.run_command("batch", "list").stdout
    assert "is stalled: " in cluster.run_command("batch", "show", "night").stdout
    run_jobs(cluster, [FAILING_JOB], "--run-id", "other")
    browser.evaluate_script("location.hash = 'other'")
    browser.wait_for_text("#batch-title", "Batch other")
    browser.wait_for_text("#batches", run_jobs(cluster, [FAILING_JOB])["batch_id"])
    assert "1 stalled" in browser.list_texts("#batches")[0]


def test_one_off_queries_do_not_displace_a_named_batch(start_cluster, start_browser):
    cluster = start_cluster(2)
    ingest_rows(cluster, "events", generate_rows(10, seed=1))
    run_jobs(cluster, [MAXIMUM_JOB], "--run-id", "night")
    for index in range(200):
        body = {"manifest": {"jobs": [FAILING_JOB]}, "request_id": f"query-{index}"}
        assert send_request(cluster, "put", f"/v1/batches/query-{index}?wait_ms=1000", body)[0] == 200
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", ": 1 job")
    assert browser.list_texts("#batch-title")[0].startswith("Batch night")


def test_an_unconfirmed_publication_is_shown_until_its_repair(start_cluster, start_browser, tmp_path):
    cluster = start_cluster(2)
    run_unconfirmed_batch(cluster, "night", tmp_path / "output")
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", "Batch night")
    assert browser.list_texts("#jobs td:nth-child(3)") == ["unconfirmed"]
    browser.wait_for_text("#batches", "1 with an unconfirmed export")
    assert "1 with an unconfirmed export" in cluster.run_command("batch", "list").stdout
    cluster.run_command("batch", "repair", "night", "--output", tmp_path / "output")
    browser.wait_for_text("#jobs td:nth-child(3)", "succeeded")


def test_parts_that_are_lost_after_a_batch_has_finished(start_cluster, start_browser, tmp_path, monkeypatch):
    (client_directory := tmp_path / "exports/client").mkdir(parents=True)
    cluster = start_cluster(options=["--export-root", client_directory.parent])
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    monkeypatch.chdir(client_directory)
    with run_exporters_in(cluster, client_directory.parent):
        run_jobs(cluster, [build_sort_job("events")], "--output", MACHINE_LOCAL_PATH, "--distributed")
    browser = start_browser(cluster)
    browser.wait_for_text("#jobs td:nth-child(3)", "succeeded")
    browser.select_option("state-filter", "unsuccessful")
    machine = read_manifest(client_directory / "output/all")["parts"][0]["machine"]
    cluster.kill_process(machine)
    browser.wait_for_text("#jobs", f"only on the lost machine {machine}")
    browser.wait_for_text("#batches", "1 with an incomplete export")


def test_a_stopped_exporter_is_shown_as_down(start_cluster, start_browser, tmp_path):
    (export_root := tmp_path / "exports").mkdir()
    cluster = start_cluster(2, options=["--export-root", export_root])
    browser = start_browser(cluster)
    wait_until(lambda: browser.list_texts("#exporters td:nth-child(2)") == ["up", "up"], "both exporters are up")
    cluster.kill_process(cluster.list_process_ids("exporter")[1])
    browser.wait_for_text("#error", "Exporters down: 1 of 2.")
    wait_until(lambda: browser.list_texts("#exporters td")[:2] == ["worker-1", "down"], "that exporter is first")


def test_the_details_of_a_job_have_its_filter(start_cluster, start_browser):
    cluster = start_cluster(2)
    ingest_rows(cluster, "events", generate_rows(10, seed=1))
    short_filter = f"{MAXIMUM_JOB['column']} >= 0"
    long_filter = " or ".join([short_filter] * 100)
    jobs = [MAXIMUM_JOB | {"where": short_filter}, MAXIMUM_JOB | {"name": "long", "where": long_filter}]
    assert run_jobs(cluster, jobs)["jobs"][1]["filter"] == long_filter[:200] + "..."
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", ": 2 jobs")
    browser.click_element(JOB_LINKS)
    browser.wait_for_text("#job-details", f"dataset events · where {short_filter}Job")


def test_a_new_leader_raises_no_alarm_before_the_workers_report(start_cluster, start_browser):
    cluster = start_cluster()
    ingest_rows(cluster, "events", generate_rows(100, seed=1))
    cluster.wait_until_healthy()
    browser = start_browser(cluster)
    for worker_id in cluster.list_process_ids("worker"):
        cluster.pause_process(worker_id)
    cluster.kill_process("coordinator-0")
    browser.wait_for_text("#error", "does not answer")
    browser.evaluate_script("""summary.replaceChildren(); window.summaries = [];
        setInterval(() => refreshWorkers().then(() => summaries.push(summary.textContent), () => {}), 100)""")
    cluster.start_process("coordinator-0")
    browser.wait_for_text("#summary", "0 of 3 workers up")
    assert "waiting for the workers" in browser.evaluate_script("summaries[0]")


def test_the_page_opens_the_newest_batch_with_any_run_id(start_cluster, start_browser):
    cluster = start_cluster(2)
    ingest_rows(cluster, "events", generate_rows(10, seed=1))
    for options in (["--run-id", "demo"], ["--run-id", "20270108101500123"], []):
        run_jobs(cluster, [MAXIMUM_JOB], *options)
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", ": 1 job")
    assert browser.list_texts("#batch-title")[0].startswith("Batch 20270108101500123")


def test_a_response_that_stops_within_its_body_gives_a_warning(start_cluster, start_browser):
    cluster = start_cluster()
    partition_event = threading.Event()

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"  # The connection stays open.

        def do_GET(self):
            status, text = send_request(cluster, "get", self.path)
            self.send_response(status)
            self.send_header("Content-Length", len(text.encode()))
            self.end_headers()
            self.wfile.write(text.encode()[: -1 if partition_event.is_set() else None])

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            browser = start_browser(cluster)
            browser.open_url(f"http://127.0.0.1:{proxy.server_port}/")
            browser.wait_for_text("#summary", "workers up")
            partition_event.set()
            browser.wait_for_text("#error", "does not answer")
        finally:
            proxy.shutdown()


def test_resources_deleted_output_and_the_batch_search(start_cluster, start_browser):
    cluster = start_cluster()
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    report = run_jobs(cluster, [build_sort_job("events")], "--run-id", "night")
    run_jobs(cluster, [MAXIMUM_JOB])
    browser = start_browser(cluster)
    browser.wait_for_text("#batch-title", "Batch night: 1 job,")
    limit_text, io_text = browser.list_texts("#resources p")[:2]
    assert limit_text.startswith(f"Limiting resource: {report['limiting_resource']} (") and "scratch read" in io_text
    shown_shares = {name: int(percentage) / 100 for name, percentage in re.findall(r"(\w+) (\d+)%", limit_text)}
    assert shown_shares == pytest.approx(report["resource_shares"], abs=0.006)

    browser.click_element(JOB_LINKS)
    browser.wait_for_text("#job-details", "all · dataset events")
    durations = re.search(r"waited (\S+) s · took (\S+) s", browser.list_texts("#job-details")[0]).groups()
    assert sum(map(float, durations)) == pytest.approx(report["jobs"][0]["elapsed_seconds"], abs=0.11)
    cluster.run_command("job", "delete-output", report["jobs"][0]["job_id"])
    browser.wait_for_text("#jobs", "its stored output no longer exists")

    assert len(browser.list_texts("#batches a")) == 2
    browser.click_element("#batch-filter")
    browser.call_method("Input.insertText", text="NIGHT")
    wait_until(lambda: browser.list_texts("#batches a") == ["night"], "only the matching batch is listed")


def test_disk_sizes_are_blank_until_a_worker_reports(start_cluster, start_browser):
    cluster = start_cluster(coordinator_count=1)
    ingest_rows(cluster, "events", generate_rows(100, seed=1))
    cluster.kill_process("worker-0")
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    browser = start_browser(cluster)
    browser.wait_for_text("#summary", "2 of 3 workers up")
    unknown_text, *texts = browser.list_texts("#workers td:last-child")
    assert unknown_text == "" and [bool(re.fullmatch(r"\S+ .iB of \S+ .iB", text)) for text in texts] == [True, True]


def test_a_batch_shows_what_its_incremental_jobs_reused(start_cluster, start_browser):
    cluster = start_cluster()
    for seed, row_count in enumerate([3000, 1000]):
        ingest_rows(cluster, "events", generate_rows(row_count, seed))
        run_jobs(cluster, [MAXIMUM_JOB | {"incremental": True}], "--run-id", f"night-{seed}")
    browser = start_browser(cluster)
    browser.wait_for_text("#resources", "Reuse: 1 of 1 incremental jobs, 75% of their records")
    browser.click_element(JOB_LINKS)
    browser.wait_for_text("#job-details", "Reused 3,000 records and scanned 1,000")


def test_a_failed_disk_is_named_beside_its_worker(start_cluster, start_browser):
    cluster = start_cluster(2, options=["--disks", 2])
    directory = cluster.get_data_directory("worker-1") / "disk-0"
    directory.rename(cluster.create_path())
    start_browser(cluster).wait_for_text("#workers", f"up, disk {directory} failed")
