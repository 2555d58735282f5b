"""The leader's own rules keep acknowledged records from being deleted, doubled or leaked."""

import json
import signal

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.data import build_table, set_signs
from support.http_api import send_request
from support.storage import (
    DAY_MS,
    assert_dataset_equals,
    configure_storage,
    expire_before,
    finish_ingest,
    generate_rows,
    ingest_rows,
    list_segment_files,
    restart_worker,
    select_from,
    start_ingest,
    start_paused_ingest,
    wait_for_copies,
)

LINK_SCHEMA = {"src_device": "u64", "time": "timestamp", "dst_device": "u64"}


def post_operation(cluster, dataset, verb, body):
    """Repeat a dataset operation until it ends, and return its status and response."""
    while True:
        status, text = send_request(cluster, "post", f"/v1/datasets/{dataset}/{verb}", body)
        if status != 200 or json.loads(text)["is_finished"]:
            return status, text


def test_replace_accepts_only_a_complete_net_sort_at_its_own_sequence(cluster):
    table, later = generate_rows(5000, seed=1), generate_rows(500, seed=2)
    retractions = set_signs(table[:1000], -1)
    for dataset, rows in [("replaced", table), ("replaced", retractions), ("unrelated", later)]:
        ingest_rows(cluster, dataset, rows)
    net_sort = {"kind": "sort", "dataset": "replaced", "key": ["time"], "net": True, "on_unmatched": "keep"}
    changes = [
        {},
        {"where": "value < 9"},
        {"dataset": "unrelated"},
        {"columns": ["value", "time"]},
        {"on_unmatched": "drop"},
    ]
    jobs = [net_sort | change | {"name": f"sort-{index}"} for index, change in enumerate(changes)]
    complete_job, *incomplete_jobs = cluster.finish_batch(cluster.start_batch(jobs))["jobs"]
    incomplete_jobs += cluster.run_json("run", cluster.write_json({"where": "value < 9", "jobs": jobs[:1]}))["jobs"]
    later_sequence = ingest_rows(cluster, "replaced", later)["sequence"]
    bodies = [
        {"job_id": job["job_id"], "sequence": job["snapshot"]["sequence"]} for job in [complete_job, *incomplete_jobs]
    ]
    for body in [*bodies[1:], bodies[0] | {"sequence": later_sequence}]:
        assert post_operation(cluster, "replaced", "replace", body)[0] == 400, body
    assert_dataset_equals(cluster, "replaced", [table, retractions, later])
    assert post_operation(cluster, "replaced", "replace", bodies[0])[0] == 200
    assert_dataset_equals(cluster, "replaced", [table[1000:], later])


def test_expiry_needs_an_option_for_a_future_time_and_for_every_record(cluster):
    table = generate_rows(1000, seed=1, day_count=2)
    ingest_rows(cluster, "guarded", table)
    for time, option in [("2999-01-01", "allow_future"), ("1970-01-03", "allow_empty")]:
        status, text = post_operation(cluster, "guarded", "expire", {"before": time})
        assert status == 400 and option in text
    assert "--allow-empty" in expire_before(cluster, "guarded", 2, expected_status=2)["error"]["message"]
    assert_dataset_equals(cluster, "guarded", [table])
    assert expire_before(cluster, "guarded", 2, "--allow-empty")["removed_record_count"] == 1000


def test_ingest_of_only_expired_records_is_refused_unless_it_is_a_repeat(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(100, seed=day, first_day=day) for day in range(3)]
    receipt = ingest_rows(cluster, "t", tables[0], "--batch-id", "first")
    ingest_rows(cluster, "t", tables[2])
    process = start_paused_ingest(cluster, "t", tables[1])
    expire_before(cluster, "t", 2)
    process.send_signal(signal.SIGCONT)
    for response in finish_ingest(cluster, process, 2), ingest_rows(cluster, "t", tables[1], expected_status=2):
        assert "1970-01-03" in response["error"]["message"]
    assert ingest_rows(cluster, "t", tables[0], "--batch-id", "first") == receipt | {"duplicate": True}
    wait_for_copies(cluster, 3)


def test_file_of_a_live_ingest_is_stored_again_only_under_a_new_explicit_id(cluster):
    table = generate_rows(5000, seed=3)
    processes = [start_ingest(cluster, "once", table) for _ in range(4)]
    assert sorted(process.wait() for process in processes) == [0, 2, 2, 2]
    (ingest,) = cluster.run_json("dataset", "describe", "once")["batches"]
    reordered = pa.concat_tables([table[77:], table[:77]])
    assert ingest["batch_id"] in ingest_rows(cluster, "once", reordered, expected_status=2)["error"]["message"]
    ingest_rows(cluster, "once", table, "--batch-id", "again")
    assert_dataset_equals(cluster, "once", [table, table])
    cluster.run_command("dataset", "undo", "once", "again")
    ingest_rows(cluster, "once", table, expected_status=2)
    cluster.run_command("dataset", "undo", "once", ingest["batch_id"])
    ingest_rows(cluster, "once", table)
    ingest_rows(cluster, "once", set_signs(table, -1))
    assert_dataset_equals(cluster, "once", [table, set_signs(table, -1)])


def test_repeated_ingest_restores_records_that_lost_every_copy(start_cluster):
    cluster = start_cluster(worker_count=4)
    table = generate_rows(50_000, seed=4)
    receipt = ingest_rows(cluster, "t", table, "--batch-id", "a", "--replicas", 2)
    segment = json.loads(send_request(cluster, "get", "/v1/datasets/t/segments")[1])["segments"][0]
    holder_ids = [f"worker-{index}" for index in segment["workers"]]
    for worker_id in holder_ids:
        cluster.kill_process(worker_id)
    for worker_id in holder_ids:
        restart_worker(cluster, worker_id)
    ingest_rows(cluster, "t", table[1:], "--batch-id", "a", expected_status=2)
    assert ingest_rows(cluster, "t", table, "--batch-id", "a")["sequence"] == receipt["sequence"]
    assert_dataset_equals(cluster, "t", [table])
    wait_for_copies(cluster, 2)
    assert cluster.run_json("dataset", "undo", "t", "a")["removed_record_count"] == len(table)


def test_snapshot_keeps_only_the_files_that_it_can_read(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(10_000, seed) for seed in range(3)]
    ingest_rows(cluster, "held", tables[0], "--batch-id", "visible")
    wait_for_copies(cluster, 3)
    visible_files = list_segment_files(cluster)
    ingest_rows(cluster, "other", tables[1])
    path = cluster.set_failpoint("export.before_fetch", "once pause")
    job = {"name": "all", "kind": "sort", "dataset": "held", "key": ["time"]}
    process = cluster.start_batch([job], cluster.create_path())
    cluster.wait_for_failpoint(path)
    ingest_rows(cluster, "held", tables[2])
    for dataset in ("held", "other"):
        cluster.run_command("dataset", "drop", dataset)
    wait_until(lambda: list_segment_files(cluster) == visible_files, "only the snapshot's files remain", 20)
    process.send_signal(signal.SIGCONT)
    assert cluster.finish_batch(process)["jobs"][0]["result"]["record_count"] == len(tables[0])


@pytest.mark.parametrize("action", ["error", "crash"])
def test_net_compaction_leaves_no_sorted_copy_after_a_failure(start_cluster, action):
    cluster = start_cluster(coordinator_count=3 if action == "crash" else 1)
    configure_storage(cluster, upload_lease_seconds=5)  # For the files that a crashed leader has had written.
    table = generate_rows(20_000, seed=5)
    ingest_rows(cluster, "t", table)
    path = cluster.set_failpoint("rewrite.before_commit", f"once {action}")
    cluster.run_command("dataset", "compact", "t", "--net", expected_status=int(action == "error"))
    assert not path.exists()
    wait_until(lambda: cluster.run_json("storage", "status")["output_bytes"] == 0, "the sorted copy is deleted", 20)
    wait_for_copies(cluster, 3)
    assert_dataset_equals(cluster, "t", [table])


def test_expiry_folds_a_link_log_into_its_live_links(cluster):
    random = np.random.default_rng(1)
    events, live_links = [], set()
    for time in np.sort(random.integers(0, 10 * DAY_MS, 6000)):
        source = int(random.integers(400))
        link = (source, source + 1 + int(random.integers(2)))
        events.append((*link, time, -1 if link in live_links else 1))
        live_links ^= {link}
    sources, destinations, times, signs = map(np.array, zip(*events, strict=True))
    table = build_table(LINK_SCHEMA, {"src_device": sources, "dst_device": destinations, "time": times}, signs)
    late_events = select_from(table, 8)
    cluster.ingest_table("links", table[: len(table) - len(late_events)], LINK_SCHEMA, "--batch-id", "early")
    cluster.ingest_table("links", late_events, LINK_SCHEMA, "--batch-id", "late")
    job = {"name": "graph", "kind": "components", "dataset": "links", "columns": ["src_device", "dst_device"]}
    expected = cluster.run_checked_batch([job])["jobs"][0]["result"]
    for day, undoable_ids in [(3, ["late"]), (7, ["late"]), (11, [])]:
        expire_before(cluster, "links", day)
        result = cluster.run_batch([job])["jobs"][0]["result"]
        assert result == expected
        description = cluster.run_json("dataset", "describe", "links")
        # A link that is up keeps one folded event, and one that is down keeps two.
        last_signs = {(source, destination): sign for source, destination, time, sign in events if time < day * DAY_MS}
        folded_count = sum(1 if sign == 1 else 2 for sign in last_signs.values())
        assert description["record_count"] == folded_count + len(select_from(table, day))
        assert [ingest["batch_id"] for ingest in description["batches"] if ingest["can_be_undone"]] == undoable_ids


def test_link_log_keeps_a_late_event_below_its_watermark(cluster):
    def ingest_events(sources, days, signs):
        columns = {"src_device": sources, "dst_device": np.add(sources, 1), "time": np.multiply(days, DAY_MS)}
        return cluster.ingest_table("late-links", build_table(LINK_SCHEMA, columns, signs), LINK_SCHEMA)

    ingest_events([1, 3], [0, 9], [1, 1])
    expire_before(cluster, "late-links", 5)
    assert ingest_events([1, 5], [2, 9], [-1, 1])["expired_record_count"] == 0
    cluster.run_checked_batch(
        [{"name": "graph", "kind": "components", "dataset": "late-links", "columns": ["src_device", "dst_device"]}]
    )
    ingest_events([1, 1], [3, 4], [1, -1])
    assert expire_before(cluster, "late-links", 6)["removed_record_count"] == 2


@pytest.mark.parametrize("first_column", ["src_device", "time"])
def test_a_folded_link_log_can_be_netted(cluster, first_column):
    dataset, schema = f"folded-{first_column}", {first_column: LINK_SCHEMA[first_column]} | LINK_SCHEMA
    columns = {"src_device": [1, 3, 3], "dst_device": [2, 4, 4], "time": [0, 9 * DAY_MS, 9 * DAY_MS]}
    cluster.ingest_table(dataset, build_table(schema, columns, [1, 1, -1]), schema)
    expire_before(cluster, dataset, 5)
    assert cluster.run_json("dataset", "compact", dataset, "--net")["removed_record_count"] == 2
    result = cluster.run_command("totals", dataset, "--group-by", "src_device,dst_device", "--output", "-")
    assert result.stdout.splitlines()[1:] == ["1,2,1"]


def test_ingest_whose_holders_died_fails_before_the_replication_timeout(start_cluster):
    cluster = start_cluster(worker_count=5)
    table = generate_rows(100, seed=6)
    process = start_paused_ingest(cluster, "t", table, "--batch-id", "a")
    for worker_id in cluster.list_process_ids("worker"):
        if list_segment_files(cluster, worker_id):
            cluster.kill_process(worker_id)
    wait_until(
        lambda: sum(worker["is_up"] for worker in cluster.run_json("storage", "status")["workers"]) == 3,
        "the leader sees both holders down",
    )
    process.send_signal(signal.SIGCONT)
    process.wait(timeout=45)
    ingest_rows(cluster, "t", table, "--batch-id", "a")
    assert_dataset_equals(cluster, "t", [table])


def test_a_worker_that_reports_late_to_a_new_leader_deletes_released_output(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    ingest_rows(cluster, "t", generate_rows(20_000, seed=5))
    wait_for_copies(cluster, 3)
    dataset_files = set(list_segment_files(cluster))
    report = cluster.run_batch([{"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]}])
    wait_until(lambda: set(list_segment_files(cluster, "worker-2")) - dataset_files, "worker-2 has stored output")
    cluster.pause_process("worker-2")
    cluster.kill_process(cluster.wait_for_leader())
    cluster.run_command("batch", "delete", report["batch_id"])
    wait_until(
        lambda: all(dataset_files.issuperset(list_segment_files(cluster, name)) for name in ("worker-0", "worker-1")),
        "the other workers delete the output",
    )
    cluster.resume_process("worker-2")
    wait_until(lambda: set(list_segment_files(cluster)) == dataset_files, "worker-2 deletes the output", 45)
    assert not list_segment_files(cluster, directory="quarantine")
