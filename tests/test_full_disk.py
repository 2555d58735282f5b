"""Workers on small file systems, mounted in a private namespace."""

import itertools
import shutil
import subprocess
from pathlib import Path

import pytest
from support.cluster import wait_until
from support.data import generate_flows
from support.disks import fill_disk, mount_small_disks
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows

from bench.oracle import FLOW_SCHEMA, read_sorted_output

UNSHARE = ["unshare", "--map-root-user", "--mount"]
MOUNT_AND_START = """
for directory in $DIRECTORIES; do mount -t tmpfs -o size=12m,mode=700 tmpfs "$directory" || exit; done
exec "$@"
"""


def list_free_bytes(cluster):
    """Return each worker's real free space, then the leader's figures, which are up to a heartbeat older."""
    workers = cluster.list_processes("worker")
    real_sizes = [shutil.disk_usage(f"/proc/{worker['pid']}/root{worker['data_directory']}").free for worker in workers]
    return real_sizes + [worker["free_disk_bytes"] for worker in cluster.run_json("storage", "status")["workers"]]


@pytest.fixture
def cluster(start_cluster, tmp_path):
    if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "tmpfs", tmp_path], check=False).returncode != 0:
        pytest.skip("cannot mount tmpfs in a user namespace")
    cluster = start_cluster(2)
    directories = " ".join(str(cluster.get_data_directory(name)) for name in cluster.list_process_ids("worker"))
    cluster.stop_cluster()
    command = [*UNSHARE, "sh", "-c", MOUNT_AND_START, "sh", *cluster.build_command("cluster", "up")]
    subprocess.run(command, env=cluster.environment | {"DIRECTORIES": directories}, check=True)
    return cluster


def list_outcomes(report):
    return [(job["state"], job["rounds"]["used"], "of disk" in (job["error"] or "")) for job in report["jobs"]]


def test_stored_output_that_would_fill_the_disks_is_refused(cluster):
    ingest_rows(cluster, "t", generate_rows(700_000, seed=1))
    wait_until(lambda: max(list_free_bytes(cluster)) < 8 << 20, "the workers report the stored segments")
    filters = {"all": {}, "most": {"where": "value > 1000"}, "few": {"where": f"value < {2**53}"}}
    jobs = [build_sort_job("t") | {"name": name} | fields for name, fields in filters.items()]
    report = cluster.run_batch(jobs, expected_status=3)
    assert list_outcomes(report) == [("refused", 0, True), ("refused", 1, True), ("succeeded", 2, False)]
    assert list_outcomes(cluster.run_batch(jobs[:1], cluster.create_path())) == [("succeeded", 2, False)]


def test_work_that_would_fill_the_disks_is_refused(cluster):
    assert "free" in ingest_rows(cluster, "t", generate_rows(2_000_000, seed=1), expected_status=1)["error"]["message"]
    wait_until(lambda: min(list_free_bytes(cluster)) > 11 << 20, "the failed ingest's files are deleted")
    table = generate_rows(1_000_000, seed=2)
    ingest_rows(cluster, "t", table)
    wait_until(lambda: max(list_free_bytes(cluster)) < 4 << 20, "the workers report the stored segments")

    filters = {"all": {}, "most": {"where": "value > 1000"}, "few": {"where": f"value < {2**53}"}}
    # Without a spare round, no shuffle stays in memory.
    jobs = [build_sort_job("t") | {"name": name, "rounds": 2} | fields for name, fields in filters.items()]
    output_directory = cluster.create_path()
    report = cluster.run_batch(jobs, output_directory)
    assert list_outcomes(report) == [("succeeded", 2, False)] * 3
    assert [job["window_count"] > 1 for job in report["jobs"]] == [True, True, False]
    assert report["io"]["scratch_written_bytes"] > 2 * max(list_free_bytes(cluster))
    assert sorted(read_sorted_output(output_directory / "all")["value"].to_pylist()) == sorted(
        table["value"].to_pylist()
    )

    worker_directories = [
        Path(f"/proc/{worker['pid']}/root{worker['data_directory']}") for worker in cluster.list_processes("worker")
    ]
    for directory in worker_directories:
        wait_until(lambda directory=directory: not list(directory.rglob("*.chunks")), "the shuffle files are deleted")
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (256 << 10)))
    wait_until(lambda: max(list_free_bytes(cluster)) <= 320 << 10, "the workers report the filler")
    report = cluster.run_batch(jobs[:1], cluster.create_path(), expected_status=3)
    for directory in worker_directories:
        (directory / "filler").unlink()
    assert "16 key windows" in report["jobs"][0]["error"]
    assert list_outcomes(report) == [("refused", 0, True)]

    assert f"batch delete {report['batch_id']}" in cluster.run_command("dataset", "drop", "t").stderr
    cluster.run_command("batch", "delete", report["batch_id"])
    wait_until(lambda: min(list_free_bytes(cluster)) > 11 << 20, "the dropped segments are deleted")
    ingest_rows(cluster, "t", table[:1000])
    assert_dataset_equals(cluster, "t", [table[:1000]])


def test_a_small_export_without_a_spare_round_needs_no_disk(start_cluster):
    cluster = start_cluster(4, "128MiB")
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "40m")
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    for worker_id in worker_ids[2:]:
        fill_disk(cluster, worker_id)
    wait_until(lambda: sum(size < 64 << 10 for size in list_free_bytes(cluster)) == 4, "two full disks are reported")
    job = {"name": "totals", "dataset": "flows", "kind": "totals", "group_by": ["dst_port"], "rounds": 2}
    # The columns vary the placement of the task.
    for columns in itertools.permutations(["bytes", "packets", "src_port", "protocol"], 2):
        (report,) = cluster.run_batch([job | {"sum": list(columns)}], cluster.create_path())["jobs"]
        assert report["state"] == "succeeded"
