"""A snapshot is updated by retracting its file and ingesting the next version. Each remedy gives the right data."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import Cluster
from support.commands import try_command, write_text
from test_add_column import add_column, ingest_text, read_rows
from test_ingest_skip_stored import Spool
from upgrade.archives import extract_archive
from upgrade.create_fixture import get_archive_path


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    spool = Spool(cluster)
    spool.write_file("a.csv", [1, 2, 3])
    spool.run_ingest()
    return spool


def retract_files(spool, files, *options, expected_status=0):
    """Retract `files`, a list of values by name, in one ingest. Each name has the same path in every call."""
    directory = spool.directory / "_retractions"
    directory.mkdir(exist_ok=True)
    paths = [spool.write_file(f"{directory.name}/{name}.csv", values) for name, values in files.items()]
    command = ["ingest", spool.dataset, *paths, "--retract", *options]
    return spool.cluster.run_json(*command, expected_status=expected_status)


def read_net_values(spool):
    spool.cluster.run_command("dataset", "compact", spool.dataset, "--net")
    return spool.read_values()


@pytest.mark.parametrize("values", [[1, 2, 3, 4], [1, 9, 3]], ids=["grown", "edited"])
@pytest.mark.parametrize(
    "ingests", [[{"x": [1, 2], "y": [3]}], [{"x": [1, 2]}, {"y": [3]}]], ids=["one_ingest", "two_ingests"]
)
def test_several_files_retract_a_version(spool, ingests, values):
    for files in ingests:
        retract_files(spool, files)
    spool.write_file("a.csv", values)
    spool.run_ingest()
    assert read_rows(spool, net=True) == [(value,) for value in sorted(values)]
    retract_files(spool, {"x": values})
    assert read_net_values(spool) == []


@pytest.mark.parametrize("reversal", ["undo", "ingest"])
def test_a_reversed_part_of_a_retraction_leaves_the_file_stored(spool, reversal):
    batch_id = retract_files(spool, {"x": [1, 2]})["batch_id"]
    retract_files(spool, {"y": [3]})
    if reversal == "undo":
        spool.cluster.run_command("dataset", "undo", spool.dataset, batch_id)
    else:
        spool.run_ingest("--batch-id", "again")
    spool.write_file("a.csv", [1, 2, 3, 4])
    assert "otherwise pass --skip-stored, which stores only the last 1" in spool.get_error()
    spool.store_new()
    assert read_net_values(spool) == ([1, 2, 4] if reversal == "undo" else [1, 2, 3, 4])


def test_the_first_remedy_follows_a_retraction_that_is_not_recognized(spool):
    ingest_text(spool, "_other.csv", "n\n7\n")
    retract_files(spool, {"x": [1, 2], "y": [3, 7]})
    spool.write_file("a.csv", [1, 2, 3, 4])
    assert (
        "stored; if all those batches were undone or retracted, ingest it alone with a new --batch-id"
        in spool.get_error()
    )
    spool.run_ingest("--batch-id", "second")
    assert read_rows(spool, net=True) == [(1,), (2,), (3,), (4,)]
    error = retract_files(spool, {"x": [1, 2, 3, 4]}, expected_status=2)["error"]["message"]
    assert "their records were stored again, ingest it alone with a new --batch-id" in error
    retract_files(spool, {"x": [1, 2, 3, 4]}, "--batch-id", "third")
    assert read_net_values(spool) == []


def test_an_edited_file_follows_a_retraction_that_is_not_recognized(spool):
    ingest_text(spool, "_other.csv", "n\n7\n")
    retract_files(spool, {"x": [1, 2, 3, 7]})
    spool.write_file("a.csv", [1, 9, 3])
    assert "were all retracted, or if it is a new file, pass --store-rewritten" in spool.get_error()
    spool.run_ingest("--store-rewritten")
    assert read_net_values(spool) == [1, 3, 9]


def test_an_unchanged_file_follows_its_retraction(spool):
    retract_files(spool, {"x": [1, 2, 3]})
    assert "cancelled those of this file, first ingest it alone under a new batch ID" in spool.get_error()
    spool.run_ingest("--batch-id", "second")
    assert spool.store_new() == (0, 1)
    assert read_net_values(spool) == [1, 2, 3]


@pytest.mark.parametrize("stores_all_rows", [False, True])
def test_skip_stored_refuses_a_file_that_starts_with_a_retracted_one(spool, stores_all_rows):
    retract_files(spool, {"x": [1, 2, 3]})
    spool.write_file("a.csv", [1, 2, 3, 4])
    error = spool.get_error("--skip-stored")
    assert "retracted since" in error and "without --skip-stored" in error and "delete those rows" in error
    values = [1, 2, 3, 4] if stores_all_rows else [4]
    spool.write_file("a.csv", values)
    spool.run_ingest(*["--skip-stored"] * (not stores_all_rows))
    spool.write_file("a.csv", [*values, 5])
    assert spool.store_new() == (1, 0)
    assert read_net_values(spool) == [*values, 5]


def test_skip_stored_stores_the_edited_version_of_a_retracted_file(spool):
    retract_files(spool, {"x": [1, 2, 3]})
    spool.write_file("a.csv", [1, 9, 3])
    assert [spool.store_new(), spool.store_new()] == [(3, 0), (0, 1)]
    assert read_net_values(spool) == [1, 3, 9]


@pytest.mark.parametrize("step_index", range(3))
def test_columns_are_added_between_the_versions(spool, step_index):
    spool.write_file("a.csv", [1, 2, 3, 4])
    steps = [
        lambda: retract_files(spool, {"x": [1, 2, 3]}),
        spool.run_ingest,
        lambda: retract_files(spool, {"x": [1, 2, 3, 4]}),
    ]
    record_counts = [run_step()["record_count"] for run_step in steps[:step_index]]
    add_column(spool, "site", "string(20)", "paris")
    add_column(spool, "rack", "i32", -7)
    record_counts += [run_step()["record_count"] for run_step in steps[step_index:]]
    assert record_counts == [3, 4, 4]
    assert read_net_values(spool) == []


def test_a_retraction_without_the_default_of_an_added_column_cancels_no_earlier_file(spool):
    add_column(spool, "rack", "i32", -7)
    ingest_text(spool, "_old.csv", "n,rack\n1,5\n2,5\n3,5\n", "--retract", "--batch-id", "other")
    spool.write_file("a.csv", [1, 2, 3, 4])
    assert "has grown" in spool.get_error()
    assert spool.store_new() == (1, 0)


def test_each_version_of_a_file_of_an_earlier_release_is_retracted_in_full(tmp_path):
    cluster = Cluster(tmp_path)
    try:
        extract_archive(cluster, get_archive_path("0.3.1", 1))
        cluster.run_command("cluster", "up")
        path = cluster.directory / "links-0.parquet"
        command = ["ingest", "links", path]
        table = pq.read_table(path)
        cluster.run_command(*command, "--retract")
        pq.write_table(pa.concat_tables([table, table.slice(3, 2)]), path)
        assert "retracted since" in cluster.run_command(*command, "--skip-stored", expected_status=2).stderr
        for options in ([], ["--retract"]):
            assert cluster.run_json(*command, *options)["record_count"] == len(table) + 2
    finally:
        cluster.close_cluster()


@pytest.mark.parametrize("next_values", [[1, 2, 3], [1, 2, 3, 4]], ids=["equal", "longer"])
def test_the_next_version_is_retracted_in_full_after_it_has_grown(spool, next_values):
    retract_files(spool, {"x": [1, 2, 3]})
    spool.write_file("a.csv", next_values)
    spool.run_ingest("--batch-id", "second")
    spool.write_file("a.csv", [*next_values, 5])
    assert spool.store_new() == (1, 0)
    retract_files(spool, {"x": [*next_values, 5]}, "--skip-stored")
    assert read_net_values(spool) == []


@pytest.mark.parametrize(("options", "first_rack"), [([], 7), (["--set", "rack=0"], 7), ([], 0)], ids=str)
def test_a_log_that_grew_across_an_added_column_is_retracted_in_two_parts(cluster, options, first_rack):
    def format_rows(values):
        return "n,rack\n" + "".join(f"{value},{first_rack if value <= 2 else 7}\n" for value in values)

    spool = Spool(cluster)
    ingest_text(spool, "log.csv", format_rows([1, 2]), "--drop", "rack")
    add_column(spool, "rack", "i32", 0)
    for values in ([1, 2, 3], [1, 2, 3, 4]):
        ingest_text(spool, "log.csv", format_rows(values), "--skip-stored")
    if first_rack == 0:  # The file has the stored values.
        ingest_text(spool, "_old.csv", format_rows(values), "--retract")
    else:
        result = try_command(
            cluster, "ingest", spool.dataset, write_text(cluster, format_rows(values)), "--retract", *options
        )
        assert "retract the first 2 rows from one file with --set rack=0" in result.stderr
        ingest_text(spool, "_first.csv", format_rows([1, 2]), "--retract", "--set", "rack=0")
        ingest_text(spool, "_second.csv", format_rows([3, 4]), "--retract")
    ingest_text(spool, "log.csv", format_rows([1, 2, 9, 4]), "--store-rewritten")
    ingest_text(spool, "log.csv", format_rows([1, 2, 9, 4, 5]), "--skip-stored")
    assert read_rows(spool, net=True) == [(1, first_rack), (2, first_rack), (4, 7), (5, 7), (9, 7)]


def test_a_log_that_grew_across_an_added_column_is_retracted_after_it_was_stored_in_full(cluster):
    spool, text = Spool(cluster), "n,rack\n1,7\n2,7\n"
    ingest_text(spool, "log.csv", "n,rack\n1,7\n", "--drop", "rack")
    add_column(spool, "rack", "i32", 0)
    ingest_text(spool, "log.csv", text, "--skip-stored")
    ingest_text(spool, "_first.csv", "n\n1\n", "--retract")
    ingest_text(spool, "_second.csv", "n,rack\n2,7\n", "--retract")
    ingest_text(spool, "log.csv", text, "--batch-id", "whole")
    ingest_text(spool, "_old.csv", text, "--retract")
    assert read_net_values(spool) == []


def test_a_defaulted_prefix_outlasts_a_retracted_ingest_in_full(cluster):
    spool, text = Spool(cluster), "n,rack\n1,7\n2,7\n"
    ingest_text(spool, "log.csv", "n,rack\n1,7\n", "--drop", "rack")
    add_column(spool, "rack", "i32", 0)
    ingest_text(spool, "log.csv", text, "--skip-stored")
    ingest_text(spool, "log.csv", text, "--batch-id", "whole")
    ingest_text(spool, "_copy.csv", text, "--retract")
    ingest_text(spool, "log.csv", text + "3,7\n", "--skip-stored")
    assert "retract the first 1 rows" in spool.get_error("--retract")


def test_a_defaulted_prefix_outlasts_an_undone_ingest_in_full(cluster):
    spool, text = Spool(cluster), "n,rack\n1,7\n2,7\n"
    ingest_text(spool, "log.csv", "n,rack\n1,7\n", "--drop", "rack")
    add_column(spool, "rack", "i32", 0)
    ingest_text(spool, "log.csv", text, "--skip-stored")
    ingest_text(spool, "log.csv", text, "--batch-id", "whole")
    cluster.run_command("dataset", "undo", spool.dataset, "whole")
    assert "retract the first 1 rows" in spool.get_error("--retract")


def test_a_log_grows_after_the_retraction_of_one_row_of_each_part(cluster):
    spool = Spool(cluster)
    for values in ([1, 2], [1, 2, 3, 4]):
        spool.write_file("log.csv", values)
        spool.store_new()
    retract_files(spool, {"x": [1, 4]})
    spool.write_file("log.csv", [1, 2, 3, 4, 5])
    spool.store_new()
    assert read_net_values(spool) == [2, 3, 5]
