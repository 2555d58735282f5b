"""Each command that starts a worker also revives one whose disk was replaced while it ran."""

import pytest
from support.cluster import wait_until
from support.storage import assert_dataset_equals, generate_rows, ingest_rows, list_segment_files


@pytest.mark.parametrize("command", ["start worker-1", "up", "restart"])
def test_a_running_worker_is_started_on_its_replaced_disk(start_cluster, command):
    cluster = start_cluster()
    table = generate_rows(100, seed=1)
    ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()
    directory = cluster.get_data_directory("worker-1")
    directory.rename(cluster.create_path())
    directory.mkdir(mode=0o700, exist_ok=True)
    wait_until(lambda: "disk has failed" in cluster.get_process("worker-1")["detail"], "the worker detects the change")
    cluster.run_command("cluster", *command.split())
    assert cluster.get_process("worker-1")["state"] == "up"
    wait_until(lambda: list_segment_files(cluster, "worker-1"), "the new disk has a copy")
    assert_dataset_equals(cluster, "t", [table])
