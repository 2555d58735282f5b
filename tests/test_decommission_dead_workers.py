"""A dead worker is decommissioned while other workers are dead too."""

from support.cluster import wait_until
from support.storage import assert_dataset_equals, count_copies_after_decommission, generate_rows, ingest_rows
from test_decommission import request_drain


def test_a_dead_worker_leaves_once_the_live_machines_have_two_copies(start_cluster):
    cluster = start_cluster(worker_count=4)
    tables = [generate_rows(100, seed) for seed in range(8)]
    for table in tables:
        ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    dead_ids = ["worker-1", "worker-2", "worker-3"]
    for worker_id in dead_ids:
        cluster.kill_process(worker_id)
    wait_until(lambda: all(cluster.get_process(name)["state"] == "down" for name in dead_ids), "three workers are down")
    wait_until(lambda: request_drain(cluster, "worker-2")["remaining_segment_count"], "one copy does not suffice")
    cluster.start_process("worker-1")
    cluster.timeout_seconds = 120
    assert count_copies_after_decommission(cluster, "worker-2", ["worker-0", "worker-1"]) == 2
    assert_dataset_equals(cluster, "t", tables)
