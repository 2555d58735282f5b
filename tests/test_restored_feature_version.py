"""A restore lowers the feature version, whichever clients still run. A recovery keeps it."""

from support.cluster import TERCET_PROGRAM, wait_until
from support.failpoint_gate import FailpointGate
from support.open_bugs import poll_until
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows, start_ingest
from test_open_operations_finds import copy_directory, restore_directory

NEXT_PROGRAM = TERCET_PROGRAM.parents[1] / "next/bin/tercet"


def back_up_and_upgrade(cluster):
    cluster.stop_cluster()
    copy_directory(cluster.cluster_directory, backup_directory := cluster.create_path())
    cluster.program = NEXT_PROGRAM
    cluster.run_command("cluster", "up")
    cluster.run_command("cluster", "finalize")
    return backup_directory


def test_follower_does_not_finalize_a_restored_cluster(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, 0))
    backup_directory = back_up_and_upgrade(cluster)
    (spool_directory := cluster.create_path()).mkdir()
    follower = cluster.start_command("ingest", "t", spool_directory, "--follow", "--interval", 1)

    def deliver_file(seed):
        cluster.write_table(generate_rows(100, seed)).rename(spool_directory / f"{seed}.parquet")
        wait_until(
            lambda: cluster.run_json("dataset", "describe", "t")["record_count"] == 100 + 100 * seed,
            "the follower stores every file",
        )

    deliver_file(1)
    cluster.stop_cluster()
    restore_directory(backup_directory, cluster.cluster_directory)
    cluster.run_command("cluster", "up")
    deliver_file(2)
    assert cluster.get_status()["is_finalized"] is False
    assert follower.poll() is None


def test_a_finalization_survives_the_loss_of_etcd(start_cluster):
    cluster = start_cluster(2)
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.stop_cluster()
    cluster.program = NEXT_PROGRAM
    cluster.run_command("cluster", "up")
    cluster.set_failpoint("commit_record.before_write", "sleep 1000")
    cluster.run_command("cluster", "finalize")
    cluster.stop_cluster()
    cluster.clear_failpoints()
    cluster.replace_data_directory("metadata-0")
    cluster.run_command("cluster", "recover")
    assert cluster.get_status()["is_finalized"]


def test_a_cluster_of_one_machine_is_finalized(start_cluster):
    cluster = start_cluster(1)
    cluster.run_command("cluster", "finalize")
    cluster.run_command("storage", "configure", "repair_grace_seconds=60")
    cluster.stop_cluster()
    cluster.program = NEXT_PROGRAM
    cluster.run_command("cluster", "up")
    assert cluster.run_json("cluster", "finalize")["is_changed"]


def test_a_segment_from_before_the_restore_does_not_finalize_the_cluster(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    backup_directory = back_up_and_upgrade(cluster)
    write_gate, renewal_gate = (FailpointGate(cluster, f"ingest.before_{step}") for step in ("chunk", "renewal"))
    start_ingest(cluster, "t", generate_rows(100, 1))
    write_gate.wait_for_thread()
    renewal_gate.wait_for_thread()
    cluster.stop_cluster()
    restore_directory(backup_directory, cluster.cluster_directory)
    cluster.run_command("cluster", "up")
    failpoint_path = cluster.set_failpoint("segment.after_sync", "once enable")
    write_gate.release_thread()
    cluster.wait_for_failpoint(failpoint_path)
    assert_dataset_equals(cluster, "t", [table])
    assert cluster.get_status()["is_finalized"] is False


def test_an_export_from_before_the_restore_does_not_finalize_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(options=["--export-root", tmp_path / "machines"])
    ingest_rows(cluster, "t", generate_rows(100, 0))
    job_id = cluster.run_batch([build_sort_job("t")])["jobs"][0]["job_id"]
    backup_directory = back_up_and_upgrade(cluster)
    gate = FailpointGate(cluster, "export.before_commit")
    process = cluster.start_command("export", job_id, "--output", tmp_path / "machines/output", "--distributed")
    gate.wait_for_thread()
    cluster.stop_cluster()
    restore_directory(backup_directory, cluster.cluster_directory)
    cluster.run_command("cluster", "up")
    gate.release_thread()
    cluster.finish_command(process, expected_status=None)
    assert not poll_until(lambda: cluster.get_status()["is_finalized"], 6)  # Exporters poll the leader every 2 s.
