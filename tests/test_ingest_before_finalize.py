"""The file registry of a cluster that was upgraded from release 0.4.0, and is not finalized."""

import shutil

import pytest
import test_ingest_version_history
from support.cluster import Cluster
from test_ingest_skip_stored import Spool, forget_ingests
from test_ingest_version_history import rename_file, store_file
from test_upgrade import kill_migration
from upgrade import create_disks_fixture
from upgrade.archives import extract_archive


@pytest.fixture
def unfinalized_cluster(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, create_disks_fixture.get_archive_path("0.4.0"))
    kill_migration(cluster, "metadata.before_cold_start")  # Creates certificates for the new addresses.
    shutil.copyfile(tmp_path / "token", cluster.cluster_directory / "credentials/token")
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    assert cluster.get_status()["is_finalized"] is False
    return cluster


def test_a_displaced_version_has_the_sample_key_of_the_previous_release(unfinalized_cluster):
    """An ingest with --batch-id reads only the keys that release 0.4.0 reads, and not the numbered list."""
    spool = Spool(unfinalized_cluster)
    spool.write_file("a.csv", [0, 1, 2])
    spool.run_ingest("--batch-id", "first")
    other_path = spool.write_file("b.csv", [0, 11, 12])
    spool.store_new()
    other_path.unlink()
    rename_file(spool, "a.csv", "a-1.csv")
    forget_ingests(unfinalized_cluster, spool.dataset)
    assert 'was stored by batch "first"' in spool.get_error("--batch-id", "first")
    spool.write_file("a-1.csv", [0, 1, 2, 3])
    spool.store_new()
    assert spool.read_values() == [0, 0, 1, 2, 3, 11, 12]


def test_a_rotated_file_is_stored_again_after_its_undo_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    spool.write_file("log.csv", [1, 2, 3])
    spool.store_new("--batch-id", "first")
    rename_file(spool, "log.csv", "log-1.csv")
    spool.store_new()
    spool.cluster.run_command("dataset", "undo", spool.dataset, "first")
    spool.run_ingest()
    assert spool.read_values() == [1, 2, 3]


def test_a_new_log_starts_with_a_renamed_early_version_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    store_file(spool, "log.csv", [7, 8])
    rename_file(spool, "log.csv", "log-1.csv")
    spool.store_new()
    store_file(spool, "log-1.csv", [7, 8, 9, 10])
    store_file(spool, "other.csv", [7, 8, 30])
    values = spool.read_values()
    assert values == [7, 7, 8, 8, 9, 10, 30]


def test_a_log_grows_after_its_copy_grew_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    store_file(spool, "log.csv", [7, 8])
    store_file(spool, "copy.csv", [7, 8])
    store_file(spool, "copy.csv", [7, 8, 9, 10])
    store_file(spool, "log.csv", [7, 8, 30])
    assert spool.read_values() == [7, 8, 9, 10, 30]


def test_a_log_grows_and_is_renamed_after_its_copy_grew_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    store_file(spool, "log.csv", [7, 8])
    store_file(spool, "copy.csv", [7, 8])
    store_file(spool, "copy.csv", [7, 8, 9, 10])
    rename_file(spool, "log.csv", "log-1.csv")
    store_file(spool, "log-1.csv", [7, 8, 30])
    assert spool.read_values() == [7, 8, 9, 10, 30]


def test_a_log_grows_after_a_similar_log_grew_before_finalize(unfinalized_cluster):
    test_ingest_version_history.test_a_log_grows_after_a_similar_log_grew_at_its_earlier_path(
        Spool(unfinalized_cluster)
    )
