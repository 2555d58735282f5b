"""A standby follows the catalog, and takes over with exactly the history that etcd has."""

import re

from faults.injection import stop_process
from support.cluster import wait_until
from support.etcd import MEMBER_IDS
from support.http_api import send_request
from support.storage import assert_dataset_equals, configure_storage, generate_rows, ingest_rows


def wait_for_standbys(cluster):
    for process in cluster.list_processes("coordinator"):
        for _ in range(0 if process["is_leader"] else 2):  # The second update starts after this call.
            cluster.wait_for_failpoint(cluster.set_failpoint("standby.after_update", "once enable", process["id"]))


def test_a_takeover_reads_only_the_newest_changes(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    tables = [generate_rows(1000, seed) for seed in range(3)]
    ingest_rows(cluster, "events", tables[0])
    wait_for_standbys(cluster)
    old_id = cluster.wait_for_leader()

    def has_written_checkpoint():
        previous_bytes = cluster.run_json("storage", "status")["catalog_bytes"]
        for seconds in range(1000, 1100):
            assert (
                send_request(cluster, "put", "/v1/storage/settings", {"quarantine_seconds": seconds}, old_id)[0] == 200
            )
        return cluster.run_json("storage", "status")["catalog_bytes"] < previous_bytes

    wait_until(has_written_checkpoint, "the leader writes a checkpoint")
    ingest_rows(cluster, "events", tables[1])
    wait_for_standbys(cluster)
    cluster.kill_process(old_id)
    ingest_rows(cluster, "events", tables[2])
    log = (cluster.cluster_directory / f"logs/{cluster.wait_for_leader()}.log").read_text()
    size, read_bytes = map(int, re.findall(r"catalog_loaded size=(\d+) read_bytes=(\d+)", log)[-1])
    assert read_bytes < size / 4
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "events", tables)


def test_a_standby_does_not_hide_a_rollback_of_etcd(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    tables = [generate_rows(1000, seed) for seed in range(3)]
    ingest_rows(cluster, "events", tables[0])
    cluster.stop_cluster()
    backups = {member_id: cluster.copy_data_directory(member_id) for member_id in MEMBER_IDS}
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "events", tables[1])
    wait_for_standbys(cluster)
    leader_id = cluster.wait_for_leader()
    for member_id, backup_directory in backups.items():
        stop_process(cluster, member_id)
        cluster.replace_data_directory(member_id, backup_directory)
    # While the workers are down, the supervisors cannot detect the rollback, so the new leader must.
    worker_ids = cluster.list_process_ids("worker")
    for process_id in [leader_id, *worker_ids]:
        cluster.kill_process(process_id)
    for member_id in MEMBER_IDS:
        cluster.start_process(member_id)
    cluster.wait_for_leader()
    for worker_id in worker_ids:
        cluster.start_process(worker_id)
    assert "cluster recover" in cluster.run_command("totals", "events", expected_status=1).stderr
    assert cluster.run_json("cluster", "recover")["was_rebuilt"]
    ingest_rows(cluster, "events", tables[2])
    cluster.kill_process(cluster.wait_for_leader())
    assert_dataset_equals(cluster, "events", tables)


def test_a_standby_discards_a_change_that_etcd_has_lost(start_cluster):
    """Otherwise its next change would not continue the history in etcd, which no later leader could load."""
    cluster = start_cluster(coordinator_count=3)
    configure_storage(cluster, quarantine_seconds=11)
    cluster.set_failpoint("commit_record.before_write", "error")  # So no worker reveals the rollback.
    for member_id in MEMBER_IDS:
        stop_process(cluster, member_id)
    backups = {member_id: cluster.copy_data_directory(member_id) for member_id in MEMBER_IDS}
    cluster.run_command("cluster", "up")
    configure_storage(cluster, quarantine_seconds=22)
    wait_for_standbys(cluster)
    leader_id = cluster.wait_for_leader()
    for member_id, backup_directory in backups.items():
        stop_process(cluster, member_id)
        cluster.replace_data_directory(member_id, backup_directory)
    cluster.kill_process(leader_id)
    for member_id in MEMBER_IDS:
        cluster.start_process(member_id)
    cluster.clear_failpoints()
    assert cluster.run_json("storage", "status")["settings"]["quarantine_seconds"] == 11
    ingest_rows(cluster, "events", table := generate_rows(1000, seed=1))
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "events", [table])
