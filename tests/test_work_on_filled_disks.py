"""On disks that are 75% full, each kind of work succeeds or is refused, and no concurrent ingest fails."""

import shutil

import numpy as np
import pytest
from faults.harness import run_clients
from support.cluster import wait_until
from support.commands import count_records, write_text
from support.data import generate_flows, generate_links, load_nightly_jobs
from support.disks import get_mounted_directory, start_on_small_disks
from support.storage import assert_dataset_equals, configure_storage, generate_rows, ingest_rows, list_groups
from test_rewrite_space import check_headroom

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA


def measure_used_share(cluster, disk_count):
    directory = get_mounted_directory(cluster, "worker-0")  # Each worker has every segment.
    usages = [shutil.disk_usage(path) for path in (directory.glob("disk-*") if disk_count > 1 else [directory])]
    return sum(usage.used for usage in usages) / sum(usage.total for usage in usages)


@pytest.mark.parametrize("disk_count", [1, 4])
def test_rewrites_and_the_nightly_batch_leave_space_for_ingests(start_cluster, disk_count):
    cluster = start_on_small_disks(start_cluster, 3, 48 << 20, disk_count)
    configure_storage(cluster, groups_per_worker=1000)
    cluster.ingest_table("flows", generate_flows(20_000, seed=0), FLOW_SCHEMA)
    cluster.ingest_table("links", generate_links(4000), EDGE_SCHEMA)
    ingest_rows(cluster, "small", table := generate_rows(50_000, seed=0))
    tables = []
    while (used_share := measure_used_share(cluster, disk_count)) < 0.75:
        tables.append(generate_rows(150_000 if used_share < 0.7 else 40_000, seed=len(tables)))
        ingest_rows(cluster, "t", tables[-1])
        cluster.wait_until_healthy()
    group_count = len(list_groups(cluster))
    acknowledgements = []

    def ingest_records(stop_event):
        while not stop_event.wait(0.5):
            path = write_text(cluster, f"n\n{len(acknowledgements)}\n")
            acknowledgements.append(cluster.run_command("ingest", "other", path))

    with run_clients([ingest_records]), check_headroom(cluster, disk_count=disk_count):
        configure_storage(cluster, groups_per_worker=16)
        wait_until(lambda: len(list_groups(cluster)) < group_count, "some groups are merged")
        cluster.run_command("dataset", "delete", "t", "--where", f"value < {2**56}")
        cluster.run_command("dataset", "compact", "t")
        assert "disk" in cluster.run_command("dataset", "compact", "t", "--net", expected_status=1).stderr
        cluster.run_command("dataset", "compact", "small", "--net")
        cluster.run_checked_batch(load_nightly_jobs())
    assert count_records(cluster, "other") == len(acknowledgements) > 0
    assert count_records(cluster, "t") == sum(np.count_nonzero(rows["value"].to_numpy() >= 2**56) for rows in tables)
    assert_dataset_equals(cluster, "small", [table])
