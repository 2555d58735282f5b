"""A worker creates nothing below the mount point of a disk that is unmounted just before the creation."""

import pytest
from support.cluster import wait_until
from support.disks import hide_data_directory
from support.failpoint_gate import FailpointGate
from support.storage import assert_dataset_equals, generate_rows, ingest_rows

TABLES = [generate_rows(100, seed) for seed in range(2)]
JOB = {"name": "sum", "kind": "totals", "dataset": "t", "group_by": ["value"], "order_by": "count", "limit": 1}


def unmount_at_gate(cluster, gate, name, subdirectory=""):
    """Replace the disk of worker-0 by an empty directory, which is what an unmount does to its path."""
    mount_point = cluster.get_data_directory("worker-0") / subdirectory
    gate.wait_for_thread()
    # Without a real mount in its mount table, the worker would take the directory for a replaced disk.
    failpoint_path = cluster.set_failpoint("migration.before_identity", "error")
    with hide_data_directory(cluster, "worker-0", subdirectory) as hidden_directory:
        mount_point.mkdir()
        gate.release_thread()
        wait_until(lambda: (hidden_directory / name).exists() or any(mount_point.iterdir()), f"{name} is created")
        assert not list(mount_point.iterdir())
    failpoint_path.unlink()


@pytest.mark.parametrize("name", [".append_tag.tmp", ".catalog_position.tmp", "reserved_space", "batches", "summaries"])
def test_a_running_worker_writes_nothing_below_a_mount_point(start_cluster, name):
    # Each summary has two holders. The other names block the commit records, so the ingest needs two more workers.
    cluster = start_cluster(2 if name == "summaries" else 3)
    cluster.ignore_host_stalls()
    ingest_rows(cluster, "t", TABLES[0])
    cluster.wait_until_healthy()
    gate = FailpointGate(cluster, f"disk.before_create.{name}@{cluster.get_pid('worker-0')}")
    (cluster.get_data_directory("worker-0") / "reserved_space").unlink()
    ingest_rows(cluster, "t", TABLES[1])
    process = cluster.start_batch([JOB | {"incremental": name == "summaries"}])
    unmount_at_gate(cluster, gate, name)
    cluster.finish_command(process, expected_status=None)
    assert_dataset_equals(cluster, "t", TABLES)


@pytest.mark.parametrize(
    ("deleted_name", "name"), [("mount_table", ".mount_table.tmp"), ("commit_records", "commit_records.partial")]
)
def test_a_restarted_worker_writes_nothing_below_a_mount_point(start_cluster, deleted_name, name):
    cluster = start_cluster(3, options=["--disks", 2])
    ingest_rows(cluster, "t", TABLES[0])
    directory = cluster.get_data_directory("worker-0")
    wait_until(lambda: len(list(directory.parent.glob(f"*/disk-*/{deleted_name}"))) == 6, "each disk has the file")
    cluster.kill_process("worker-0")
    (directory / "disk-0" / deleted_name).unlink()
    gate = FailpointGate(cluster, f"disk.before_create.{name}")
    process = cluster.start_command("cluster", "start", "worker-0")
    unmount_at_gate(cluster, gate, name, "disk-0")
    cluster.finish_command(process)
    assert_dataset_equals(cluster, "t", TABLES[:1])
