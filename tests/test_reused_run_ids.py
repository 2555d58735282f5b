"""A batch shares no state with a deleted batch of the same ID, and a job's name selects no other job."""

import base64
import json
import signal

import pytest
from support.cluster import wait_until
from support.etcd import EtcdHistory, encode_text
from support.failpoint_gate import FailpointGate
from support.http_api import send_request
from support.storage import (
    assert_dataset_equals,
    build_sort_job,
    count_rows,
    generate_rows,
    ingest_rows,
    read_parts,
    wait_for_copies,
)


def write_net_sort(cluster, dataset):
    return cluster.write_json({"jobs": [build_sort_job(dataset) | {"net": True, "on_unmatched": "keep"}]})


def export_rows(cluster, job_id):
    directory = cluster.create_path()
    cluster.run_command("export", job_id, "--output", directory)
    return count_rows(read_parts(directory))


def replace_records(cluster, dataset, job_id):
    def poll_operation():
        status, text = send_request(cluster, "post", f"/v1/datasets/{dataset}/replace", {"job_id": job_id})
        assert status == 200, text
        return json.loads(text)["is_finished"] and json.loads(text)

    return wait_until(poll_operation, "the replacement finishes")["removed_record_count"]


def get_output_bytes(cluster):
    return cluster.run_json("storage", "status")["output_bytes"]


def crash_after_output_commit(cluster, *arguments):
    """Start a command, and kill the leader between the commit of its job's output and that of the outcome."""
    gate = FailpointGate(cluster, "job.before_store_outcome")
    command = cluster.start_command(*arguments)
    gate.wait_for_thread()
    assert get_output_bytes(cluster) > 0
    cluster.kill_process("coordinator-0")
    gate.release_thread()
    return command


def test_reused_run_id_does_not_adopt_the_output_of_an_aborted_job(start_cluster):
    cluster = start_cluster()
    old_table, new_table = generate_rows(1000, 0), generate_rows(1000, 1)
    ingest_rows(cluster, "old", old_table)
    ingest_rows(cluster, "new", new_table)
    command = crash_after_output_commit(cluster, "run", write_net_sort(cluster, "old"), "--run-id", "night")
    gate = FailpointGate(cluster, "round.before_open")
    cluster.start_process("coordinator-0")
    gate.wait_for_thread()
    cluster.run_command("batch", "cancel", "night")
    gate.release_thread()
    cluster.finish_command(command, expected_status=4)
    leaked_bytes = get_output_bytes(cluster)
    cluster.run_command("batch", "delete", "night")

    cluster.run_command("run", write_net_sort(cluster, "new"), "--run-id", "night")
    assert export_rows(cluster, "night.0") == count_rows([new_table])
    assert replace_records(cluster, "new", "night.0") == 0
    assert_dataset_equals(cluster, "new", [new_table])
    cluster.run_command("batch", "delete", "night")
    assert (leaked_bytes, get_output_bytes(cluster)) == (0, 0)
    wait_for_copies(cluster, 3)


def test_leader_crash_during_a_net_compaction_leaks_no_output(start_cluster):
    cluster = start_cluster()
    table = generate_rows(1000, 0)
    ingest_rows(cluster, "t", table)
    command = crash_after_output_commit(cluster, "dataset", "compact", "t", "--net")
    cluster.start_process("coordinator-0")
    cluster.finish_command(command)
    wait_until(lambda: not cluster.run_json("batch", "list")["batches"], "the net sorts are deleted")
    assert get_output_bytes(cluster) == 0
    assert_dataset_equals(cluster, "t", [table])
    wait_for_copies(cluster, 3)


def test_replace_applies_each_batch_with_one_run_id_once(cluster):
    tables = [generate_rows(100, seed) for seed in range(2)]
    for table in tables:
        ingest_rows(cluster, "netted", table)
        ingest_rows(cluster, "netted", table[:40], "--retract")
        cluster.run_command("run", write_net_sort(cluster, "netted"), "--run-id", "netting")
        assert [replace_records(cluster, "netted", "netting.0") for _ in range(2)] == [80, 0]
        cluster.run_command("batch", "delete", "netting")
    assert_dataset_equals(cluster, "netted", [table[40:] for table in tables])


def test_cancelled_plan_writes_no_ledger_entry(start_cluster):
    cluster = start_cluster()
    table = generate_rows(1000, 0)
    ingest_rows(cluster, "t", table)
    gate = FailpointGate(cluster, "round.before_open")
    cluster.run_command("run", write_net_sort(cluster, "t"), "--run-id", "night", "--no-wait")
    gate.wait_for_thread()
    etcd = EtcdHistory(cluster)

    def list_batch_keys():
        request = {"key": encode_text("\0"), "range_end": encode_text("\0"), "keys_only": True}
        entries = etcd.call_until_answered("metadata-0", "kv/range", request)["kvs"]
        return [key for entry in entries if b"/night/" in (key := base64.b64decode(entry["key"]))]

    assert list_batch_keys()
    cluster.run_command("batch", "cancel", "night")
    cluster.run_command("batch", "delete", "night")
    cluster.run_command("dataset", "drop", "t")
    gate.release_thread()
    wait_for_copies(cluster, 3)  # The plan holds the dropped segments until it ends.
    assert list_batch_keys() == []


def test_replay_fails_if_the_stored_output_is_missing(cluster):
    ingest_rows(cluster, "replayed", generate_rows(100, 0))
    command = ["run", write_net_sort(cluster, "replayed"), "--run-id", "replay"]
    first_report = cluster.run_json(*command)
    assert cluster.run_json(*command) == first_report | {"is_replayed": True}
    cluster.run_command("job", "delete-output", "replay.0")
    assert cluster.run_json(*command, expected_status=1)["jobs"][0]["is_output_missing"]


def test_requests_for_a_deleted_batch_spare_a_later_one_with_its_id(start_cluster):
    cluster = start_cluster()
    table = generate_rows(100, 1)
    ingest_rows(cluster, "old", generate_rows(100, 0))
    ingest_rows(cluster, "new", table)
    gate = FailpointGate(cluster, "round.before_open")
    command = cluster.start_command("run", write_net_sort(cluster, "old"), "--run-id", "night")
    gate.wait_for_thread()
    assert command.stderr.readline() == "Running batch night\n"
    command.send_signal(signal.SIGSTOP)
    # This wait outlasts the paused client's own.
    old_batch = json.loads(send_request(cluster, "get", "/v1/batches/night?wait_ms=2000")[1])
    cluster.run_command("batch", "cancel", "night")
    gate.release_thread()
    cluster.run_command("batch", "delete", "night")
    cluster.run_command("run", write_net_sort(cluster, "new"), "--run-id", "night")
    command.send_signal(signal.SIGCONT)
    assert cluster.finish_command(command, expected_status=None).returncode != 0

    query = f"?submit_unix_ms={old_batch['submit_unix_ms']}"
    assert send_request(cluster, "delete", f"/v1/jobs/night.0/output{query}")[0] == 404
    assert send_request(cluster, "post", f"/v1/batches/night/cancel{query}")[0] == 404
    assert send_request(cluster, "delete", f"/v1/batches/night{query}")[0] == 200
    assert export_rows(cluster, "night.0") == count_rows([table])


def run_named_sorts(cluster, run_id, names, *options, expected_status=0):
    """Sort a dataset of its own under each name. Return the jobs' reports and their expected rows."""
    tables = [generate_rows(10, seed) for seed in range(len(names))]
    for index, table in enumerate(tables):
        ingest_rows(cluster, f"{run_id}-{index}", table)
    jobs = [build_sort_job(f"{run_id}-{index}") | {"name": name} for index, name in enumerate(names)]
    manifest_path = cluster.write_json({"jobs": jobs})
    report = cluster.run_json("run", manifest_path, "--run-id", run_id, *options, expected_status=expected_status)
    return report["jobs"], [count_rows([table]) for table in tables]


def test_name_with_a_leading_zero_is_not_an_index(cluster):
    names = ["01", "02", "03"]
    _, expected = run_named_sorts(cluster, "year", names)
    assert [export_rows(cluster, f"year.{name}") for name in names[:2]] == expected[:2]
    cluster.run_command("job", "delete-output", "year.01")
    assert [export_rows(cluster, f"year.{suffix}") for suffix in ("1", "03")] == expected[1:]


def test_name_that_is_the_index_of_another_job_selects_neither(cluster, tmp_path):
    names = ["1", "2", "01"]
    jobs, expected = run_named_sorts(cluster, "week", names)
    assert "week.001" in cluster.run_command("job", "delete-output", "week.1", expected_status=2).stderr
    assert [export_rows(cluster, job["job_id"]) for job in jobs] == expected
    run_named_sorts(cluster, "streamed-week", names, "--output", tmp_path)
    assert [count_rows(read_parts(tmp_path / name)) for name in names] == expected


def test_id_that_names_jobs_of_two_batches_selects_neither(cluster):
    _, expected = run_named_sorts(cluster, "site", ["other", "eu.all"])
    run_named_sorts(cluster, "site.eu", ["all"])
    error = cluster.run_command("job", "delete-output", "site.eu.all", expected_status=2).stderr
    assert "site.eu.0" in error
    assert "site.1" in error
    assert [export_rows(cluster, job_id) for job_id in ("site.eu.0", "site.1")] == expected


@pytest.mark.parametrize("options", [[], ["--all"]], ids=["unsuccessful", "all"])
def test_rerun_does_not_run_a_job_that_repeated_a_name(cluster, tmp_path, options):
    run_id = f"repeated-{len(options)}"
    _, expected = run_named_sorts(cluster, run_id, ["a", "a"], "--output", tmp_path, expected_status=1)
    for _ in range(2):
        report = cluster.run_json("batch", "rerun", run_id, *options, "--output", tmp_path, expected_status=None)
        assert count_rows(read_parts(tmp_path / "a")) == expected[0]
        assert "repeats the name" in report["jobs"][-1]["error"]
        run_id = report["batch_id"]


def test_rerun_does_not_replay_another_snapshot(cluster):
    for day in range(2):
        ingest_rows(cluster, "daily", generate_rows(10, day))
        cluster.run_command("totals", "daily", "--run-id", f"day-{day}")
    for _ in range(2):
        cluster.run_command("batch", "rerun", "day-0", "--all", "--run-id", "retry")
    result = cluster.run_command("batch", "rerun", "day-1", "--all", "--run-id", "retry", expected_status=1)
    assert "does not rerun" in result.stderr


@pytest.mark.parametrize("change", ["undo", "drop"])
def test_rerun_aborts_a_job_whose_snapshot_is_gone(start_cluster, change):
    cluster = start_cluster()
    run_named_sorts(cluster, "night", ["changed", "unchanged"])
    batch_id = cluster.run_json("dataset", "describe", "night-0")["batches"][0]["batch_id"]
    cluster.run_command("dataset", change, "night-0", *[batch_id] * (change == "undo"))
    ingest_rows(cluster, "night-0", generate_rows(10, 9))

    def rerun_batch():
        jobs = cluster.run_json("batch", "rerun", "night", "--all", expected_status=None)["jobs"]
        return jobs[0]["state"] != "succeeded" and jobs

    jobs = wait_until(rerun_batch, "the snapshot is purged")
    assert [(job["state"], job["is_invalid"]) for job in jobs] == [("aborted", False), ("succeeded", False)]
    assert "--current-data" in jobs[0]["error"]


def test_recovery_discards_the_batches_of_a_rolled_back_etcd(start_cluster):
    cluster = start_cluster()
    command = ["totals", "t", "--run-id", "night"]
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.run_command(*command)
    cluster.stop_cluster()
    backup_directory = cluster.copy_data_directory("metadata-0")
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", generate_rows(70, 1))
    cluster.run_command("batch", "delete", "night")
    cluster.stop_cluster()
    cluster.replace_data_directory("metadata-0", backup_directory)
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    assert cluster.run_json("batch", "list")["batches"] == []
    report = cluster.run_json(*command)
    assert report["jobs"][0]["result"]["rows"] == [{"count": 170}]
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    assert cluster.run_json(*command) == report | {"is_replayed": True}


def test_a_cancellation_that_precedes_the_submission_reports_no_deletion(start_cluster):
    cluster = start_cluster(worker_count=1)
    manifest = {"jobs": [{"name": "count", "kind": "totals", "dataset": "absent"}]}
    assert send_request(cluster, "put", "/v1/batches/night", {"manifest": manifest})[0] == 200
    # `batch cancel` sends this query if its lookup found no batch.
    status, text = send_request(cluster, "post", "/v1/batches/night/cancel?submit_unix_ms=0", {})
    assert status == 404 and "did not exist yet" in text and "deleted" not in text
