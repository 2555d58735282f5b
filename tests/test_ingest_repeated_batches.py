"""A retraction or an undo applies to one batch, and not to another with the same records or ID."""

import pytest
from test_ingest_retractions import read_net_values
from test_ingest_skip_stored import Spool, forget_ingests


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def test_a_file_grows_after_its_duplicate_was_retracted(spool):
    spool.write_file("log.csv", [1, 2, 3])
    spool.store_new()
    spool.run_ingest("--batch-id", "duplicate")
    spool.run_ingest("--retract")
    for values in ([1, 2, 3, 4], [1, 2, 3, 4, 5]):
        spool.write_file("log.csv", values)
        assert "has grown" in spool.get_error()
        assert spool.store_new() == (1, 0)
    assert read_net_values(spool) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("signs", ["++--", "+-+-"])
def test_a_file_grows_after_both_duplicates_were_retracted(spool, signs):
    spool.write_file("log.csv", [1, 2, 3])
    for index, sign in enumerate(signs):
        spool.run_ingest("--batch-id", f"batch-{index}", *["--retract"] * (sign == "-"))
    spool.write_file("log.csv", [1, 2, 3, 4])
    assert "which were retracted since" in spool.get_error("--skip-stored")
    spool.run_ingest()
    assert read_net_values(spool) == [1, 2, 3, 4]


def test_a_file_grows_after_its_reused_batch_id_is_forgotten(start_cluster):
    spool = Spool(cluster := start_cluster())
    path = spool.write_file("other.csv", [50])
    spool.run_ingest("--batch-id", "reused")
    cluster.run_command("dataset", "undo", spool.dataset, "reused")
    path.unlink()
    forget_ingests(cluster, spool.dataset)
    spool.write_file("log.csv", [1, 2])
    spool.run_ingest("--batch-id", "reused")
    forget_ingests(cluster, spool.dataset)
    spool.write_file("log.csv", [1, 2, 3])
    assert spool.store_new() == (1, 0)
    spool.write_file("other.csv", [50, 51])
    assert "which were undone since" in spool.get_error("--skip-stored")
    assert spool.read_values() == [1, 2, 3]
