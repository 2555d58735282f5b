"""The history of a Delta Lake table never makes an ingest store a row twice, and appended files are stored."""

import json
import resource
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.commands import try_command
from test_ingest_skip_stored import Spool
from test_ingest_table_formats import read_records, write_log_file, write_values

MODES = pytest.mark.parametrize("options", [[], ["--skip-stored"]], ids=["plain", "skip_stored"])
REFUSAL = "may have moved them from other files"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


class DeltaTable(Spool):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.version = -1
        self.additions = {}

    def write_commit(self, added=None, removed=(), is_data_change=True, **fields):
        """`added` maps each file's name to its values. `fields` are further fields of its action."""
        actions = [{"remove": {"path": name, "dataChange": is_data_change}} for name in removed]
        for name in removed:
            del self.additions[name]
        for name, values in (added or {}).items():
            if not (self.directory / name).exists():
                write_values(self.directory / name, values)
            self.additions[name] = {"add": {"path": name, "dataChange": is_data_change} | fields}
            actions.append(self.additions[name])
        self.version += 1
        write_log_file(self.directory, f"{self.version:020}.json", actions)

    def write_checkpoint(self):
        write_log_file(self.directory, f"{self.version:020}.checkpoint.parquet", list(self.additions.values()))

    def expire_commits(self, end_version):
        for version in range(end_version):
            (self.directory / f"_delta_log/{version:020}.json").unlink()


@pytest.fixture
def table(cluster):
    return DeltaTable(cluster)


def format_statistics(minimum, maximum, null_count=0):
    return json.dumps({"minValues": {"n": minimum}, "maxValues": {"n": maximum}, "nullCount": {"n": null_count}})


@pytest.mark.parametrize("is_deletion_expired", [False, True])
def test_a_reloaded_file_is_skipped(table, is_deletion_expired):
    table.write_commit({"a": [1, 2], "b": [3, 4]})
    table.store_new()
    table.write_commit(removed=["b"])
    if is_deletion_expired:
        table.write_checkpoint()
        table.expire_commits(2)
    table.write_commit({"c": [3, 4]})
    assert table.store_new() == (0, 2)
    assert table.read_values() == [1, 2, 3, 4]


@MODES
@pytest.mark.parametrize("is_compacted", [False, True])
def test_rows_that_are_reloaded_in_other_files_are_refused(table, options, is_compacted):
    table.write_commit({"a": [1, 2], "b": [3, 4]})
    table.run_ingest(*options)
    if is_compacted:
        table.write_commit({"c": [1, 2, 3, 4]}, ["a", "b"], is_data_change=False)
    table.write_commit(removed=list(table.additions))
    table.write_commit({"d": [4, 1, 5]})
    assert REFUSAL in table.get_error(*options)
    assert table.read_values() == [1, 2, 3, 4]


@MODES
@pytest.mark.parametrize("later_commit", ["none", "restatement", "restore"])
def test_a_compacted_file_is_refused(table, options, later_commit):
    table.write_commit({"a": [1, 3], "b": [2, 4]})
    table.run_ingest(*options)
    table.write_commit({"c": [4, 3, 2, 1]}, ["a", "b"], is_data_change=False)
    if later_commit == "restore":
        table.write_commit(removed=["c"])
    if later_commit != "none":
        table.write_commit({"c": [4, 3, 2, 1]}, is_data_change=later_commit == "restore")
    assert REFUSAL in table.get_error(*options)
    assert table.read_values() == [1, 2, 3, 4]


def test_a_compacted_table_can_replace_or_retract_its_batch(table):
    table.write_commit({"a": [1, 3], "b": [2, 4]})
    batch_id = table.run_ingest()["batch_id"]
    table.write_commit({"c": [4, 3, 2, 1, 5]}, ["a", "b"])
    table.run_ingest("--replace", batch_id)
    assert table.read_values() == [1, 2, 3, 4, 5]
    assert table.run_ingest("--retract")["record_count"] == 5


def test_a_compacted_table_replaces_its_batch_of_new_files(table):
    table.write_commit({"a": [1], "b": [2], "c": [3]})
    batch_id = table.run_ingest("--skip-stored")["batch_id"]
    table.write_commit({"d": [2, 1], "e": [3, 4]}, ["a", "b", "c"])
    result = try_command(table.cluster, "ingest", table.dataset, table.directory / "d", "--replace", batch_id)
    assert "would remove all 3 files" in result.stderr
    table.run_ingest("--replace", batch_id)
    assert table.read_values() == [1, 2, 3, 4]


def test_a_restored_file_is_not_added_to_its_replacement(table):
    table.write_commit({"a": [1, 2]}, stats=format_statistics(1, 2))
    batch_id = table.run_ingest()["batch_id"]
    table.write_commit({"b": [2, 1, 3]}, ["a"], stats=format_statistics(1, 3))
    batch_id = table.run_ingest("--replace", batch_id)["batch_id"]
    table.write_commit({"a": [1, 2]}, ["b"], stats=format_statistics(1, 2))
    table.write_commit({"c": [4]}, stats=format_statistics(4, 4))
    assert REFUSAL in table.get_error()
    assert table.read_values() == [1, 2, 3]
    table.run_ingest("--replace", batch_id)
    assert table.read_values() == [1, 2, 4]


def test_a_compacted_table_is_stored_again_after_its_undo(table):
    table.write_commit({"a": [1], "b": [2]})
    table.write_commit({"c": [2, 1]}, ["a", "b"], is_data_change=False)
    table.cluster.run_command("dataset", "undo", table.dataset, table.run_ingest()["batch_id"])
    table.run_ingest()
    assert table.read_values() == [1, 2]


@pytest.mark.parametrize("fields", [{}, {"partitionValues": {"day": "1"}}], ids=["unpartitioned", "partitioned"])
def test_a_deletion_in_the_oldest_commit_is_noticed(table, fields):
    table.write_commit({"a": [1, 2], "b": [9]}, **fields)
    table.store_new()
    table.write_commit(removed=["a"])
    table.write_commit({"c": [2, 1, 3]}, **fields)
    write_log_file(table.directory, f"{2:020}.checkpoint.json", list(table.additions.values()))
    table.expire_commits(1)
    assert REFUSAL in table.get_error("--skip-stored")
    assert table.read_values() == [1, 2, 9]


@pytest.mark.parametrize("stored_count", [1, 2])
@pytest.mark.parametrize("are_ingests_separate", [False, True])
def test_only_as_many_reloaded_copies_are_skipped_as_were_stored(table, stored_count, are_ingests_separate):
    table.write_commit({f"a{index}": [1, 2] for index in range(stored_count)})
    table.store_new()
    table.write_commit(removed=list(table.additions))
    table.write_commit({f"b{index}": [1, 2] for index in range(stored_count)})
    if are_ingests_separate:
        assert table.store_new() == (0, stored_count)
    table.write_commit({"c": [1, 2]})
    assert f"{table.directory / 'c'} are stored" in table.get_error("--skip-stored")
    assert table.read_values() == sorted([1, 2] * stored_count)


def test_a_restated_file_is_still_an_appended_one(table):
    table.write_commit({"a": [1]})
    table.store_new()
    table.write_commit({"b": [2]})
    table.write_commit({"a": [1], "b": [2]}, is_data_change=False)
    assert table.store_new() == (1, 1)


@pytest.mark.parametrize("is_undone", [False, True])
def test_the_deletion_of_rows_that_the_dataset_lacks_stops_no_ingest(table, is_undone):
    table.write_commit({"a": [1]})
    table.store_new()
    table.write_commit({"b": [2, 3]})
    if is_undone:
        table.cluster.run_command("dataset", "undo", table.dataset, table.run_ingest("--skip-stored")["batch_id"])
    table.write_commit(removed=["b"])
    table.write_commit({"c": [3, 4]})
    table.store_new()
    assert table.read_values() == [1, 3, 4]


TIMES = [f"2026-01-0{day}T00:00:00.000Z" for day in range(1, 5)]
FIELDS_AROUND_DELETION = {
    "other_partition": ({"partitionValues": {"day": "1"}}, {"partitionValues": {"day": "2"}}, True),
    "same_partition": ({"partitionValues": {"day": "1"}}, {"partitionValues": {"day": "1"}}, False),
    "disjoint_numbers": ({"stats": format_statistics(1, 2)}, {"stats": format_statistics(3, 4)}, True),
    "disjoint_times": ({"stats": format_statistics(*TIMES[:2])}, {"stats": format_statistics(*TIMES[2:])}, True),
    "shared_bound": ({"stats": format_statistics(1, 3)}, {"stats": format_statistics(3, 4)}, False),
    "nulls": ({"stats": format_statistics(1, 2, 1)}, {"stats": format_statistics(3, 4, 1)}, False),
}


@pytest.mark.parametrize("case", FIELDS_AROUND_DELETION)
def test_a_file_that_cannot_have_deleted_rows_is_stored(table, case):
    deleted_fields, added_fields, is_stored = FIELDS_AROUND_DELETION[case]
    table.write_commit({"a": [1, 2]}, **deleted_fields)
    table.store_new()
    table.write_commit(removed=["a"])
    table.write_commit({"b": [3, 4]}, **added_fields)
    if is_stored:
        assert table.store_new() == (2, 0)
    else:
        assert REFUSAL in table.get_error("--skip-stored")


@pytest.mark.parametrize("expired_count", [1, 2])
@pytest.mark.parametrize("has_first_checkpoint", [False, True])
def test_files_that_are_appended_before_a_checkpoint_are_stored(table, has_first_checkpoint, expired_count):
    table.write_commit({"a": [1]})
    table.write_commit({"b": [2]})
    if has_first_checkpoint:
        table.write_checkpoint()
    table.store_new()
    table.write_commit({"c": [3]})
    table.write_checkpoint()
    table.expire_commits(expired_count)
    table.store_new()
    assert table.read_values() == [1, 2, 3]


def test_a_column_that_the_schema_lacks_is_not_inferred(table):
    pq.write_table(pa.table({"n": [1], "_change_type": pa.nulls(1, pa.string())}), table.directory / "a")
    schema = {"fields": [{"name": "N", "type": "long"}]}
    actions = [{"metaData": {"schemaString": json.dumps(schema)}}, {"add": {"path": "a"}}]
    write_log_file(table.directory, f"{0:020}.json", actions)
    for options in ([], ["--drop", "_change_type"]):
        assert read_records(table.cluster, table.directory, *options) == [{"n": 1, "sign": 1}]


def test_hidden_names_are_read_only_if_the_log_lists_them(table):
    table.write_commit({"_site=a/_day=1/0.parquet": [1], "_site=b/_day=1/_1.parquet": [2]})
    for name in ("_change_data/0.parquet", "_site=a/_day=1/.0.parquet.crc", "_site/0.parquet"):
        write_values(table.directory / name, [3])
    for directory, expected in [(table.directory, [1, 2]), (table.directory / "_site=b", [2])]:
        assert [record["n"] for record in read_records(table.cluster, directory)] == expected


@pytest.mark.parametrize("change", ["none", "append", "compaction"])
def test_one_table_does_not_replace_a_batch_of_two(table, change):
    other_table = DeltaTable(table.cluster)
    table.write_commit({"a": [1], "b": [2]})
    other_table.write_commit({"c": [7]})
    command = ["ingest", table.dataset, table.directory]
    batch_id = table.cluster.run_json(*command, other_table.directory, "--skip-stored")["batch_id"]
    if change != "none":
        table.write_commit(*[({"d": [3]},), ({"d": [3, 2, 1]}, ["a", "b"])][change == "compaction"])
    assert "would remove all 3 files" in table.get_error("--replace", batch_id)
    table.cluster.run_command(*command, other_table.directory, "--replace", batch_id)
    assert table.read_values() == ([1, 2, 7] if change == "none" else [1, 2, 3, 7])


@pytest.mark.parametrize("removal", ["undo", "retraction"])
def test_a_removed_ingest_accounts_for_no_reloaded_copy(table, removal):
    table.write_commit({"a": [1, 2]})
    batch_id = table.run_ingest("--skip-stored")["batch_id"]
    if removal == "undo":
        table.cluster.run_command("dataset", "undo", table.dataset, batch_id)
    else:
        table.run_ingest("--retract")
    table.run_ingest("--batch-id", "again")
    table.write_commit(removed=["a"])
    table.write_commit({"b": [1, 2], "c": [1, 2]})
    assert f"{table.directory / 'c'} are stored" in table.get_error("--skip-stored")


def test_reloaded_rows_are_refused_after_the_undo_of_their_duplicate(table):
    table.write_commit({"a": [1, 2]})
    for batch_id in ("first", "second"):
        table.run_ingest("--batch-id", batch_id)
    table.cluster.run_command("dataset", "undo", table.dataset, "second")
    table.write_commit(removed=["a"])
    table.write_commit({"b": [2, 1, 3]})
    assert REFUSAL in table.get_error("--skip-stored")


def delete_oldest_file(table, has_statistics):
    """Store the values below 3,000, and delete the first 1,000 in the oldest commit of the log."""
    for index, name in enumerate("abc"):
        append_values(table, name, range(1000 * index, 1000 * index + 1000), has_statistics)
        table.store_new()
    table.write_commit(removed=["a"])
    table.write_checkpoint()
    table.expire_commits(3)


def append_values(table, name, values, has_statistics):
    table.write_commit(
        {name: values}, **{"stats": format_statistics(min(values), max(values))} if has_statistics else {}
    )


@pytest.mark.parametrize(("has_statistics", "is_vacuumed"), [(False, False), (True, False), (True, True)])
def test_appends_follow_a_deletion_in_the_oldest_commit(table, has_statistics, is_vacuumed):
    delete_oldest_file(table, has_statistics)
    if is_vacuumed:
        (table.directory / "a").unlink()
    append_values(table, "d", [3000, 3001], has_statistics)
    assert table.store_new()[0] == 2
    append_values(table, "e", [4000, 501], has_statistics)
    assert REFUSAL in table.get_error("--skip-stored")
    assert table.read_values() == list(range(3002))


def test_a_moved_and_compacted_table_replaces_its_batch(table):
    write_log_file(table.directory, f"{0:020}.json", [{"metaData": {"id": "first"}}])
    table.version = 0
    table.write_commit({"a": [1], "b": [2]})
    batch_id = table.run_ingest("--skip-stored")["batch_id"]
    table.write_commit({"c": [1, 2]}, ["a", "b"], is_data_change=False)
    table.directory = table.directory.rename(table.cluster.create_path())
    table.run_ingest("--replace", batch_id)
    assert table.read_values() == [1, 2]


def test_a_table_that_was_created_again_replaces_its_batch(table):
    def create_table(table_id, files):
        shutil.rmtree(table.directory)
        write_log_file(table.directory, f"{0:020}.json", [{"metaData": {"id": table_id}}])
        table.version = 0
        table.write_commit(files)

    create_table("first", {"a": [1], "b": [2]})
    batch_id = table.run_ingest("--skip-stored")["batch_id"]
    create_table("second", {"c": [1, 9]})
    table.run_ingest("--replace", batch_id)
    assert table.read_values() == [1, 9]


def test_the_comparison_with_many_deleted_files_reads_each_new_file_once(table):
    file_count, row_count = 100, 2000

    def build_files(start):
        indexes = range(start, start + file_count)
        return {f"f{index}": range(index * row_count, (index + 1) * row_count) for index in indexes}

    def measure_cpu_seconds():
        start_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        assert table.store_new()[0] == file_count * row_count
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_seconds

    table.write_commit(build_files(0))
    first_seconds = measure_cpu_seconds()
    table.write_commit(removed=list(table.additions))
    table.write_checkpoint()
    table.expire_commits(1)
    table.write_commit(build_files(file_count))
    assert measure_cpu_seconds() < 8 * first_seconds + 0.5
    table.write_commit({"repeated": [10**6, 57 * row_count + 3]})
    assert REFUSAL in table.get_error("--skip-stored")


def test_skip_stored_stores_a_table_file_with_the_reordered_rows_of_another(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a.parquet": [1, 2]})
    table.store_new()
    table.write_commit({"b.parquet": [2, 1]})
    for _ in range(2):
        table.store_new()
        assert table.read_values() == [1, 1, 2, 2]


def test_a_reordered_table_file_is_stored_after_add_column(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a.parquet": [1, 2]})
    table.store_new()
    cluster.run_command("dataset", "add-column", table.dataset, "x", "--type", "u32", "--default", 0)
    table.write_commit({"b.parquet": [2, 1], "c.parquet": [7, 8]})
    table.store_new()
    assert table.read_values() == [1, 1, 2, 2, 7, 8]
