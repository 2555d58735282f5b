"""Copies of a cluster directory, backups, and disks of other clusters."""

import shutil
import subprocess

import pytest
from support.cluster import Cluster, get_comparable_results
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows, read_parts


@pytest.fixture
def copy_cluster(tmp_path):
    copies = []

    def create_copy(cluster):
        copies.append(Cluster(tmp_path / f"copy-{len(copies)}"))
        subprocess.run(["cp", "-a", cluster.cluster_directory, copies[-1].cluster_directory], check=True)
        return copies[-1]

    yield create_copy
    for copy in copies:
        copy.close_cluster()


def list_addresses(cluster):
    return {address for process in cluster.list_processes() for address in process["addresses"]}


def test_a_copy_of_a_running_cluster_does_not_control_it(start_cluster, copy_cluster):
    cluster = start_cluster()
    table = generate_rows(1000, seed=1)
    ingest_rows(cluster, "events", table)
    cluster.pause_processes(cluster.known_processes)
    copy = copy_cluster(cluster)
    for process_id in cluster.known_processes:
        cluster.resume_process(process_id)
    assert "the cluster is stopped" in copy.run_command("dataset", "drop", "events", expected_status=1).stderr
    assert {process["state"] for process in copy.list_processes()} == {"down"}
    assert "cluster up" in copy.run_command("cluster", "start", "worker-0", expected_status=2).stderr
    assert copy.run_json("cluster", "down")["stopped_process_count"] == 0
    assert_dataset_equals(cluster, "events", [table])


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_a_backup_starts_beside_the_original(start_cluster, copy_cluster, coordinator_count):
    cluster = start_cluster(coordinator_count=coordinator_count)
    tables = [generate_rows(1000, seed, first_day=seed) for seed in range(4)]
    for index in range(2):
        ingest_rows(cluster, "events", tables[index], "--batch-id", index)
    cluster.run_command("dataset", "expire", "events", "--before", "1970-01-02")
    report = cluster.run_batch([build_sort_job("events")])
    ingest_rows(cluster, "events", tables[2], "--batch-id", 2)
    cluster.stop_cluster()
    copy = copy_cluster(cluster)
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "events", tables[3])

    copy.run_command("cluster", "up")
    assert list_addresses(copy).isdisjoint(list_addresses(cluster))
    assert copy.get_status()["cluster_id"] != cluster.get_status()["cluster_id"]
    assert ingest_rows(copy, "events", tables[2], "--batch-id", 2)["duplicate"]
    descriptions = [each.run_json("dataset", "describe", "events") for each in (cluster, copy)]
    assert descriptions[0]["watermark"] == descriptions[1]["watermark"] is not None
    assert get_comparable_results(copy.run_json("batch", "show", report["batch_id"])) == get_comparable_results(report)
    copy.run_command("export", report["jobs"][0]["job_id"], "--output", output_directory := copy.create_path())
    assert sum(map(len, read_parts(output_directory))) == len(tables[1])
    copy.stop_cluster()
    copy.run_command("cluster", "up")
    assert_dataset_equals(copy, "events", tables[1:3])
    copy.run_command("dataset", "drop", "events")
    assert_dataset_equals(cluster, "events", tables[1:])


def test_a_backup_replaces_a_lost_cluster(start_cluster, copy_cluster):
    cluster = start_cluster()
    tables = [generate_rows(1000, seed) for seed in range(2)]
    ingest_rows(cluster, "events", tables[0], "--batch-id", 0)
    addresses = list_addresses(cluster)
    cluster.stop_cluster()
    backup = copy_cluster(cluster)
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "events", tables[1], "--batch-id", 1)
    cluster.stop_cluster()
    shutil.rmtree(cluster.cluster_directory)
    backup.cluster_directory = backup.cluster_directory.rename(cluster.cluster_directory)
    backup.run_command("cluster", "up")
    assert list_addresses(backup) == addresses
    is_duplicate = [
        ingest_rows(backup, "events", tables[index], "--batch-id", index)["duplicate"] for index in range(2)
    ]
    assert is_duplicate == [True, False]
    assert_dataset_equals(backup, "events", tables)


def test_a_copy_that_links_to_the_original_data_is_refused(start_cluster, copy_cluster):
    cluster = start_cluster()
    directory = cluster.get_data_directory("worker-0")
    cluster.stop_cluster()
    directory.symlink_to(directory.rename(cluster.create_path()))
    assert "not the link" in copy_cluster(cluster).run_command("cluster", "up", expected_status=2).stderr
    cluster.run_command("cluster", "up")
    assert cluster.get_process("worker-0")["detail"] == ""


@pytest.mark.parametrize("process_id", ["worker-0", "coordinator-0", "metadata-0"])
def test_a_disk_of_another_cluster_is_moved_aside(start_cluster, process_id):
    other = start_cluster()
    for seed in range(5):  # The foreign history is the longer one.
        ingest_rows(other, "foreign", generate_rows(10, seed))
    other.stop_cluster()
    cluster = start_cluster(coordinator_count=3 if process_id == "metadata-0" else 1)
    table = generate_rows(1000, seed=1)
    ingest_rows(cluster, "events", table)
    cluster.wait_until_healthy()
    cluster.stop_cluster()
    cluster.replace_data_directory(process_id, other.get_data_directory(process_id))
    cluster.run_command("cluster", "up")
    assert "another cluster" in cluster.get_process(process_id)["detail"]
    assert not cluster.run_json("cluster", "recover", "--force")["was_rebuilt"]
    cluster.wait_until_healthy()
    assert_dataset_equals(cluster, "events", [table])
    (moved_directory,) = cluster.get_data_directory(process_id).glob("foreign-*")
    foreign_names = {path.name for path in other.get_data_directory(process_id).iterdir()}
    assert {path.name for path in moved_directory.iterdir()} == foreign_names


@pytest.mark.parametrize("is_nested", [True, False])
def test_a_first_start_keeps_the_files_of_other_programs(start_cluster, is_nested):
    cluster = start_cluster(2)
    cluster.run_command("cluster", "down")
    data_directory = cluster.get_data_directory("worker-1")
    shutil.rmtree(data_directory)
    names = ["batches", "groups", "incoming", "other", "quarantine", "scratch", "segments", "summaries", "trash"]
    for name in names:
        path = data_directory / name / ("flows.csv" if is_nested else "")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(name)
    cluster.run_command("cluster", "up")
    rows = generate_rows(100, seed=0)
    ingest_rows(cluster, "events", rows)
    assert_dataset_equals(cluster, "events", [rows])
    (foreign_directory,) = data_directory.glob("foreign-*")
    for name in names:
        directory = data_directory if name == "other" else foreign_directory
        assert (directory / name / ("flows.csv" if is_nested else "")).read_text() == name


@pytest.mark.parametrize(
    ("process_id", "subdirectory", "options"),
    [("worker-1", "", []), ("worker-1", "disk-1", ["--disks", 2]), ("coordinator-0", "", [])],
    ids=["worker", "listed_disk", "coordinator"],
)
def test_a_new_disk_keeps_the_directory_of_an_etcd_member(start_cluster, process_id, subdirectory, options):
    cluster = start_cluster(2, options=options)
    directory = cluster.get_data_directory(process_id) / subdirectory
    member_directory = cluster.get_data_directory("metadata-0")
    cluster.run_command("cluster", "down")
    shutil.rmtree(directory)
    directory.mkdir(mode=0o700)
    member_directory.symlink_to(member_directory.rename(directory / "etcd"))
    (directory / "notes.txt").write_text("another program's file")
    cluster.run_command("cluster", "up")
    rows = generate_rows(100, seed=0)
    ingest_rows(cluster, "events", rows)
    assert {"etcd", "identity", "notes.txt"} <= {path.name for path in directory.iterdir()}
    assert not list(directory.glob("foreign-*"))
