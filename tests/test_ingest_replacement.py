"""`--replace` neither removes other files of its batch nor stores rows twice."""

import pytest
from support.commands import try_command, write_text
from test_ingest_delta_history import DeltaTable
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import rename_file, store_file, undo_batch


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


@pytest.mark.parametrize("options", [[], ["--batch-id", "second"]], ids=["generated_id", "batch_id"])
def test_a_new_file_does_not_stand_for_a_deleted_file_of_the_batch(spool, options):
    spool.write_file("a.csv", [1, 2])
    store_file(spool, "b.csv", [3, 4], "--batch-id", "first")
    (spool.directory / "b.csv").unlink()
    spool.write_file("a.csv", [8, 9])
    spool.write_file("c.csv", [5, 6])
    assert "the input lacks 1" in spool.get_error("--replace", "first", *options)
    spool.write_file("b.csv", [3, 4])
    spool.run_ingest("--replace", "first", *options)
    if options:
        assert spool.run_ingest("--replace", "first", *options)["duplicate"]
    assert spool.read_values() == [3, 4, 5, 6, 8, 9]


@pytest.mark.parametrize("change", ["rotation", "copies"])
def test_the_files_of_a_batch_are_replaced_from_other_paths(spool, change):
    spool.write_file("a.csv", [1, 2])
    store_file(spool, "b.csv", [3, 4], "--batch-id", "first")
    rename_file(spool, "b.csv", "b-1.csv")
    if change == "copies":
        rename_file(spool, "a.csv", "a-1.csv")
    spool.write_file("a-1.csv" if change == "copies" else "a.csv", [9, 2])
    spool.run_ingest("--replace", "first")
    assert spool.read_values() == [2, 3, 4, 9]


@pytest.mark.parametrize("replaced_id", ["first", "second"])
def test_one_part_of_a_log_is_not_replaced_from_another_path(cluster, spool, replaced_id):
    store_file(spool, "log.csv", [1, 2], "--batch-id", "first")
    store_file(spool, "log.csv", [1, 2, 3, 4], "--batch-id", "second")
    command = ["ingest", spool.dataset, write_text(cluster, "n\n8\n2\n9\n4\n"), "--batch-id", "third"]
    assert "only a part of a file" in try_command(cluster, *command, "--replace", replaced_id).stderr
    retract_files(spool, {"x": [1, 2, 3, 4]})
    cluster.run_command(*command)
    assert read_net_values(spool) == [2, 4, 8, 9]


def test_the_first_part_of_a_log_is_replaced_after_the_undo_of_the_second(cluster, spool):
    store_file(spool, "log.csv", [1, 2], "--batch-id", "first")
    store_file(spool, "log.csv", [1, 2, 3, 4], "--batch-id", "second")
    undo_batch(spool, "second")
    command = ["ingest", spool.dataset, write_text(cluster, "n\n8\n2\n"), "--batch-id", "third", "--replace", "first"]
    assert [cluster.run_json(*command)["duplicate"] for _ in range(2)] == [False, True]
    assert spool.read_values() == [2, 8]


@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_table_does_not_replace_one_of_its_two_batches(cluster, is_compacted):
    table = DeltaTable(cluster)
    for name, values in {"a": [1, 2], "b": [3, 4]}.items():
        table.write_commit({name: values})
        table.store_new("--batch-id", name)
    if is_compacted:
        table.write_commit({"c": [4, 3, 2, 1]}, ["a", "b"], is_data_change=False)
    options = ["--replace", "b", "--batch-id", "whole"]
    assert "other batches have no other files, first undo them" in table.get_error(*options)
    undo_batch(table, "a")
    assert [table.run_ingest(*options)["duplicate"] for _ in range(2)] == [False, True]
    assert table.read_values() == [1, 2, 3, 4]


@pytest.mark.parametrize("removal", ["replace", "undo"])
def test_the_time_zone_outlasts_the_first_batch_if_others_were_read_in_it(cluster, spool, removal):
    def ingest_noon(day, *options):
        cluster.run_command("ingest", spool.dataset, write_text(cluster, f"time,n\n2026-01-0{day} 12:00,1\n"), *options)
        return cluster.run_json("dataset", "describe", spool.dataset)["last_time"]

    ingest_noon(1, "--batch-id", "first", "--timezone", "+01:00")
    ingest_noon(2, *["--replace", "first"] * (removal == "replace"))
    if removal == "undo":
        undo_batch(spool, "first")
    assert ingest_noon(3) == "2026-01-03T11:00:00.000Z"


@pytest.mark.parametrize("is_first_replaced", [False, True])
def test_the_replacement_of_a_later_batch_does_not_change_the_time_zone(cluster, spool, is_first_replaced):
    first_options = ["--replace", 1, "--timezone", "+01:00"] if is_first_replaced else []
    steps = [["--timezone", "+01:00"], [], first_options, ["--replace", 2, "--timezone", "+09:00"]]
    for day, options in enumerate(steps, start=1):
        path = write_text(cluster, f"time,n\n2026-01-0{day} 12:00,1\n")
        cluster.run_command("ingest", spool.dataset, path, "--batch-id", day, *options)
    assert cluster.run_json("dataset", "describe", spool.dataset)["timezone"] == "+01:00"


@pytest.mark.parametrize("has_other_partition", [False, True])
def test_a_rewritten_partition_replaces_only_a_batch_of_its_own(cluster, has_other_partition):
    table = DeltaTable(cluster)
    table.write_commit({"site=1/a": [1], "site=1/b": [2]}, partitionValues={"site": "1"})
    if not has_other_partition:
        table.store_new("--batch-id", "first", "--drop", "site")
    table.write_commit({"site=2/c": [7]}, partitionValues={"site": "2"})
    table.store_new("--batch-id", "first" if has_other_partition else "second", "--drop", "site")
    files = {"site=1/d": [2, 4], "site=1/e": [3, 1], "site=1/f": [5]}
    table.write_commit(files, ["site=1/a", "site=1/b"], partitionValues={"site": "1"})
    try_command(cluster, "ingest", table.dataset, table.directory / "site=1", "--replace", "first")
    assert table.read_values() == ([1, 2, 7] if has_other_partition else [1, 2, 3, 4, 5, 7])


def test_the_replacement_of_a_batch_of_two_files_is_not_replaced_by_one(cluster, spool):
    spool.write_file("a.csv", [1, 2])
    store_file(spool, "b.csv", [3], "--batch-id", "first")
    spool.write_file("a.csv", [1, 8])
    spool.write_file("empty.csv", [])
    for replaced_id, batch_id in [("first", "other"), ("other", "second")]:
        spool.run_ingest("--replace", replaced_id, "--batch-id", batch_id)
    result = try_command(cluster, "ingest", spool.dataset, spool.write_file("a.csv", [1, 9]), "--replace", "second")
    assert "would remove all 2 files" in result.stderr
    assert spool.read_values() == [1, 3, 8]


@pytest.mark.parametrize("first_options", [[], ["--timezone", "+03:00"]], ids=["no_zone", "zone"])
@pytest.mark.parametrize("removal", ["undo", "replace", "late_replace"])
def test_the_replacement_of_the_oldest_live_batch_corrects_the_time_zone(cluster, spool, removal, first_options):
    def ingest_day(day, *options):
        path = write_text(cluster, f"time,n\n2026-01-0{day} 12:00Z,1\n")
        cluster.run_command("ingest", spool.dataset, path, "--batch-id", day, *options)
        return cluster.run_json("dataset", "describe", spool.dataset)["timezone"]

    ingest_day(1)
    if removal == "undo":
        undo_batch(spool, 1)
    if removal == "late_replace":
        ingest_day(7)
    ingest_day(2, *first_options, *["--replace", 1] * (removal != "undo"))
    ingest_day(3)
    assert ingest_day(4, "--replace", 2, "--timezone", "+01:00") == "+01:00"
    ingest_day(5)
    assert ingest_day(6, "--replace", 3, "--timezone", "+09:00") == "+01:00"


def test_a_rewritten_partition_of_two_batches_replaces_neither_after_the_commit_has_expired(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"site=1/a": [1], "site=1/b": [2]})
    table.store_new("--batch-id", "first", "--drop", "site")
    table.write_commit({"site=1/c": [7, 8], "site=2/f": [9]})
    table.store_new("--drop", "site")
    table.write_commit({"site=1/d": [2, 1], "site=1/e": [8]}, ["site=1/a", "site=1/b", "site=1/c"])
    table.write_checkpoint()
    table.expire_commits(3)
    try_command(cluster, "ingest", table.dataset, table.directory / "site=1", "--replace", "first")
    assert table.read_values() == [1, 2, 7, 8, 9]
