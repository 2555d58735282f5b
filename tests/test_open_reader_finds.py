"""Open bugs of the readers, the repair and the backup procedure. Each test fails on its last assertion."""

import contextlib
import re
import tarfile

import pytest
from support.cluster import Cluster, wait_until
from support.disks import mount_small_disks
from support.storage import configure_storage, generate_rows, ingest_rows, kill_workers
from test_backup_procedures import read_documented_scripts, run_script
from test_space_priorities import measure_used_share


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("journal/long-rack-outage-stops-ingest.md")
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
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure_used_share(cluster, worker_ids[:3]) > 0.96, "the disks fill", timeout_seconds=60)
    receipt = ingest_rows(cluster, "new", generate_rows(150_000, seed=0), expected_status=None)
    assert "error" not in receipt


@mark_open_bug("journal/backup-omits-linked-data-directory.md")
def test_the_host_backup_has_the_segments_of_a_linked_data_directory(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, seed=0))
    cluster.stop_cluster()
    data_directory = cluster.cluster_directory / "data"
    data_directory.symlink_to(data_directory.rename(cluster.create_path()))
    run_script(cluster, read_documented_scripts()["host_backup"])
    with tarfile.open(cluster.directory / "host-backup.tar") as archive:
        assert any(name.endswith(".segment") for name in archive.getnames())


@mark_open_bug("journal/erase-command-splits-link-target.md")
def test_the_erase_command_keeps_a_directory_that_a_link_target_starts_with(tmp_path):
    host = Cluster(tmp_path)
    for directory in ("disk", "disk 2", host.cluster_directory / "data", host.cluster_directory / "config"):
        (tmp_path / directory).mkdir(parents=True)
    (host.cluster_directory / "config/worker-0.json").write_text("{}\n")
    (host.cluster_directory / "data/worker-0").symlink_to(tmp_path / "disk 2")
    (tmp_path / "disk/unrelated").touch()
    scripts = read_documented_scripts()
    function = re.match(r"list_paths.*?^}\n", scripts["host_backup"], re.DOTALL | re.MULTILINE)[0]
    run_script(host, "set +e\n" + function + scripts["host_erase"] + "true\n")
    assert (tmp_path / "disk/unrelated").exists()
