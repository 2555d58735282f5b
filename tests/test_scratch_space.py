"""Accepted jobs stay within the free disk space, and retries on a full disk do not use up the round budget."""

import numpy as np
import pytest
from support.disks import limit_free_space, mount_small_disks
from support.storage import build_sort_job, generate_rows, ingest_rows, read_parts

TABLE = generate_rows(1_000_000, seed=2)
VALUES = TABLE["value"].to_numpy()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2)
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "24m")
    ingest_rows(cluster, "t", TABLE)
    cluster.wait_until_healthy()
    return cluster


def assert_exported_values(directory, expected_values):
    values = np.concatenate([part["value"].to_numpy() for part in read_parts(directory)])
    assert np.array_equal(np.sort(values), np.sort(expected_values))


@pytest.mark.parametrize("has_filters", [False, True], ids=["saved_parts", "filtered_samples"])
def test_accepted_sorts_never_fill_a_disk(cluster, has_filters):
    limit_free_space(cluster, 3 << 20)
    # The jobs share one shuffle, so their parts take four times its size.
    jobs = [build_sort_job("t") | {"name": f"sort-{index}", "rounds": 2} for index in range(4)]
    if has_filters:
        jobs = [job | {"rounds": 3, "where": f"value != {index}"} for index, job in enumerate(jobs)]
    output_directory = cluster.create_path()
    manifest_path = cluster.write_json({"stall_timeout_seconds": 20, "jobs": jobs})
    cluster.run_command("run", manifest_path, "--output", output_directory, expected_status=None)
    assert "No space left" not in (cluster.cluster_directory / "logs/coordinator-0.log").read_text()
    for job in jobs:
        assert_exported_values(output_directory / job["name"], VALUES)
