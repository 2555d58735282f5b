"""Expected failures for refusals of valid ingests and jobs."""

import pytest
from support.commands import try_command
from support.data import build_table
from support.open_bugs import mark_open_bug, raise_as_bug, require_strace
from support.storage import DAY_MS, expire_before
from test_ingest_delta_history import DeltaTable
from test_ingest_piped_logs import run_process
from test_ingest_skip_stored import Spool


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@mark_open_bug("select_stored_views replaces a reordered file by a view, which differs from the uploaded records")
def test_a_reordered_table_file_is_stored_after_add_column(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a.parquet": [1, 2]})
    table.store_new()
    cluster.run_command("dataset", "add-column", table.dataset, "x", "--type", "u32", "--default", 0)
    table.write_commit({"b.parquet": [2, 1], "c.parquet": [7, 8]})
    result = try_command(cluster, "ingest", table.dataset, table.directory, "--skip-stored")
    with raise_as_bug():
        assert result.returncode == 0, result.stderr[-200:]
    assert table.read_values() == [1, 1, 2, 2, 7, 8]


@mark_open_bug("read_inode also throws for the former path of a stored file")
def test_an_error_at_a_former_path_does_not_stop_the_ingest(cluster):
    require_strace()
    former_spool, spool = Spool(cluster), Spool(cluster)
    former_path = former_spool.write_file("log.csv", [1, 2])
    cluster.ingest_files(spool.dataset, [former_path], "--skip-stored")
    spool.write_file("log.csv", [1, 2, 3])  # Before the deletion, so that it has another inode number.
    spool.write_file("other.csv", [7, 8])
    former_path.unlink()
    tracer = ["strace", "-f", "-qq", "-o", cluster.create_path(".log"), "--inject=statx:error=ESTALE"]
    tracer += ["-P", former_path, "-P", former_spool.directory]
    command = cluster.build_command("ingest", spool.dataset, spool.directory, "--skip-stored")
    is_stored = run_process(cluster, [*tracer, *command])
    with raise_as_bug():
        assert is_stored
    assert spool.read_values() == [1, 2, 3, 7, 8]


@mark_open_bug("add-column bounds the expired records by the default, even if no record has expired")
def test_a_bound_on_an_added_time_succeeds_if_no_record_has_expired(cluster):
    schema, day = {"time": "timestamp"}, 20_000
    cluster.ingest_table("t", build_table(schema, {"time": [day * DAY_MS]}), schema)
    expire_before(cluster, "t", day - 30)
    cluster.run_command("dataset", "add-column", "t", "import_time", "--type", "timestamp", "--default", day * DAY_MS)
    job = {"name": "count", "kind": "totals", "dataset": "t", "where": f"import_time >= {day * DAY_MS}"}
    (report,) = cluster.run_batch([job], expected_status=None)["jobs"]
    with raise_as_bug():
        assert report["state"] == "succeeded", report["error"]
