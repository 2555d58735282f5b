"""A lost or damaged summary costs a scan, and never a result or a round."""

import pytest
from support.cluster import get_comparable_results, wait_until
from support.daily_log import DailyLog, build_sketch_jobs, damage_file, get_reuse_counts, list_summary_files
from support.failpoint_gate import FailpointGate


def start_with_summaries(start_cluster, **options):
    """Return a log with summaries of 3,000 records and a new day of 1,000, and its jobs."""
    log = DailyLog(start_cluster(**options), "log")
    log.ingest_days([0, 1, 2], 3000)
    jobs = build_sketch_jobs(log.dataset)
    log.run_jobs(jobs)
    log.ingest_days([3], 1000)
    log.update_oracle()
    return log, jobs


def check_report(log, jobs, report):
    log.cluster.oracle.check_batch(jobs, report, None)
    assert all(job["rounds"]["used"] <= job["rounds"]["planned"] for job in report["jobs"])
    log.cluster.run_command("summary", "clear")
    assert get_comparable_results(log.cluster.run_batch(jobs)) == get_comparable_results(report)


@pytest.mark.parametrize("worker", ["worker-0", "worker-*"])
def test_damaged_files_are_replaced_by_a_copy_or_a_scan(start_cluster, worker):
    log, jobs = start_with_summaries(start_cluster)
    for path in list_summary_files(log.cluster, worker):
        damage_file(path, log.random)
    report = log.cluster.run_batch(jobs)
    max_scanned_count = max(scanned_count for _, scanned_count in get_reuse_counts(report).values())
    assert max_scanned_count == 1000 if worker == "worker-0" else max_scanned_count > 1000
    assert set(get_reuse_counts(log.cluster.run_batch(jobs)).values()) == {(4000, 0)}
    check_report(log, jobs, report)


def test_a_job_ends_if_no_summary_can_be_read_or_written(start_cluster):
    log, jobs = start_with_summaries(start_cluster)
    for name in ("summary.before_open", "summary.before_write"):
        log.cluster.set_failpoint(name, "error")
        report = log.cluster.run_batch(jobs)
        assert set(get_reuse_counts(report).values()) == {(0, 4000)}
        check_report(log, jobs, report)
    assert log.cluster.run_json("summary", "list")["summary_count"] == 0


def test_a_new_leader_replays_the_choice_of_summaries_that_are_gone(start_cluster):
    log, jobs = start_with_summaries(start_cluster, coordinator_count=3)
    cluster = log.cluster
    gate = FailpointGate(cluster, "summary.before_read")
    process = cluster.start_batch(jobs)
    gate.wait_for_thread()
    old_paths = set(list_summary_files(cluster))
    cluster.run_command("summary", "clear")
    for path in old_paths:
        path.unlink(missing_ok=True)
    log.ingest_days([1], 100)  # After the batch's snapshot.
    log.undo_ingest(f"ingest-{log.ingest_count}")
    cluster.kill_process(cluster.wait_for_leader())
    cluster.wait_for_leader()
    gate.release_thread()
    check_report(log, jobs, cluster.finish_batch(process))


def test_a_holder_that_pauses_during_a_round_is_skipped(start_cluster):
    log, jobs = start_with_summaries(start_cluster, worker_count=4)
    gate = FailpointGate(log.cluster, "round.after_open")
    process = log.cluster.start_batch(jobs)
    gate.wait_for_thread()
    worker = max(log.cluster.list_process_ids("worker"), key=lambda name: len(list_summary_files(log.cluster, name)))
    log.cluster.pause_process(worker)
    gate.release_thread()
    check_report(log, jobs, log.cluster.finish_batch(process))


def test_summaries_survive_a_restart_and_the_loss_of_a_worker(start_cluster):
    log, jobs = start_with_summaries(start_cluster, worker_count=4)
    log.cluster.run_command("cluster", "restart")
    log.cluster.wait_until_healthy()
    log.cluster.kill_process("worker-1")
    report = log.cluster.run_batch(jobs)
    assert set(get_reuse_counts(report).values()) == {(3000, 1000)}
    check_report(log, jobs, report)


def test_the_scrubber_deletes_damaged_pages(start_cluster):
    log, _ = start_with_summaries(start_cluster)
    path, size = max(list_summary_files(log.cluster).items(), key=lambda item: item[1])
    with path.open("r+b") as file:
        file.seek(size - 8)
        file.write(b"damaged!")
    log.cluster.run_command("storage", "configure", "scrub_interval_seconds=1")
    wait_until(lambda: b"damaged!" not in path.read_bytes(), "the damaged page is deleted")


def test_an_audit_deletes_summaries_that_were_computed_wrongly(start_cluster):
    log = DailyLog(start_cluster(), "log")
    cluster = log.cluster
    log.ingest_days([0, 1], 1000)
    jobs = build_sketch_jobs(log.dataset, "port < 5")[:1]
    log.run_jobs(jobs)
    cluster.run_command("storage", "configure", "scrub_interval_seconds=1")
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    wait_until(lambda: "is_correct=true" in log_path.read_text(), "an audit passes")
    assert "is_correct=false" not in log_path.read_text()
    assert set(get_reuse_counts(log.run_jobs(jobs)).values()) == {(1000, 0)}

    log.ingest_days([2], 1000)
    failpoint_path = cluster.set_failpoint("summary.omit_chunk", "enable")
    log.run_jobs(jobs)
    failpoint_path.unlink()
    wait_until(lambda: "is_correct=false" in log_path.read_text(), "an audit fails")
    assert set(get_reuse_counts(log.run_jobs(jobs)).values()) == {(0, 2000)}
