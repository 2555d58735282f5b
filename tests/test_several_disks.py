"""Workers with several disks: the loss of one costs only what it held."""

import concurrent.futures
import contextlib
import json
import shutil
import signal

import pytest
from support.cluster import wait_until
from support.daily_log import get_reuse_counts
from support.data import generate_flows, generate_links, load_nightly_jobs
from support.disks import (
    fill_disk,
    get_mounted_directory,
    hide_data_directory,
    inject_read_errors,
    inject_system_call_fault,
    mount_small_disks,
    run_in_mount_namespace,
)
from support.failpoint_gate import FailpointBarrier
from support.http_api import send_request
from support.storage import (
    assert_dataset_equals,
    configure_storage,
    finish_ingest,
    generate_rows,
    ingest_rows,
    read_if_present,
    restart_worker,
    start_paused_ingest,
)
from test_incremental_faults import check_report, start_with_summaries
from test_retry_charges import SORT, run_until_round

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

DISK_NAMES = [f"disk-{index}" for index in range(4)]
FOUR_DISKS = ["--disks", 4]


def get_disks(cluster):
    """Return the status of each disk of worker-0, by name."""
    disks = cluster.run_json("storage", "status")["workers"][0]["disks"]
    return {disk["path"].rpartition("/")[2]: disk for disk in disks}


def wait_for_disk(cluster, name, **expected):
    wait_until(lambda: expected.items() <= get_disks(cluster).get(name, {}).items(), f"{name} has {expected}")


def list_segment_names(cluster, disk_name="disk-*"):
    directory = get_mounted_directory(cluster, "worker-0")
    patterns = [f"{disk_name}/segments/*.segment", f"{disk_name}/groups/*/*.segment"]
    return sorted(path.name for pattern in patterns for path in directory.glob(pattern))


def wait_for_all_copies(cluster):
    """Wait until worker-0, of at most three workers, has exactly one copy of each segment."""

    def has_all_copies():
        segment_count = sum(dataset["segment_count"] for dataset in cluster.run_json("dataset", "list")["datasets"])
        names = list_segment_names(cluster)
        return len(names) == len(set(names)) == segment_count

    wait_until(has_all_copies, "worker-0 has one copy of each segment")
    cluster.wait_until_healthy()


def ingest_tables(cluster, count=8, row_count=1000, first_seed=0):
    tables = [generate_rows(row_count, first_seed + index) for index in range(count)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    return tables


def assert_first_worker_has(cluster, tables):
    """Check the copies of worker-0 in a cluster of two workers."""
    wait_for_all_copies(cluster)
    restart_worker(cluster, "worker-1")
    assert_dataset_equals(cluster, "t", tables)


def empty_disk(cluster, name):
    directory = cluster.get_data_directory("worker-0") / name
    directory.rename(cluster.create_path())
    directory.mkdir()


def test_a_worker_restarts_with_any_disk_failed_or_empty(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    tables = ingest_tables(cluster)
    assert all(list_segment_names(cluster, name) for name in DISK_NAMES)
    for index, name in enumerate(DISK_NAMES):
        directory = cluster.get_data_directory("worker-0") / name
        cluster.kill_process("worker-0")
        shutil.rmtree(directory)
        if index % 2 == 0:
            directory.touch()
        cluster.start_process("worker-0")
        wait_for_disk(cluster, name, state="failed")
        assert str(directory) in cluster.run_command("storage", "status").stdout
        assert "tercet_failed_disks 1\n" in send_request(cluster, "get", "/metrics")[1]
        tables += ingest_tables(cluster, 1, first_seed=100 + index)
        wait_for_all_copies(cluster)
        cluster.kill_process("worker-0")
        directory.unlink(missing_ok=True)
        directory.mkdir()
        cluster.start_process("worker-0")
        wait_for_disk(cluster, name, state="up", was_emptied=True)
    assert_first_worker_has(cluster, tables)


def test_a_returned_disk_leaves_no_duplicate(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    tables = ingest_tables(cluster)
    with hide_data_directory(cluster, "worker-0", "disk-0"):
        wait_for_disk(cluster, "disk-0", state="failed")
        wait_for_all_copies(cluster)
    wait_for_disk(cluster, "disk-0", state="up", was_emptied=False)
    assert_first_worker_has(cluster, tables)


def test_the_last_copies_return_with_their_disk(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    tables = ingest_tables(cluster)
    remaining_count = len(list_segment_names(cluster, "disk-[123]"))
    cluster.kill_process("worker-1")
    with inject_read_errors(cluster, "worker-0", [cluster.get_data_directory("worker-0") / "disk-0/identity"]):
        wait_until(
            lambda: cluster.run_json("storage", "status")["workers"][0]["segment_count"] == remaining_count,
            "only the copies on the other disks count",
        )
    assert_dataset_equals(cluster, "t", tables)


def test_a_receipt_for_a_failed_disk_is_void(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    table = generate_rows(1000, seed=1)
    process = start_paused_ingest(cluster, "t", table)
    (name,) = (name for name in DISK_NAMES if list_segment_names(cluster, name))
    with hide_data_directory(cluster, "worker-0", name):
        wait_for_disk(cluster, name, state="failed")
        process.send_signal(signal.SIGCONT)
        finish_ingest(cluster, process)
        cluster.kill_process("worker-1")
        assert_dataset_equals(cluster, "t", [table])


def test_a_stalled_disk_is_left_out(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    tables = ingest_tables(cluster)
    identity_path = cluster.get_data_directory("worker-0") / "disk-0/identity"
    with (
        inject_system_call_fault(cluster, "worker-0", "fsync,read", "delay_enter=1000s", [identity_path]) as tracer,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(tracer.kill)  # It cannot detach from the replaced process, whose exit waits for it.
        wait_for_disk(cluster, "disk-0", state="failed")
        tables += ingest_tables(cluster, 1, first_seed=100)
        cluster.wait_until_healthy()
    wait_for_disk(cluster, "disk-0", state="up")
    assert_first_worker_has(cluster, tables)


def test_groups_are_merged_across_disks(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    tables = ingest_tables(cluster, 12, row_count=18_000)
    cluster.wait_until_healthy()
    configure_storage(cluster, groups_per_worker=1)
    directory = cluster.get_data_directory("worker-0")

    def are_groups_final():
        sequences = {cluster.run_json("dataset", "compact", "t")["sequence"] for _ in range(2)}
        return len(sequences) == 1 and list(directory.glob("disk-*/groups/*"))

    wait_until(are_groups_final, "groups form, and no compaction remains")
    wait_for_all_copies(cluster)
    name = next(directory.glob("disk-*/groups/*")).parent.parent.name
    empty_disk(cluster, name)
    wait_for_disk(cluster, name, state="up", was_emptied=True)
    assert_first_worker_has(cluster, tables)


def test_full_read_only_unmounted_and_replaced_file_systems(start_cluster):
    cluster = start_cluster(2, options=FOUR_DISKS)
    mount_small_disks(cluster, ["worker-0"], "16m", DISK_NAMES)
    directory = cluster.get_data_directory("worker-0")

    def wait_for_total_bytes(expected_bytes):
        wait_until(
            lambda: cluster.run_json("storage", "status")["workers"][0]["total_disk_bytes"] == expected_bytes,
            f"worker-0 has total_disk_bytes={expected_bytes}",
        )

    wait_for_total_bytes(64 << 20)
    tables = ingest_tables(cluster)
    fill_disk(cluster, "worker-0", subdirectory="disk-1")
    run_in_mount_namespace(cluster, "worker-0", "umount", "--lazy", directory / "disk-0")
    run_in_mount_namespace(cluster, "worker-0", "mount", "-o", "bind,ro", *[directory / "disk-2"] * 2)
    wait_for_disk(cluster, "disk-0", state="failed", error=f"no file system is mounted at {directory}/disk-0")
    wait_for_disk(cluster, "disk-1", state="full")
    wait_for_disk(cluster, "disk-2", state="read_only")
    wait_for_total_bytes(32 << 20)
    wait_for_all_copies(cluster)
    assert not list((directory / "disk-0").iterdir())
    run_in_mount_namespace(cluster, "worker-0", "mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory / "disk-0")
    wait_for_disk(cluster, "disk-0", state="up", was_emptied=True)
    tables += ingest_tables(cluster, 10, first_seed=100)
    assert 7 <= len(list_segment_names(cluster, "disk-0")) <= 9  # It has four fifths of the free space.
    assert_first_worker_has(cluster, tables)


def test_the_catalog_is_recovered_without_the_first_disks(start_cluster):
    cluster = start_cluster(3, options=FOUR_DISKS)
    ingest_tables(cluster, 2)
    cluster.stop_cluster()
    for process_id in ("metadata-0", "coordinator-0"):
        cluster.replace_data_directory(process_id)
    for path in cluster.cluster_directory.glob("data/worker-*/disk-0"):
        shutil.rmtree(path)
    cluster.run_command("cluster", "recover")
    assert cluster.run_json("dataset", "describe", "t")["record_count"] == 2000


@contextlib.contextmanager
def inject_disk_fault(cluster, fault, name):
    if fault == "failed":
        with hide_data_directory(cluster, "worker-0", name):
            yield
    else:
        empty_disk(cluster, name) if fault == "emptied" else fill_disk(cluster, "worker-0", subdirectory=name)
        yield


@pytest.mark.parametrize(
    ("fault", "failpoint_name"),
    [("failed", "exchange.before_serve"), ("emptied", "task.scan.after_claim"), ("full", "task.scan.after_claim")],
)
def test_a_disk_fault_during_ingest_and_the_nightly_aborts_nothing(start_cluster, fault, failpoint_name):
    cluster = start_cluster(3, options=FOUR_DISKS)
    if fault == "full":
        mount_small_disks(cluster, ["worker-0"], "128m", DISK_NAMES)
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.ingest_table("links", generate_links(), EDGE_SCHEMA)
    cluster.wait_until_healthy()
    rebalancing_path = cluster.set_failpoint("scan.skip_rebalancing", "enable")  # worker-0 must keep a unit.
    failpoint = cluster.set_failpoint(failpoint_name, "once sleep 500", "worker-0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        batch = executor.submit(cluster.run_checked_batch, load_nightly_jobs()[::9])
        cluster.wait_for_failpoint(failpoint)
        rebalancing_path.unlink()
        with inject_disk_fault(cluster, fault, "disk-0"):
            tables = ingest_tables(cluster, 4)
            assert {job["state"] for job in batch.result()["jobs"]} == {"succeeded"}
            wait_for_all_copies(cluster)
            assert_dataset_equals(cluster, "t", tables)


def test_the_shuffle_output_of_a_failed_disk_is_recomputed(start_cluster):
    cluster = start_cluster(2, "32MiB", options=FOUR_DISKS)
    cluster.ingest_table("flows", generate_flows(1_000_000), FLOW_SCHEMA)
    cluster.ignore_host_stalls()  # worker-0 must get units and keep them, and so write a file.
    process, round_gate = run_until_round(cluster, SORT, 1)
    gate = FailpointBarrier(cluster, "task.round.before_start")  # No reader may notice the fault before the worker.
    round_gate.release_thread()
    gate.wait_for_thread()
    directory = cluster.get_data_directory("worker-0")
    path = max(directory.glob("disk-*/scratch/*.chunks"), key=lambda path: len(read_if_present(path) or b""))
    with hide_data_directory(cluster, "worker-0", path.parent.parent.name):
        wait_for_disk(cluster, path.parent.parent.name, state="failed")
        for _ in range(2):  # The next poll that starts reports the lost outputs.
            cluster.wait_for_failpoint(cluster.set_failpoint("worker.after_poll", "once sleep 0", "worker-0"))
        gate.release_thread()
        report = cluster.finish_batch(process)
        output_directory = cluster.create_path()
        cluster.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory / SORT["name"])
    cluster.oracle.check_batch([SORT], report, output_directory)
    assert "missing or corrupt" not in (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


def test_summaries_are_spread_and_survive_an_emptied_disk(start_cluster):
    log, jobs = start_with_summaries(start_cluster, worker_count=2, options=FOUR_DISKS)
    log.cluster.run_batch(jobs)
    directory = log.cluster.get_data_directory("worker-0")
    names = {path.relative_to(directory).parts[0] for path in directory.glob("disk-*/summaries/*/*")}
    assert len(names) > 1
    empty_disk(log.cluster, min(names))
    wait_for_disk(log.cluster, min(names), state="up", was_emptied=True)
    report = log.cluster.run_batch(jobs)
    assert set(get_reuse_counts(report).values()) == {(4000, 0)}
    check_report(log, jobs, report)


def test_a_single_disk_worker_gets_further_disks(start_cluster):
    cluster = start_cluster(2)
    tables = ingest_tables(cluster, 2)
    cluster.stop_cluster()
    failpoint = cluster.set_failpoint("disk.after_moved_file", "once crash")
    cluster.run_command("cluster", "up", *FOUR_DISKS, expected_status=None)
    cluster.wait_for_failpoint(failpoint)
    cluster.run_command("cluster", "up")
    assert len(list_segment_names(cluster, "disk-0")) == 2
    tables += ingest_tables(cluster, first_seed=100)
    assert list(get_disks(cluster)) == DISK_NAMES
    assert all(list_segment_names(cluster, name) for name in DISK_NAMES)
    assert (
        "--disks=3 is below the 4 disks" in cluster.run_command("cluster", "up", "--disks", 3, expected_status=2).stderr
    )
    assert_first_worker_has(cluster, tables)


def test_a_deployed_worker_keeps_its_data_beside_new_disks(deployment, tmp_path):
    deployment.run_init("12", "--memory", "64MiB")
    for number in (1, 2):
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    tables = ingest_tables(deployment, 1)
    deployment.run_init([f"{number} disks={tmp_path}/{number}/a,{tmp_path}/{number}/b/" for number in (1, 2)])
    for number in (1, 2):
        deployment.hosts[number].stop_cluster()
    for number in (1, 2):
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    tables += ingest_tables(deployment, 6, first_seed=100)
    assert list(get_disks(deployment)) == ["a", "b", "worker-0"]
    assert all(list((tmp_path / f"1/{name}/segments").iterdir()) for name in "ab")
    assert_dataset_equals(deployment, "t", tables)


def test_the_disks_of_a_host_stay_with_their_workers(deployment):
    def list_worker_disks():
        processes = json.loads((deployment.cluster_directory / "cluster.json").read_text())["processes"]
        return [process["disks"] for process in processes if process["role"] == "worker"]

    deployment.run_init(["1 disks=/a,/b,/c workers=2", "2 disks=/a,/b"], "--memory", "64MiB")
    deployment.run_init(["1 workers=2 disks=/d,/c,/b,/e", "2 disks=/a,/b"])
    expected_disks = [["/c", "/d"], ["/b", "/e"], ["/a", "/b"]]
    assert list_worker_disks() == expected_disks
    for first_disks, second_disks, message in [
        ("", "disks=/a,/b", "lacks disks="),
        ("disks=/c,/d", "disks=/a,/b", "leaves no disk for worker-1"),
        ("disks=/b,/c", "disks=/a", "removes disks of both"),
        ("disks=", "", "lists no path"),
        ("disks=/a,b", "", "not an absolute path"),
        ("disks=/a,", "", "not an absolute path"),
        ("disks=/a,/a/", "", "overlap"),
        ("disks=/a/b,/a", "", "overlap"),
        ("disks=/a disks=/b", "", "is not"),
    ]:
        assert message in str(deployment.run_init([f"1 {first_disks}", f"2 {second_disks}"], expected_status=2))
    assert list_worker_disks() == expected_disks
