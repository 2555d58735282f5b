"""An ingest whose dataset changes before its commit."""

import signal

from support.cluster import read_process_state, wait_until
from support.storage import finish_ingest, generate_rows, ingest_rows


def start_paused_file_ingest(cluster, path, *options):
    """Return the process of an ingest of `path` without --schema, once it has stopped before its commit."""
    cluster.set_failpoint("ingest.before_commit", "once pause")
    process = cluster.start_command("ingest", "t", path, "--json", *options)
    wait_until(lambda: read_process_state(process.pid) == "T", "the ingest stops at ingest.before_commit")
    return process


def get_record_count(cluster):
    return cluster.run_json("dataset", "describe", "t")["record_count"]


def test_skip_stored_detects_a_commit_with_the_previous_schema(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(1, seed=1))
    path = cluster.write_table(generate_rows(100, seed=2))
    first_process = start_paused_file_ingest(cluster, path, "--batch-id", "first")
    cluster.run_command("dataset", "add-column", "t", "site", "--type", "u8", "--default", 0)
    second_process = start_paused_file_ingest(cluster, path, "--skip-stored")
    first_process.send_signal(signal.SIGCONT)
    finish_ingest(cluster, first_process)
    second_process.send_signal(signal.SIGCONT)
    cluster.finish_command(second_process, expected_status=None)

    assert get_record_count(cluster) == 101


def test_retraction_that_overlaps_a_drop_creates_no_dataset(start_cluster):
    cluster = start_cluster()
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table)
    process = start_paused_file_ingest(cluster, cluster.write_table(table), "--retract")
    cluster.run_command("dataset", "drop", "t")
    process.send_signal(signal.SIGCONT)
    assert "was dropped" in cluster.finish_command(process, expected_status=None).stderr

    assert cluster.run_json("dataset", "list")["datasets"] == []
