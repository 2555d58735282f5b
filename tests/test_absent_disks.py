"""An absent disk is neither empty nor lost, and a damaged or partial copy does not displace a complete one."""

import contextlib
import shutil
import subprocess
import time

import pytest
from support.cluster import wait_until
from support.commands import try_finish_command
from support.disks import (
    UNSHARE,
    fill_disk,
    get_mounted_directory,
    has_mount_namespaces,
    hide_data_directory,
    inject_system_call_fault,
    mount_small_disks,
    resize_disk,
)
from support.storage import (
    SCHEMA,
    assert_dataset_equals,
    configure_storage,
    generate_rows,
    ingest_rows,
    kill_workers,
    list_groups,
    list_segment_files,
    read_if_present,
    restart_worker,
)
from test_several_disks import assert_first_worker_has, get_disks, ingest_tables, wait_for_all_copies, wait_for_disk

TWO_DISKS = ["--disks", 2]
DISK_NAMES = ["disk-0", "disk-1"]


def start_with_empty_mounts(cluster, directories):
    """Run `cluster up` with an empty tmpfs on each of `directories`, and return the completed process."""
    if not has_mount_namespaces():
        pytest.skip("cannot mount tmpfs in a user namespace")
    script = 'while [ "$1" != -- ]; do mount -t tmpfs -o size=32m,mode=700 tmpfs "$1" || exit; shift; done; shift; "$@"'
    command = [*UNSHARE, "sh", "-c", script, "sh", *directories, "--", *cluster.build_command("cluster", "up")]
    return subprocess.run(command, env=cluster.environment, capture_output=True, text=True, check=False)


def compact_dataset(cluster, has_groups=True):
    """Compact dataset "t" until no later compaction changes it. With `has_groups`, merge its segments into groups."""
    if has_groups:
        configure_storage(cluster, groups_per_worker=1)

    def are_groups_final():
        sequences = {cluster.run_json("dataset", "compact", "t")["sequence"] for _ in range(2)}
        is_merged = any(group["segment_count"] > 1 for group in list_groups(cluster))
        return len(sequences) == 1 and (is_merged or not has_groups)

    wait_until(are_groups_final, "no compaction remains")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("has_groups", [False, True])
def test_a_restart_keeps_the_intact_one_of_two_copies(start_cluster, has_groups):
    cluster = start_cluster(2, options=TWO_DISKS)
    tables = ingest_tables(cluster, 12, row_count=18_000)
    compact_dataset(cluster, has_groups)
    directory = cluster.get_data_directory("worker-0")
    group_ids = {group["id"] for group in list_groups(cluster)}
    # Each disk holds the damaged copies once, so the outcome cannot depend on the order of the disks.
    for damaged_name, intact_name in [DISK_NAMES, DISK_NAMES[::-1]]:
        cluster.run_command("cluster", "stop", "worker-0")
        for kind in ("segments", "groups"):
            for source, destination in [DISK_NAMES, DISK_NAMES[::-1]]:
                for path in (directory / source / kind).iterdir():
                    if not (copy_path := directory / destination / kind / path.name).exists():
                        (shutil.copytree if path.is_dir() else shutil.copy)(path, copy_path)
        copies = [path for path in (directory / damaged_name).glob("[sg]*/*") if path.stem in group_ids]
        assert len(copies) == len(group_ids)
        expected_contents = {}
        for copy_path in copies:
            path = min(copy_path.glob("*.segment")) if copy_path.is_dir() else copy_path
            content = path.read_bytes()
            expected_contents[directory / intact_name / path.relative_to(directory / damaged_name)] = content
            path.write_bytes(content[:500] + b"damaged" + content[507:])
        cluster.start_process("worker-0")
        wait_until(
            lambda: sum(path.stem in group_ids for path in directory.glob("disk-*/[sg]*/*")) == len(group_ids),
            "no duplicate remains",
        )
        assert [path for path, content in expected_contents.items() if read_if_present(path) != content] == []
    cluster.wait_until_healthy()
    restart_worker(cluster, "worker-1")
    assert_dataset_equals(cluster, "t", tables)


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_host_does_not_take_its_unmounted_disks_for_empty_ones(deployment, tmp_path, is_linked):
    mount_points = [tmp_path / name for name in ("a", "b")]
    for path in mount_points:
        path.mkdir()
    disks = ",".join(f"{path}/tercet" for path in mount_points)
    deployment.run_init(["1", f"2 disks={disks}"], "--memory", "64MiB")
    deployment.start_host(1)
    host = deployment.copy_host(2)
    if is_linked:
        (host.cluster_directory / "data").mkdir(exist_ok=True)
        (host.cluster_directory / "data/worker-1").symlink_to(mount_points[0] / "tercet")
    process = start_with_empty_mounts(host, mount_points)
    assert process.returncode == 0, process.stderr
    deployment.run_command("cluster", "wait")
    ingest_tables(deployment, 2)
    host.stop_cluster()
    host.run_command("cluster", "up", expected_status=None)

    def read_worker_detail():
        return deployment.get_process("worker-1")["detail"]

    def list_written_paths():
        return [path for mount_point in mount_points for path in mount_point.iterdir()]

    wait_until(lambda: list_written_paths() or "disk has failed" in read_worker_detail(), "the disks are probed")
    assert list_written_paths() == []
    assert f"no file system is mounted at {mount_points[0]}" in read_worker_detail()


@pytest.mark.parametrize("has_records", [False, True])
def test_a_mount_that_hides_copies_is_no_empty_disk(start_cluster, has_records):
    cluster = start_cluster(2, options=TWO_DISKS)
    tables = ingest_tables(cluster, 4 if has_records else 0)
    directory = cluster.get_data_directory("worker-0") / "disk-0"
    cluster.stop_cluster()
    process = start_with_empty_mounts(cluster, [directory])
    assert process.returncode == 0, process.stderr
    cluster.get_status()
    disk = wait_until(lambda: get_disks(cluster).get("disk-0"), "worker-0 reports its disks")
    assert disk["state"] == ("failed" if has_records else "up")
    if has_records:
        assert f"the file system at {directory} hides the files" in disk["error"]
        (get_mounted_directory(cluster, "worker-0") / "disk-0/identity").touch()
        wait_for_disk(cluster, "disk-0", state="up")
        assert_first_worker_has(cluster, tables)


def store_forgotten_files(cluster):
    """Ingest files whose registry entries are in shards on the workers' disk-1. Return the ingest's arguments."""
    configure_storage(cluster, index_buffer_entry_count=4, batch_retention_seconds=1)
    spool = cluster.create_path()
    spool.mkdir()
    arguments = ["ingest", "t", spool, "--skip-stored", "--schema", cluster.write_schema(SCHEMA)]
    with contextlib.ExitStack() as stack:
        for worker_id in cluster.list_process_ids("worker"):
            stack.enter_context(hide_data_directory(cluster, worker_id, "disk-0"))
        wait_until(lambda: count_failed_disks(cluster) == 2, "each disk-0 has failed")
        for seed in range(30):
            path = cluster.write_table(generate_rows(10, seed))
            path.rename(spool / path.name)
        assert cluster.run_json(*arguments)["record_count"] == 300
        wait_until(lambda: not cluster.run_json("dataset", "describe", "t")["batches"], "the ingest is forgotten")
        segment_ids = {group["id"] for group in list_groups(cluster)}
        directory = cluster.get_data_directory("worker-0") / "disk-1/segments"
        wait_until(lambda: sum(path.stem not in segment_ids for path in directory.iterdir()) >= 3, "shards are stored")
        cluster.wait_until_healthy()
    wait_until(lambda: count_failed_disks(cluster) == 0, "each disk-0 is up")
    return arguments


def count_failed_disks(cluster):
    workers = cluster.run_json("storage", "status")["workers"]
    return sum(disk["state"] == "failed" for worker in workers for disk in worker["disks"])


def read_coordinator_log(cluster):
    return (cluster.cluster_directory / "logs/coordinator-0.log").read_text()


def test_the_file_registry_returns_with_its_disks(start_cluster):
    cluster = start_cluster(2, options=TWO_DISKS)
    arguments = store_forgotten_files(cluster)
    with hide_data_directory(cluster, "worker-0", "disk-1"), hide_data_directory(cluster, "worker-1", "disk-1"):
        wait_until(lambda: count_failed_disks(cluster) == 2, "each disk-1 has failed")
        time.sleep(13)  # Longer than the leader takes to confirm a loss.
    wait_until(lambda: count_failed_disks(cluster) == 0, "each disk-1 is up")
    cluster.wait_until_healthy()
    assert "index_shard_discarded" not in read_coordinator_log(cluster)
    report = cluster.run_json(*arguments)
    assert (report["skipped_file_count"], report["record_count"]) == (30, 0)


def test_lost_shards_are_discarded_once_their_disks_are_replaced(start_cluster):
    cluster = start_cluster(2, options=TWO_DISKS)
    store_forgotten_files(cluster)
    cluster.stop_cluster()
    for directory in cluster.cluster_directory.glob("data/worker-*/disk-1"):
        shutil.rmtree(directory)
        directory.mkdir()
    cluster.run_command("cluster", "up")
    wait_until(lambda: "index_shard_discarded" in read_coordinator_log(cluster), "a lost shard is discarded")


def store_only_copies(cluster):
    """Ingest tables whose only copies are on disk-1 of worker-0, and stop the cluster. Return the tables."""
    tables = ingest_tables(cluster, 4)
    cluster.wait_until_healthy()
    cluster.stop_cluster()
    for worker_id in ("worker-1", "worker-2"):
        for path in cluster.get_data_directory(worker_id).glob("disk-*/segments/*"):
            path.unlink()
    directory = cluster.get_data_directory("worker-0")
    for path in directory.glob("disk-0/segments/*"):
        path.rename(directory / "disk-1/segments" / path.name)
    return tables


def test_a_worker_whose_failed_disk_has_the_last_copies_is_not_removed(start_cluster):
    cluster = start_cluster(3, options=TWO_DISKS)
    tables = store_only_copies(cluster)
    directory = cluster.get_data_directory("worker-0")
    with contextlib.ExitStack() as stack:
        with hide_data_directory(cluster, "worker-0", "disk-1"):
            cluster.run_command("cluster", "up")
            wait_for_disk(cluster, "disk-1", state="failed")
            process = cluster.start_command("cluster", "decommission", "worker-0")
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=6)
            # The worker reports the disk's return well before its files.
            paths = [directory / "disk-0/segments"]
            stack.enter_context(inject_system_call_fault(cluster, "worker-0", "getdents64", "delay_enter=1s", paths))
        cluster.finish_command(process)
    assert_dataset_equals(cluster, "t", tables)


def test_a_disk_that_returns_during_an_inventory_keeps_its_worker(start_cluster):
    cluster = start_cluster(3, options=TWO_DISKS)
    tables = store_only_copies(cluster)
    paths = [cluster.get_data_directory("worker-0") / "disk-0/segments"]
    with contextlib.ExitStack() as stack:
        with hide_data_directory(cluster, "worker-0", "disk-1"):
            cluster.run_command("cluster", "up")
            wait_for_disk(cluster, "disk-1", state="failed")
            process = cluster.start_command("cluster", "decommission", "worker-0")
            wait_until(lambda: cluster.get_process("worker-0")["is_draining"], "the drain starts")
            stack.enter_context(
                inject_system_call_fault(cluster, "worker-0", "getdents64", "delay_enter=2500ms", paths)
            )
            cluster.kill_process("coordinator-0")
            cluster.start_process("coordinator-0")
            wait_for_disk(cluster, "disk-1", state="failed")  # The response to this report starts the inventory.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(timeout=12)
    cluster.finish_command(process)
    assert_dataset_equals(cluster, "t", tables)


def test_a_decommission_waits_until_segments_without_a_copy_are_removed(start_cluster):
    """No report shows these copies, and no disk has failed."""
    cluster = start_cluster(3, options=TWO_DISKS)
    store_only_copies(cluster)
    for path in cluster.get_data_directory("worker-0").glob("disk-1/segments/*"):
        path.rename(path.parents[1] / "quarantine" / path.name)
    cluster.run_command("cluster", "up")
    process = cluster.start_command("cluster", "decommission", "worker-0")
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(timeout=8)
    cluster.run_command("dataset", "drop", "t")
    assert "segments have no copy that is up" in cluster.finish_command(process).stderr


def test_a_forced_decommission_ends_beside_lost_segments_and_moves_the_others(start_cluster):
    cluster = start_cluster(3, options=TWO_DISKS)
    ingest_rows(cluster, "lost", generate_rows(100, seed=0))
    cluster.wait_until_healthy()
    lost_paths = list(cluster.cluster_directory.glob("data/worker-*/disk-*/segments/*"))
    tables = store_only_copies(cluster)
    for name in {path.name for path in lost_paths}:
        (cluster.get_data_directory("worker-0") / "disk-1/segments" / name).unlink()
    cluster.run_command("cluster", "up")
    result = try_finish_command(cluster.start_command("cluster", "decommission", "worker-0", "--force"), 60)
    assert result.returncode == 0, result.stderr
    assert_dataset_equals(cluster, "t", tables)


def test_a_forced_decommission_removes_the_dead_holders_of_a_lost_segment(start_cluster):
    cluster = start_cluster(6)
    ingest_rows(cluster, "lost", generate_rows(100, seed=0), "--replicas", 2)
    cluster.wait_until_healthy()
    holder_ids = [name for name in cluster.list_process_ids("worker") if list_segment_files(cluster, name)]
    kill_workers(cluster, holder_ids)
    result = try_finish_command(cluster.start_command("cluster", "decommission", *holder_ids, "--force"), 60)
    assert result.returncode == 0, result.stderr
    assert not set(holder_ids) & set(cluster.list_process_ids("worker"))


def test_a_forced_decommission_waits_for_segments_that_become_unavailable_later(start_cluster):
    cluster = start_cluster(3)
    old_ids = cluster.list_process_ids("worker")
    ingest_rows(cluster, "lost", generate_rows(10, seed=0))
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "down")
    for path in cluster.cluster_directory.glob("data/worker-*/segments/*.segment"):
        path.unlink()
    cluster.run_command("cluster", "up")
    tables = ingest_tables(cluster, 12, row_count=18_000)
    wait_until(lambda: cluster.get_status()["under_replicated_segment_count"] == 1, "only one segment lacks copies")
    configure_storage(cluster, repair_bytes_per_second=1000)
    cluster.run_command("cluster", "up", "--workers", 6)
    cluster.get_status()

    process = cluster.start_command("cluster", "decommission", *old_ids, "--force")
    while "segments remain to be moved" not in (line := process.stderr.readline()):
        assert line, "the drain has ended"
    cluster.pause_processes(old_ids)
    configure_storage(cluster, repair_bytes_per_second=0)
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(timeout=20)
    for worker_id in old_ids:
        cluster.resume_process(worker_id)
    assert "this --force covers only 1" in cluster.finish_command(process).stderr
    assert_dataset_equals(cluster, "t", tables)


def test_a_throttled_copy_of_the_previous_leader_does_not_delay_a_decommission(start_cluster):
    cluster = start_cluster(3, coordinator_count=3)
    old_ids = cluster.list_process_ids("worker")
    tables = ingest_tables(cluster, 12, row_count=18_000)
    cluster.wait_until_healthy()
    configure_storage(cluster, repair_bytes_per_second=1000)
    cluster.run_command("cluster", "up", "--workers", 6)
    cluster.get_status()
    process = cluster.start_command("cluster", "decommission", *old_ids)
    while "segments remain to be moved" not in (line := process.stderr.readline()):
        assert line, "the drain has ended"
    cluster.kill_process(cluster.wait_for_leader())
    configure_storage(cluster, repair_bytes_per_second=0)
    result = try_finish_command(process, 90)
    assert result.returncode == 0, result.stderr
    assert_dataset_equals(cluster, "t", tables)


def test_a_partial_copy_moves_to_a_disk_with_space_for_its_group(start_cluster):
    cluster = start_cluster(2, options=TWO_DISKS)
    tables = ingest_tables(cluster, 12, row_count=18_000)
    compact_dataset(cluster)
    group = max(list_groups(cluster), key=lambda group: group["segment_count"])
    mount_small_disks(cluster, ["worker-0"], "16m", DISK_NAMES)
    directory = get_mounted_directory(cluster, "worker-0")
    (group_directory,) = directory.glob(f"disk-*/groups/{group['id']}.group")
    # Files that the compaction has replaced would free space after fill_disk, and the copy would be completed in place.
    wait_for_all_copies(cluster)
    wait_until(lambda: not list(directory.glob("disk-*/trash/*")), "the replaced groups are freed")
    kill_workers(cluster, ["worker-1"])  # No copy can start until the disk is filled.
    for path in sorted(group_directory.glob("*.segment"))[1:]:
        path.unlink()
    # The disk is above its reserve of 2%, but by less than one member.
    fill_disk(cluster, "worker-0", (16 << 20) // 50 + (64 << 10), group_directory.parent.parent.name)
    configure_storage(cluster, scrub_interval_seconds=1)
    wait_until(
        lambda: next(entry for entry in list_groups(cluster) if entry["id"] == group["id"])["workers"] in ([], [1]),
        "the copy of worker-0 is partial",
    )
    cluster.start_process("worker-1")
    wait_until(lambda: not group_directory.exists(), "the partial copy is replaced", timeout_seconds=60)
    assert_first_worker_has(cluster, tables)


def test_substitute_copies_take_the_headroom_after_a_long_outage(start_cluster):
    cluster = start_cluster(4)
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "16m")
    tables = ingest_tables(cluster, 8, row_count=150_000)
    cluster.wait_until_healthy()
    stored_sizes = [worker["stored_bytes"] for worker in cluster.run_json("storage", "status")["workers"]]
    for worker_id, stored_bytes in zip(worker_ids[:3], stored_sizes, strict=False):
        # With a copy of everything, the disk has more than its reserve free, but less than 10%.
        fill_disk(cluster, worker_id, sum(stored_sizes) // 3 - stored_bytes + 700_000)
    kill_workers(cluster, ["worker-3"])
    configure_storage(cluster, repair_grace_seconds=1)
    wait_until(
        lambda: all({0, 1, 2} <= set(group["workers"]) for group in list_groups(cluster)),
        "each remaining worker has every group",
        timeout_seconds=60,
    )
    resize_disk(cluster, "worker-2", "128m")  # The check's sort needs scratch space.
    for worker_id in worker_ids[:2]:
        cluster.kill_process(worker_id)
    assert_dataset_equals(cluster, "t", tables)
