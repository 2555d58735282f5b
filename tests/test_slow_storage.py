"""A worker that is slow, but advances, fails no storage operation."""

import pytest
from support.disks import attach_strace, has_strace
from support.failpoint_gate import FailpointGate
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    generate_rows,
    ingest_rows,
    select_from,
)


@pytest.mark.parametrize("does_attempt_fail", [False, True])
def test_an_expiry_waits_for_a_rewrite_that_outlasts_its_timeout(start_cluster, does_attempt_fail):
    cluster = start_cluster(2)
    table = generate_rows(1000, 1, day_count=2)
    ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    gate = FailpointGate(cluster, "segment.before_copy_chunk")
    expiry = cluster.start_command("dataset", "expire", "t", "--before", "1970-01-02")
    gate.wait_for_thread()
    cluster.wait_for_failpoint(cluster.set_failpoint("rewrite.expire_timeout", "once enable"))
    for worker_id in cluster.list_process_ids("worker") if does_attempt_fail else []:
        cluster.kill_process(worker_id)
        cluster.start_process(worker_id)
    gate.release_thread()
    cluster.finish_command(expiry)
    assert_dataset_equals(cluster, "t", [select_from(table, 1)])


def test_a_rewrite_that_keeps_failing_times_out(start_cluster):
    cluster = start_cluster(2)
    table = generate_rows(1000, 1, day_count=2)
    ingest_rows(cluster, "t", table)
    cluster.set_failpoint("segment.before_copy_chunk", "error")
    failpoint_path = cluster.set_failpoint("rewrite.before_task", "once enable")
    expiry = cluster.start_command("dataset", "expire", "t", "--before", "1970-01-02")
    cluster.wait_for_failpoint(failpoint_path)
    cluster.set_failpoint("rewrite.expire_timeout", "enable")
    assert "cannot rewrite" in cluster.finish_command(expiry, 1).stderr
    cluster.clear_failpoints()
    assert_dataset_equals(cluster, "t", [table])


def test_a_segment_that_outlasts_its_timeout_is_still_retried(start_cluster):
    cluster = start_cluster(2)
    earlier_table = generate_rows(120_000, 1)
    ingest_rows(cluster, "t", earlier_table)
    table = generate_rows(40_000, 2)  # In a dataset of that size, one segment of two chunks.
    cluster.set_failpoint("ingest.short_timeout", "enable")
    cluster.set_failpoint("ingest.before_chunk", "once sleep 10500")
    failpoint_path = cluster.set_failpoint("segment.before_sync", "once error")
    ingest_rows(cluster, "t", table, "--threads", 1)
    assert not failpoint_path.exists()
    assert_dataset_equals(cluster, "t", [earlier_table, table])


def ingest_single_row_files(cluster, keys):
    directory = cluster.create_path()
    directory.mkdir()
    for key in keys:
        (directory / f"{key}.csv").write_text(f"key,value\n{key},1\n")
    assert cluster.run_json("ingest", "rows", directory)["record_count"] == len(keys)


@pytest.mark.skipif(not has_strace(), reason="needs strace and the permission to attach it")
def test_an_ingest_of_many_files_reads_few_pages_from_a_slow_index_holder(start_cluster):
    cluster = start_cluster(3)
    configure_storage(cluster, index_buffer_entry_count=16)
    failpoint_path = cluster.set_failpoint("index.before_commit", "once enable")
    ingest_single_row_files(cluster, range(20))
    cluster.wait_for_failpoint(failpoint_path)
    configure_storage(cluster, index_buffer_entry_count=4096)
    file_count, page_counts = 100, []
    for index, worker_id in enumerate(cluster.list_process_ids("worker"), 1):
        trace_path = cluster.create_path()
        options = ["-o", trace_path, "-e", "trace=sendfile", "-e", "inject=sendfile:delay_enter=130ms"]
        with attach_strace(cluster.get_pid(worker_id), options):
            ingest_single_row_files(cluster, range(1000 * index, 1000 * index + file_count))
        page_counts.append(trace_path.read_text().count("sendfile("))
    assert 0 < max(page_counts) < file_count  # Each file needs one page.
