"""A leader waits for every recorder only if etcd can have been rolled back."""

import time

from support.cluster import wait_until
from support.storage import assert_dataset_equals, generate_rows, ingest_rows


def test_a_member_that_rejoined_without_a_leader_proves_continuity(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    tables = [generate_rows(100, seed) for seed in range(2)]
    ingest_rows(cluster, "t", tables[0])
    cluster.wait_until_healthy()
    time.sleep(2)  # The leader records the running members twice a second.
    for process_id in [*cluster.list_process_ids("coordinator"), "metadata-2"]:
        cluster.kill_process(process_id)
    cluster.start_process("metadata-2")
    wait_until(lambda: cluster.get_process("metadata-2")["state"] == "up", "metadata-2 has rejoined")
    cluster.kill_process("metadata-0")
    cluster.pause_process("worker-0")
    cluster.start_process("coordinator-1")
    ingest_rows(cluster, "t", tables[1])
    assert_dataset_equals(cluster, "t", tables)
