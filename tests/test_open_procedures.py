"""Expected failures for open bugs in recoveries, decommissions, upgrades and the opening of disks."""

import shutil
import signal

import test_ingest_before_finalize
from support.cluster import read_process_state, wait_until
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.roles import create_role_client
from support.storage import build_sort_job, generate_rows, ingest_rows, kill_workers, start_ingest
from test_decommission import request_drain

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


@mark_open_bug("a recovery without --force gives up the archives on failed disks")
def test_a_recovery_keeps_a_batch_whose_disks_are_mounted_late(start_cluster):
    cluster = start_cluster(2, options=["--disks", 3])
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.run_command("run", cluster.write_json({"jobs": [build_sort_job("t")]}), "--run-id", "night")
    data_directory = cluster.cluster_directory / "data"

    def list_archive_disks():
        return {path.parents[1] for path in data_directory.glob("worker-*/disk-*/batches/*")}

    wait_until(lambda: len(list_archive_disks()) == 2, "one disk of each worker has the archive")
    wait_until(lambda: len(list(data_directory.glob("worker-*/mount_table"))) == 2, "each worker knows its disks")
    cluster.stop_cluster()
    shutil.rmtree(data_directory / "metadata-0")
    hidden_directories = {disk: disk.rename(cluster.create_path()) for disk in list_archive_disks()}
    cluster.run_command("cluster", "recover", expected_status=None)
    cluster.stop_cluster()
    for disk, hidden_directory in hidden_directories.items():
        hidden_directory.rename(disk)
    cluster.run_command("cluster", "recover")
    exit_status = cluster.run_command("batch", "show", "night", expected_status=None).returncode
    with raise_as_bug():
        assert exit_status == 0


@mark_open_bug("a worker writes `identity` by its path, and not through the directory that it has locked")
def test_an_opening_worker_writes_no_identity_below_a_mount_point(start_cluster):
    cluster = start_cluster(2, options=["--disks", 2])
    mount_point = cluster.get_data_directory("worker-0") / "disk-1"
    cluster.kill_process("worker-0")
    (mount_point / "identity").unlink()  # Only then does the worker reach the failpoint before the unmount.
    gate = FailpointGate(cluster, "migration.before_identity")
    cluster.start_command("cluster", "start", "worker-0")
    gate.wait_for_thread()
    # Without a real mount in its mount table, the worker's next attempt would take the directory for a replaced disk.
    cluster.set_failpoint("migration.before_identity", "error")
    log_path = cluster.cluster_directory / "logs/worker-0.log"
    log_size = len(log_path.read_text())
    hidden_directory = mount_point.rename(cluster.create_path())
    mount_point.mkdir()
    gate.release_thread()
    wait_until(
        lambda: (
            any((directory / "identity").exists() for directory in [mount_point, hidden_directory])
            or "disk_failed" in log_path.read_text()[log_size:]
        ),
        "the worker writes the identity, or reports the disk as failed",
    )
    with raise_as_bug():
        assert not list(mount_point.iterdir())


@mark_open_bug("only a running decommission suspends a drain that ingests depend on")
def test_an_ingest_succeeds_after_an_interrupted_decommission_and_one_crash(start_cluster):
    cluster = start_cluster(3)
    ingest_rows(cluster, "t", generate_rows(100, 0))
    request_drain(cluster, "worker-2")
    kill_workers(cluster, ["worker-0"])
    ingest = start_ingest(cluster, "t", generate_rows(100, 1))
    poll_until(lambda: ingest.poll() is not None, 10)
    with raise_as_bug():
        assert ingest.poll() == 0


@mark_open_bug("a client lists the exporters only at its start")
def test_a_distributed_export_survives_the_replacement_of_its_machines(start_cluster, tmp_path):
    cluster = start_cluster(2, options=["--export-root", tmp_path / "exports"])
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.set_failpoint("export.shorten_stall_timeout", "enable")
    cluster.set_failpoint("export.before_lease", "once pause")
    manifest_path = cluster.write_json({"jobs": [build_sort_job("t")]})
    client = cluster.start_command("run", manifest_path, "--output", tmp_path / "exports/night", "--distributed")
    wait_until(lambda: read_process_state(client.pid) == "T", "the client stops at export.before_lease")
    cluster.run_command("cluster", "up", "--workers", 4)
    cluster.run_command("cluster", "decommission", "worker-0", "worker-1")
    client.send_signal(signal.SIGCONT)
    result = cluster.finish_command(client, expected_status=None)
    with raise_as_bug():
        assert result.returncode == 0, result.stdout


@mark_open_bug("`cluster finalize` does not wait for the archives of earlier batches")
def test_a_recovery_just_after_finalize_keeps_or_counts_the_earlier_batch(unfinalized_cluster):
    cluster = unfinalized_cluster
    assert len(cluster.run_json("batch", "list")["batches"]) == 1
    gate = FailpointGate(cluster, "archive.before_commit")
    finalize = cluster.start_command("cluster", "finalize")
    gate.wait_for_thread()
    if not poll_until(lambda: finalize.poll() is not None, 60):
        gate.release_thread()
    cluster.finish_command(finalize)
    cluster.stop_cluster()
    shutil.rmtree(cluster.cluster_directory / "data/metadata-0")
    report = cluster.run_json("cluster", "recover")
    with raise_as_bug():
        assert report["batch_count"] + report["lost_batch_count"] == 1


@mark_open_bug("the status omits a removed worker of an earlier cluster.json, but not its exporter")
def test_a_role_token_waits_for_no_exporter_of_a_removed_machine(start_cluster, tmp_path):
    cluster = start_cluster(3, options=["--export-root", tmp_path / "exports"])
    client = create_role_client(cluster, "read")
    cluster.run_command("cluster", "decommission", "worker-2")
    cluster.run_command("cluster", "wait")
    result = client.run_command("cluster", "wait", "--timeout", 8, expected_status=None)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
