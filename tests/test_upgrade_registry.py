"""The file registry that release 0.4.0 stored keeps its meaning."""

import pytest
from support.cluster import Cluster
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import store_file, try_store_file
from upgrade.archives import extract_archive
from upgrade.create_registry_fixture import HISTORIES, get_archive_path


@pytest.mark.parametrize("is_finalized", [False, True])
def test_the_files_of_the_previous_release_grow(request, tmp_path, is_finalized):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, get_archive_path("0.4.0"))
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    if is_finalized:
        cluster.run_command("cluster", "finalize")
    for dataset, (_, is_live) in HISTORIES.items():
        spool = Spool(cluster)
        spool.dataset = dataset
        status, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
        assert status == (0 if is_live else 2), dataset
        if not is_live:
            assert "ingest it alone without --skip-stored" in output
            spool.run_ingest()
        store_file(spool, "log.csv", range(1, 6))
        retract_files(spool, {"x": range(1, 6)}, "--batch-id", "retraction")
        assert "retracted since" in try_store_file(spool, "log.csv", range(1, 7))[1], dataset
        spool.run_ingest()
        store_file(spool, "log.csv", range(1, 8))
        assert read_net_values(spool) == list(range(1, 8)), dataset
