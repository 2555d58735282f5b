"""The directory `config` of a cluster can be a symbolic link."""

from support.storage import assert_dataset_equals, generate_rows, ingest_rows


def test_a_cluster_starts_with_a_linked_config_directory(start_cluster):
    cluster = start_cluster(2, options=["--disks", 2])
    ingest_rows(cluster, "t", table := generate_rows(100, 0))
    cluster.stop_cluster()
    directory = cluster.cluster_directory / "config"
    directory.symlink_to(directory.rename(cluster.create_path()))
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", [table])
