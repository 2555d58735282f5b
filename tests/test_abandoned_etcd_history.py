"""One etcd member returns with a disk from a history that a recovery has abandoned."""

from support.cluster import wait_until
from support.etcd import MEMBER_IDS
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_catalog_recovery import back_up_processes, roll_back_processes


def recover_cluster(cluster):
    cluster.run_command("cluster", "up", expected_status=None)
    return cluster.run_json("cluster", "recover")


def test_one_disk_of_an_abandoned_generation_loses_no_batch(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    tables = [generate_rows(100, seed) for seed in range(3)]
    ingest_rows(cluster, "t", tables[0])
    first_backups = back_up_processes(cluster, MEMBER_IDS)
    roll_back_processes(cluster, dict.fromkeys(MEMBER_IDS))
    assert recover_cluster(cluster)["is_metadata_replaced"]
    ingest_rows(cluster, "t", tables[1])
    cluster.wait_until_healthy()
    abandoned_backup = back_up_processes(cluster, MEMBER_IDS[:1])

    roll_back_processes(cluster, first_backups)
    for command in [cluster.start_command("cluster", "start", member_id) for member_id in MEMBER_IDS]:
        cluster.finish_command(command)
    wait_until(lambda: {member["state"] for member in cluster.list_processes("metadata")} == {"up"}, "etcd serves")
    assert recover_cluster(cluster)["was_rebuilt"]
    ingest_rows(cluster, "t", tables[2])
    cluster.run_command("totals", "t", "--run-id", "night")

    roll_back_processes(cluster, abandoned_backup)
    assert not recover_cluster(cluster)["was_rebuilt"]
    assert_dataset_equals(cluster, "t", tables)
    assert cluster.run_json("batch", "show", "night")["is_finished"]
