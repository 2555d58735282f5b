"""A client of the previous release names the version of a finalized cluster that it cannot read."""

from support.storage import build_sort_job, generate_rows, ingest_rows
from test_rolling_upgrade import NEW, OLD


def test_an_export_by_an_old_client_names_the_version(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, 0))
    cluster.program = NEW
    cluster.run_command("cluster", "restart")
    cluster.run_command("cluster", "finalize")
    cluster.program = OLD
    manifest_path = cluster.write_json({"jobs": [build_sort_job("t")]})
    result = cluster.run_command("run", manifest_path, "--output", cluster.create_path(), expected_status=1)
    assert "this program reads feature_version=" in result.stdout
