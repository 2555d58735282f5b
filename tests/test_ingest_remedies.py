"""The remedies of errors and of the manual that no test of their topic follows."""

import pytest
from support.commands import try_command, write_text
from test_add_column import add_column, ingest_text, read_rows
from test_ingest import ingest_stdin
from test_ingest_delta_history import REFUSAL, DeltaTable
from test_ingest_file_rules import ingest_file, store_file_and_add_its_field, store_version
from test_ingest_retractions import retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import store_file, try_store_file


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def run_advised_command(cluster, message):
    cluster.run_command(*message.split("`")[-2].split()[1:])


def test_a_rewritten_table_file_without_stored_rows_is_stored_with_a_new_batch_id(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a": [1]})
    table.store_new()
    table.write_commit({"b": [2], "c": [3]})
    table.write_commit({"d": [3, 2]}, ["b", "c"], is_data_change=False)
    assert REFUSAL in table.get_error("--skip-stored")
    ingest_file(table, "d", "--batch-id", "new")
    table.write_commit({"e": [4]})
    assert table.store_new() == (1, 2)
    assert table.read_values() == [1, 2, 3, 4]


def test_a_further_reloaded_copy_is_stored_with_a_new_batch_id(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a": [1, 2]})
    table.store_new()
    table.write_commit(removed=["a"])
    table.write_commit({"b": [1, 2], "c": [1, 2]})
    assert f"{table.directory / 'c'} are stored" in table.get_error("--skip-stored")
    ingest_file(table, "c", "--batch-id", "new")
    assert table.store_new() == (0, 2)
    assert table.read_values() == [1, 1, 2, 2]


def test_the_advised_undo_removes_all_files_of_a_batch(cluster, spool):
    store_file(spool, "other.csv", [9])
    spool.write_file("a.csv", [1])
    batch_id = store_version(spool, "b.csv", [2])
    run_advised_command(cluster, ingest_file(spool, "a.csv", "--replace", batch_id, expected_status=2).stderr)
    assert spool.read_values() == [9]


def test_the_advised_undo_removes_one_part_of_a_log(cluster, spool):
    store_file(spool, "log.csv", [1])
    batch_id = store_version(spool, "log.csv", [1, 2])
    result = try_command(cluster, "ingest", spool.dataset, write_text(cluster, "n\n3\n"), "--replace", batch_id)
    run_advised_command(cluster, result.stderr)
    assert spool.read_values() == [1]


def test_a_log_grows_after_its_rows_were_replaced_from_another_path(cluster, spool):
    batch_id = store_version(spool, "log.csv", [1, 2])
    cluster.run_command("ingest", spool.dataset, write_text(cluster, "n\n9\n2\n"), "--replace", batch_id)
    assert "as after a --replace, delete those rows" in try_store_file(spool, "log.csv", [1, 2, 3])[1]
    store_file(spool, "log.csv", [3])
    assert spool.read_values() == [2, 3, 9]


def test_a_replacement_stores_the_values_of_an_added_column(spool):
    store_file_and_add_its_field(spool)
    (batch,) = spool.cluster.run_json("dataset", "describe", spool.dataset)["batches"]
    spool.run_ingest("--replace", batch["batch_id"])
    assert read_rows(spool) == [(1, "lyon"), (2, "lyon")]


@pytest.mark.parametrize("has_grown", [False, True])
def test_retractions_with_the_values_of_an_added_column_are_stored_on_request(spool, has_grown):
    ingest_text(spool, "a.csv", text := "n,rack\n1,7\n", "--drop", "rack")
    add_column(spool, "rack", "i32", 0)
    if has_grown:
        ingest_text(spool, "a.csv", text + "2,7\n", "--skip-stored")
    assert "as they are, ingest it alone with a new --batch-id" in spool.get_error("--retract")
    spool.run_ingest("--retract", "--batch-id", "new")
    ingest_text(spool, "b.csv", text, "--batch-id", "cancelled")
    assert read_rows(spool, net=True) == [(1, 0)]


def test_a_skipped_file_whose_records_were_removed_is_stored_with_a_new_batch_id(spool):
    store_file(spool, "a.csv", [1, 2])
    retract_files(spool, {"x": [1, 2]})
    spool.write_file("b.csv", [1, 2])
    assert "ingest it alone with a new --batch-id" in ingest_file(spool, "b.csv", "--skip-stored").stderr
    ingest_file(spool, "b.csv", "--batch-id", "new")
    assert spool.store_new() == (0, 2)
    assert read_rows(spool, net=True) == [(1,), (2,)]


def test_one_of_two_equal_files_is_removed(spool):
    paths = [spool.write_file(name, [1, 2]) for name in ("a.csv", "b.csv")]
    assert "remove one of them" in spool.get_error()
    paths[0].unlink()
    spool.run_ingest()
    assert spool.read_values() == [1, 2]


def test_repeated_records_of_a_pipe_are_stored_with_a_new_batch_id(cluster, spool):
    results = [ingest_stdin(cluster, spool.dataset, b"n\n1\n2\n") for _ in range(2)]
    assert [result.returncode for result in results] == [0, 2]
    assert b"give the ingest a new batch ID" in results[1].stderr
    assert ingest_stdin(cluster, spool.dataset, b"n\n1\n2\n", "--batch-id", "again").returncode == 0
    assert spool.read_values() == [1, 1, 2, 2]
