"""New records and jobs get disk space before substitute copies, surplus copies and quarantined files."""

import shutil
import subprocess

from support.cluster import wait_until
from support.data import generate_flows, generate_links, load_nightly_jobs
from support.disks import get_mounted_directory, mount_small_disks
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
    """Start a sort that waits at `failpoint`. Return a function that lets it finish, and returns its report and rows."""
    gate, output_directory = FailpointGate(cluster, failpoint), cluster.create_path()
    client = cluster.start_batch([build_sort_job(dataset)], output_directory)
    gate.wait_for_thread()

    def finish_sort():
        gate.release_thread()
        return cluster.finish_batch(client)["jobs"][0], count_rows(read_parts(output_directory / "all"))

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
    assert finish_sort()[1] == count_rows(tables)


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
    assert finish_sort()[1] == count_rows(tables)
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
        lambda: "same_rack_copies_deferred" in read_leader_log(cluster) or measure_used_share(cluster, worker_ids[:4]) > 0.95,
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
