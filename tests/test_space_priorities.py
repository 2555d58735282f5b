"""New records and jobs get disk space before substitute copies, surplus copies and quarantined files."""

import contextlib
import os
import shutil
import subprocess
import time

from support.cluster import wait_until
from support.data import generate_flows, generate_links, load_nightly_jobs
from support.disks import fill_disk, get_mounted_directory, mount_small_disks
from support.failpoint_gate import FailpointGate
from support.storage import (
    assert_dataset_equals,
    build_sort_job,
    configure_storage,
    count_copies,
    count_rows,
    generate_rows,
    ingest_rows,
    kill_workers,
    list_groups,
    list_segment_files,
    read_parts,
    wait_for_copies,
)

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA


def measure_used_share(cluster, worker_ids):
    usages = [shutil.disk_usage(get_mounted_directory(cluster, worker_id)) for worker_id in worker_ids]
    return sum(usage.used for usage in usages) / sum(usage.total for usage in usages)


def restart_on_small_disks(cluster):
    """Start the stopped processes in the namespace of worker-0, which has all disks of mount_small_disks."""
    namespace = ["nsenter", f"--target={cluster.get_pid('worker-0')}", "--user", "--mount", "--preserve-credentials"]
    subprocess.run([*namespace, *cluster.build_command("cluster", "up")], env=cluster.environment, check=True)
    cluster.get_status()


def start_blocked_sort(cluster, dataset, failpoint):
    """Start a sort that waits at `failpoint`. The returned function finishes it, and returns its rows."""
    gate, output_directory = FailpointGate(cluster, failpoint), cluster.create_path()
    client = cluster.start_batch([build_sort_job(dataset)], output_directory)
    gate.wait_for_thread()

    def finish_sort():
        gate.release_thread()
        cluster.finish_batch(client)
        return count_rows(read_parts(output_directory / "all"))

    return finish_sort


def read_leader_log(cluster):
    return (cluster.cluster_directory / f"logs/{cluster.wait_for_leader()}.log").read_text()


def test_a_busy_cluster_rebalances_and_deletes_surplus_copies(start_cluster):
    cluster = start_cluster(3)
    tables = [generate_rows(1000, seed) for seed in range(16)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    wait_for_copies(cluster, 3)
    finish_sort = start_blocked_sort(cluster, "t", "round.before_open")
    cluster.run_command("cluster", "up", "--workers", 4)
    cluster.get_status()
    wait_until(lambda: list_segment_files(cluster, "worker-3"), "the new worker gets copies")
    wait_for_copies(cluster, 3)
    assert finish_sort() == count_rows(tables)


def test_a_scan_keeps_only_the_surplus_copies_that_it_reads(start_cluster):
    cluster = start_cluster(4)
    tables = [generate_rows(1000, seed) for seed in range(16)]
    for dataset in ("t", "other"):
        for table in tables:
            ingest_rows(cluster, dataset, table)
        if dataset == "t":
            scanned_names = set(count_copies(cluster))
    wait_for_copies(cluster, 3)
    configure_storage(cluster, repair_grace_seconds=1)
    kill_workers(cluster, ["worker-3"])
    wait_for_copies(cluster, 3, ["worker-0", "worker-1", "worker-2"])
    configure_storage(cluster, repair_grace_seconds=600)
    # The one task of the scan is on worker-0, and includes its substitute copies.
    for worker_id in ("worker-1", "worker-2"):
        cluster.kill_process(worker_id)
    wait_until(
        lambda: sum(worker["is_up"] for worker in cluster.run_json("storage", "status")["workers"]) == 1,
        "the leader detects the crashes",
    )
    cluster.set_failpoint("scan.skip_rebalancing", "enable")
    finish_sort = start_blocked_sort(cluster, "t", "task.scan.before_start")
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()

    def are_other_copies_deleted():
        return all(count == 3 for name, count in count_copies(cluster).items() if name not in scanned_names)

    wait_until(are_other_copies_deleted, "the other dataset has no surplus copy")
    assert scanned_names <= set(count_copies(cluster, ["worker-0"]))
    assert finish_sort() == count_rows(tables)
    wait_for_copies(cluster, 3)
    assert not scanned_names <= set(count_copies(cluster, ["worker-0"]))
    assert "replica_suspected" not in read_leader_log(cluster)


def test_ingest_and_the_nightly_batch_work_through_a_rack_outage_on_disks_that_are_75_percent_full(start_cluster):
    cluster = start_cluster(6, "64MiB", options=["--racks", 3])
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "16m")
    jobs = load_nightly_jobs()

    def ingest_flows(record_count):
        cluster.ingest_table("flows", generate_flows(record_count, seed=len(cluster.commands)), FLOW_SCHEMA)

    ingest_flows(20_000)
    cluster.ingest_table("links", generate_links(4000), EDGE_SCHEMA)
    tables = []
    while (used_share := measure_used_share(cluster, worker_ids)) < 0.75:
        tables.append(generate_rows(250_000 if used_share < 0.65 else 40_000, seed=len(tables)))
        ingest_rows(cluster, "archive", tables[-1])
        cluster.wait_until_healthy()
    configure_storage(cluster, repair_grace_seconds=1)

    kill_workers(cluster, worker_ids[4:])
    wait_until(
        lambda: (
            "same_rack_copies_deferred" in read_leader_log(cluster)
            or measure_used_share(cluster, worker_ids[:4]) > 0.95
        ),
        "the repair runs out of space",
    )
    ingest_flows(10_000)
    cluster.run_checked_batch(jobs)
    ingest_flows(10_000)
    assert measure_used_share(cluster, worker_ids[:4]) < 0.85

    output_directory = cluster.create_path()
    gate = FailpointGate(cluster, "round.after_open")
    client = cluster.start_batch(jobs, output_directory)
    gate.wait_for_thread()
    restart_on_small_disks(cluster)
    gate.release_thread()
    cluster.oracle.check_batch(jobs, cluster.finish_batch(client), output_directory)
    ingest_flows(10_000)
    cluster.wait_until_healthy()
    cluster.run_checked_batch(jobs[:1])


def test_a_decommission_makes_the_copies_that_waited_for_headroom(start_cluster):
    cluster = start_cluster(4)
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "16m")
    tables = [generate_rows(150_000, seed) for seed in range(8)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    stored_sizes = [worker["stored_bytes"] for worker in cluster.run_json("storage", "status")["workers"]]
    for worker_id, stored_bytes in zip(worker_ids[:3], stored_sizes, strict=False):
        # With a copy of everything, the disk has more than its reserve free, but less than 10%.
        fill_disk(cluster, worker_id, sum(stored_sizes) // 3 - stored_bytes + 700_000)
    kill_workers(cluster, ["worker-3"])
    configure_storage(cluster, repair_grace_seconds=3)
    wait_until(lambda: "substitute_copies_deferred" in read_leader_log(cluster), "the repair runs out of space")
    assert cluster.get_status()["under_replicated_segment_count"] > 0
    cluster.run_command("cluster", "decommission", "worker-3")
    # The copies must be complete when the command returns.
    cluster.pause_processes(worker_ids[:3])
    names = {f"{group['id']}.segment" for group in list_groups(cluster)}
    dataset_bytes = cluster.run_json("dataset", "describe", "t")["size_bytes"]
    for worker_id in worker_ids[:3]:
        paths = get_mounted_directory(cluster, worker_id).glob("segments/*")
        assert sum(path.stat().st_size for path in paths if path.name in names) == dataset_bytes
    for worker_id in worker_ids[:3]:
        cluster.resume_process(worker_id)
    cluster.wait_until_healthy()

    def has_three_full_copies():
        size = cluster.run_json("dataset", "describe", "t")["size_bytes"]  # A compaction can have changed it.
        return [worker["stored_bytes"] for worker in cluster.run_json("storage", "status")["workers"]] == [size] * 3

    wait_until(has_three_full_copies, "each worker stores the whole dataset")
    for worker_id in worker_ids[:3]:
        (get_mounted_directory(cluster, worker_id) / "filler").unlink()
    totals = {"name": "totals", "kind": "totals", "dataset": "t", "sum": ["value"]}
    (row,) = cluster.run_batch([totals])["jobs"][0]["result"]["rows"]
    assert list(row.values()) == [8 * 150_000, str(sum(sum(table["value"].to_pylist()) for table in tables))]


def list_quarantine_sizes(cluster):
    return [worker["quarantine_bytes"] for worker in cluster.run_json("storage", "status")["workers"]]


def test_a_dataset_that_was_dropped_during_an_outage_leaves_its_space_to_new_records(start_cluster):
    cluster = start_cluster(3)
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "16m")
    ingest_rows(cluster, "dropped", generate_rows(1_000_000, seed=1))
    cluster.wait_until_healthy()
    kill_workers(cluster, ["worker-2"])
    cluster.run_command("dataset", "drop", "dropped")
    wait_until(lambda: measure_used_share(cluster, ["worker-0", "worker-1"]) < 0.2, "the files are deleted")
    cluster.kill_process(cluster.wait_for_leader())
    restart_on_small_disks(cluster)
    wait_until(lambda: list_quarantine_sizes(cluster)[2] > 0, "the new leader has the files quarantined")
    assert "QUARANTINE" in cluster.run_command("storage", "status").stdout
    ingest_rows(cluster, "t", generate_rows(1_000_000, seed=2))
    cluster.wait_until_healthy()


def test_a_full_disk_keeps_its_quarantine_while_a_segment_has_no_copy_that_is_up(start_cluster):
    cluster = start_cluster(3)
    mount_small_disks(cluster, ["worker-0"], "16m")
    tables = [generate_rows(1000, seed) for seed in range(12)]
    for table in tables:
        ingest_rows(cluster, "t", table, "--replicas", 2)
    path = get_mounted_directory(cluster, "worker-0") / "quarantine/00000000000000ff.segment"
    path.write_bytes(bytes(100_000))
    os.utime(path, (time.time() - 3600,) * 2)
    probe_path = path.with_name("probe")
    probe_path.touch()
    wait_until(lambda: list_quarantine_sizes(cluster) == [100_000, 0, 0], "the size is reported")
    kill_workers(cluster, ["worker-1", "worker-2"])

    def wait_for_measurements():
        for _ in range(2):
            os.truncate(probe_path, probe_path.stat().st_size + 1)
            wait_until(
                lambda: not path.exists() or list_quarantine_sizes(cluster)[0] == 100_000 + probe_path.stat().st_size,
                "the new size is reported",
            )

    wait_for_measurements()  # The worker has received a response since the crashes.
    fill_disk(cluster, "worker-0", free_bytes=50_000)
    wait_for_measurements()
    assert path.exists()
    cluster.run_command("cluster", "up")
    wait_until(lambda: list_quarantine_sizes(cluster) == [0, 0, 0], "the quarantine is emptied")
    assert not path.exists()
    (path.parents[1] / "filler").unlink()
    assert_dataset_equals(cluster, "t", tables)


def test_ingest_works_through_a_long_outage_of_one_of_four_racks(start_cluster):
    cluster = start_cluster(4, "64MiB", options=["--racks", 4])
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "64m")
    while (used_share := measure_used_share(cluster, worker_ids)) < 0.75:
        table = generate_rows(300_000 if used_share < 0.68 else 50_000, seed=len(cluster.commands))
        ingest_rows(cluster, "t", table)
        cluster.wait_until_healthy()
    configure_storage(cluster, repair_grace_seconds=1)
    kill_workers(cluster, worker_ids[3:])
    with contextlib.suppress(TimeoutError):  # The outage is long after 12 s.
        wait_until(lambda: measure_used_share(cluster, worker_ids[:3]) > 0.96, "the disks fill", timeout_seconds=25)
    # 3.6% of each disk, which does not fit between half of the headroom and the reserve.
    ingest_rows(cluster, "new", generate_rows(300_000, seed=0))
    assert cluster.run_json("dataset", "describe", "new")["record_count"] == 300_000


def test_ingest_works_through_a_long_outage_of_one_of_five_racks(start_cluster):
    cluster = start_cluster(5, "64MiB", options=["--racks", 5])
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "64m")
    while (used_share := measure_used_share(cluster, worker_ids)) < 0.74:
        row_count = 1_000_000 if used_share < 0.6 else 300_000 if used_share < 0.71 else 60_000
        ingest_rows(cluster, "t", generate_rows(row_count, seed=len(cluster.commands)))
        cluster.wait_until_healthy()
    configure_storage(cluster, repair_grace_seconds=1)
    kill_workers(cluster, worker_ids[4:])
    with contextlib.suppress(TimeoutError):  # 12 grace periods end after 12 s.
        wait_until(lambda: measure_used_share(cluster, worker_ids[:4]) > 0.95, "the disks fill", timeout_seconds=35)
    # Two copies take 6.6% of the remaining disks, which have 8% between the headroom and the reserve.
    ingest_rows(cluster, "new", generate_rows(1_100_000, seed=0))
    assert cluster.run_json("dataset", "describe", "new")["record_count"] == 1_100_000
