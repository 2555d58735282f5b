"""The earlier versions and the copies of a stored file neither omit nor duplicate the rows of a later file."""

import gzip
import random
import subprocess

import pytest
from support.storage import configure_storage
from test_ingest import ingest_within_memory_limit
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import FORMATTERS, Spool, forget_ingests


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def rename_file(spool, name, new_name):
    (spool.directory / name).rename(spool.directory / new_name)


def store_file(spool, name, values, *options):
    spool.write_file(name, values)
    spool.store_new(*options)


def try_store_file(spool, name, values):
    """Write the file and run --skip-stored. Return the exit status, 0 or 2, and the output."""
    spool.write_file(name, values)
    process = spool.cluster.finish_command(spool.start_ingest("--skip-stored"), expected_status=None)
    assert process.returncode in (0, 2), process.stdout
    return process.returncode, process.stdout


def store_duplicate(spool):
    store_file(spool, "log.csv", [1, 2, 3])
    spool.run_ingest("--batch-id", "duplicate")


def undo_batch(spool, batch_id):
    spool.cluster.run_command("dataset", "undo", spool.dataset, batch_id)


def test_a_grown_log_is_rotated_onto_the_path_of_an_earlier_log(spool):
    for first_value in (11, 21):
        spool.write_file("log.csv", [0, *range(first_value, first_value + 2)])
        spool.store_new("--store-rewritten")
        spool.write_file("log.csv", [0, *range(first_value, first_value + 4)])
        if first_value == 21:
            rename_file(spool, "log-1.csv", "log-2.csv")
        rename_file(spool, "log.csv", "log-1.csv")
        spool.store_new("--store-rewritten")
    assert spool.read_values() == [0, 0, 11, 12, 13, 14, 21, 22, 23, 24]


def test_a_new_log_starts_with_an_early_version_of_another(spool):
    spool.write_file("log.csv", [7, 8])
    spool.store_new()
    for day, values in enumerate([[7, 8, 9, 10], [20, 21], [7, 8, 30, 31, 32]]):
        spool.write_file("log.csv", values)
        spool.store_new()
        rename_file(spool, "log.csv", f"log-{day}.csv")
    assert spool.read_values() == [7, 7, 8, 8, 9, 10, 20, 21, 30, 31, 32]


@pytest.mark.parametrize("grown_name", ["log.csv", "log-1.csv", "log-1.csv.gz"])
def test_a_new_log_starts_with_several_superseded_versions(spool, grown_name):
    for values in ([7], [7, 8]):
        spool.write_file("log.csv", values)
        spool.store_new()
    (spool.directory / "log.csv").unlink()
    spool.write_file(grown_name, [7, 8, 9, 10])
    spool.store_new()
    spool.write_file("other.csv", [7, 8, 30, 31])
    assert spool.store_new() == (4, 1)
    spool.write_file("other.csv", [7, 8, 30, 31, 32])
    assert spool.store_new() == (1, 1)
    assert spool.read_values() == [7, 7, 8, 8, 9, 10, 30, 31, 32]


def test_a_copy_grows_after_its_original_grew_into_other_rows(spool):
    for name, values in (("a.csv", [1]), ("a.csv", [1, 2]), ("b.csv", [1, 2]), ("a.csv", [1, 2, 3])):
        spool.write_file(name, values)
        spool.store_new()
    spool.write_file("b.csv", [1, 2, 4, 5])
    spool.store_new()
    assert spool.read_values() == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("removal", ["replace", "undo"])
def test_a_rotated_log_that_two_batches_stored_is_corrected(spool, removal):
    spool.write_file("log.csv", [1, 2, 3])
    spool.store_new()
    spool.write_file("log.csv", [1, 2, 3, 4, 5])
    spool.store_new("--batch-id", "last")
    rename_file(spool, "log.csv", "log-1.csv")
    spool.store_new()
    spool.write_file("log-1.csv", [1, 9, 3, 4, 5])
    if removal == "undo":
        spool.cluster.run_command("dataset", "undo", spool.dataset, "last")
        assert "still has records" in spool.get_error("--skip-stored")
    else:
        assert "nothing is stored" in spool.get_error("--replace", "last")
        assert "stored in parts" in spool.get_error("--replace", "last", "--store-rewritten")
    assert spool.read_values() == ([1, 2, 3] if removal == "undo" else [1, 2, 3, 4, 5])


def test_files_with_a_common_first_row_need_little_memory(spool):
    for index in range(1, 1501):
        spool.write_file(f"{index}.csv", [0, *range(10 * index + 1, 10 * index + 9)])
        if index == 1000:
            spool.store_new()
    ingest_within_memory_limit(spool.cluster, spool.dataset, spool.directory, "--skip-stored", limit_bytes=150 << 20)


def test_a_file_differs_from_a_compressed_one_in_its_last_row(spool):
    path = spool.write_file("a.csv", [7, 1])
    spool.store_new()
    path.with_suffix(".csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()
    spool.store_new()
    spool.write_file("b.csv", [7, 2, 3])
    spool.store_new()
    assert spool.read_values() == [1, 2, 3, 7, 7]


@pytest.mark.parametrize("removal", ["retract", "undo"])
def test_an_edited_file_is_refused_after_its_duplicate_was_removed(spool, removal):
    store_duplicate(spool)
    if removal == "undo":
        undo_batch(spool, "duplicate")
    else:
        retract_files(spool, {"x": [1, 2, 3]})
    status, _ = try_store_file(spool, "log.csv", [1, 9, 3])
    values = read_net_values(spool)
    assert (status, values) == (2, [1, 2, 3])


def test_a_log_grows_after_a_similar_log_grew_at_its_earlier_path(spool):
    store_file(spool, "log.csv", [0, 1, 2, 3])
    rename_file(spool, "log.csv", "a.csv")
    store_file(spool, "log.csv", [0, 1, 2, 9], "--store-rewritten")
    rename_file(spool, "log.csv", "b.csv")
    rename_file(spool, "a.csv", "log.csv")
    store_file(spool, "log.csv", [0, 1, 2, 3, 4], "--store-rewritten")
    try_store_file(spool, "b.csv", [0, 1, 2, 9, 10])
    values = spool.read_values()
    assert values == [0, 0, 1, 1, 2, 2, 3, 4, 9, 10]


@pytest.mark.parametrize("trigger", ["undone_retraction", "later_retractions"])
def test_a_file_with_a_retracted_duplicate_is_not_reported_as_retracted(spool, trigger):
    store_duplicate(spool)
    retract_files(spool, {"x": [1, 2, 3]}, "--batch-id", "first")
    if trigger == "undone_retraction":
        undo_batch(spool, "first")
        retract_files(spool, {"x": [1, 2, 3]}, "--batch-id", "second")
    else:
        store_file(spool, "other.csv", range(1000, 1256))
        retract_files(spool, {str(value): [value] for value in range(1000, 1256)})
    status, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    assert status == 0, output
    assert read_net_values(spool) == [1, 2, 3, 4]


def test_a_copy_of_a_log_with_many_versions_grows(spool):
    for record_count in range(1, 67):
        store_file(spool, "a.csv", range(record_count))
    store_file(spool, "b.csv", range(66))
    store_file(spool, "a.csv", range(67))
    status, _ = try_store_file(spool, "b.csv", [*range(66), 500, 501])
    values = spool.read_values()
    assert (status, values) == (0, [*range(67), 500, 501])


def run_history(spool, steps):
    """Run `steps` on log.csv, which has [1, 2, 3]. The batch ID of each is its index, and a number undoes that step."""
    spool.write_file("log.csv", [1, 2, 3])
    spool.write_file("_other.csv", [50])
    for index, step in enumerate(steps):
        if step == "store":
            spool.run_ingest("--batch-id", index)
        elif step == "retract":
            retract_files(spool, {"x": [1, 2, 3]}, "--batch-id", index)
        elif step == "retract_parts":
            retract_files(spool, {"y": [1, 2], "z": [3]}, "--batch-id", index)
        elif step == "other":
            spool.cluster.run_command("ingest", spool.dataset, spool.directory / "_other.csv", "--batch-id", "other")
            retract_files(spool, {"other": [50]})
        else:
            undo_batch(spool, step)


# The steps, and how often the dataset then has the records.
HISTORIES = [
    (["store", "retract", "store", 2], 0),
    (["store", "retract_parts", "store", 2], 0),
    (["store", "retract", "store", "store", 2], 1),
    (["store", "retract", "store", "retract", 3], 1),
    (["store", "retract", "store", "retract", 1], 1),
    (["store", "store", 1, "retract", 3], 1),
    (["store", "store", "retract", 1], 0),
    (["store", "store", "retract", "retract", 3], 1),
    (["store", "store", "retract", 2, "other", "retract"], 1),
    (["store", "store", "retract"], 1),
    (["store", "store", 1], 1),
]


@pytest.mark.parametrize("values", [[1, 2, 3, 4], [1, 9, 3], [9, 2, 3]], ids=["grown", "edited", "first_row_edited"])
@pytest.mark.parametrize(("steps", "stored_count"), HISTORIES, ids=lambda value: str(value).replace(" ", ""))
def test_stores_retractions_and_undos_of_one_file_are_counted(spool, steps, stored_count, values):
    run_history(spool, steps)
    status, output = try_store_file(spool, "log.csv", values)
    is_grown = len(values) == 4
    assert status == (0 if is_grown == (stored_count > 0) else 2), output
    if status == 2 and is_grown:
        assert "ingest it alone without --skip-stored" in output
        spool.run_ingest()
    assert read_net_values(spool) == ([1, 2, 3] if stored_count > 0 and not is_grown else sorted(values))


def test_an_edit_is_refused_after_the_undo_of_a_longer_version_that_was_stored_in_full(spool):
    store_file(spool, "log.csv", [1, 2])
    spool.write_file("log.csv", [1, 2, 3])
    spool.run_ingest("--batch-id", "second")
    undo_batch(spool, "second")
    assert try_store_file(spool, "log.csv", [1, 9, 3])[0] == 2
    assert spool.read_values() == [1, 2]


def test_the_retraction_of_a_version_that_was_stored_in_full_leaves_the_earlier_one(spool):
    store_file(spool, "log.csv", [1, 2])
    spool.write_file("log.csv", [1, 2, 3])
    spool.run_ingest("--batch-id", "second")
    retract_files(spool, {"x": [1, 2, 3]})
    assert "its records 3 to 3 were undone or retracted" in try_store_file(spool, "log.csv", [1, 2, 3, 4])[1]


def test_a_retraction_of_two_files_is_noticed_after_hundreds_of_later_ones(spool):
    store_file(spool, "other.csv", range(1000, 1600))
    store_file(spool, "log.csv", [1, 2])
    retract_files(spool, {"x": [1, 2, 1000]})
    for values in (range(1001, 1300), [1300], range(1301, 1600)):
        retract_files(spool, {str(value): [value] for value in values})
    assert "undone or retracted" in try_store_file(spool, "log.csv", [1, 2, 3])[1]


def forget_earlier_ingests(spool):
    forget_ingests(spool.cluster, spool.dataset)
    configure_storage(spool.cluster, batch_retention_seconds=100_000)


@pytest.mark.parametrize("is_displaced", [False, True])
@pytest.mark.parametrize("are_undone", [(False, True, False), (True, False, True), (True, True, False)], ids=str)
def test_each_ingest_of_a_reused_batch_id_has_its_own_undo(spool, are_undone, is_displaced):
    logs = {f"{index}.csv": [0 if is_displaced else index, 10 * index] for index in range(1, 4)}
    for (name, values), is_undone in zip(logs.items(), are_undone, strict=True):
        store_file(spool, name, values, "--batch-id", "reused")
        if is_undone:
            undo_batch(spool, "reused")
        if name != "3.csv":
            forget_earlier_ingests(spool)
    for _ in range(2):
        for (name, values), is_undone in zip(logs.items(), are_undone, strict=True):
            status, output = try_store_file(spool, name, [*values, values[-1] + 1])
            assert status == (2 if is_undone else 0), output
            if is_undone:
                assert "undone since" in output
                spool.write_file(name, values)
            else:
                values.append(values[-1] + 1)
        forget_earlier_ingests(spool)
    live_logs = [values for values, is_undone in zip(logs.values(), are_undone, strict=True) if not is_undone]
    assert spool.read_values() == sorted(value for values in live_logs for value in values)


def test_a_log_grows_while_a_shorter_file_with_its_start_arrives(spool):
    store_file(spool, "log.csv", [7, 8])
    spool.write_file("log.csv", [7, 8, 9, 10])
    spool.write_file("copy.csv", [7, 8, 9])
    store_file(spool, "other.csv", [7, 8, 30])
    assert spool.read_values() == [7, 7, 8, 8, 9, 10, 30]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_new_file_starts_with_an_early_version_of_a_log_that_was_stored_in_full_again(spool, is_replaced):
    store_file(spool, "log.csv", [7, 8])
    spool.write_file("_log.csv" if is_replaced else "log.csv", [7, 8, 9, 10])
    if is_replaced:
        rename_file(spool, "_log.csv", "log.csv")
    spool.run_ingest("--batch-id", "second")
    store_file(spool, "other.csv", [7, 8, 30])
    assert spool.read_values() == [7, 7, 7, 8, 8, 8, 9, 10, 30]


def test_a_rotated_log_grows_after_another_with_its_start_was_stored_in_full(spool):
    store_file(spool, "log.csv", [7, 8])
    rename_file(spool, "log.csv", "_old.csv")
    spool.write_file("log.csv", [7, 8, 30])
    spool.run_ingest("--batch-id", "second")
    rename_file(spool, "_old.csv", "old.csv")
    store_file(spool, "old.csv", [7, 8, 9])
    assert spool.read_values() == [7, 7, 8, 8, 9, 30]


@pytest.mark.parametrize("is_original_stored", [False, True])
def test_one_of_two_reordered_copies_grows_after_a_retraction(spool, is_original_stored):
    spool.write_file("a.csv", [1, 2, 3])
    if is_original_stored:
        spool.store_new()
    spool.write_file("b.csv", [3, 2, 1])
    store_file(spool, "c.csv", [3, 2, 1])
    retract_files(spool, {"x": [1, 2, 3]})
    assert "retracted since" in try_store_file(spool, "b.csv", [3, 2, 1, 4])[1]


def test_a_reordered_copy_grows_and_is_rotated(spool):
    store_file(spool, "a.csv", [0, 1, 2, 3])
    store_file(spool, "b.csv", [0, 3, 1, 2])
    store_file(spool, "other.csv", [0, 50, 51])
    rename_file(spool, "b.csv", "b-1.csv")
    store_file(spool, "b-1.csv", [0, 3, 1, 2, 4])
    assert spool.read_values() == [0, 0, 1, 2, 3, 4, 50, 51]


@pytest.mark.parametrize("values", [[3, 2, 1, 0], [0, 3, 2, 1]], ids=["other_start", "same_start"])
@pytest.mark.parametrize("history", ["live", "undone_part", "forgotten_undo"])
def test_a_reordered_copy_that_grows_is_refused_unless_its_original_is_known_to_be_whole(spool, history, values):
    store_file(spool, "a.csv", range(4 if history == "forgotten_undo" else 2), "--batch-id", "first")
    store_file(spool, "a.csv", range(4))
    if history != "live":
        undo_batch(spool, "first")
    if history == "forgotten_undo":
        forget_earlier_ingests(spool)
    store_file(spool, "b.csv", values)
    status, output = try_store_file(spool, "b.csv", [*values, 4])
    assert status == 2 and "delete those rows" in output
    store_file(spool, "b.csv", [4])
    assert spool.read_values() == {"live": [0, 1, 2, 3, 4], "undone_part": [2, 3, 4], "forgotten_undo": [4]}[history]


def test_a_log_grows_after_a_similar_log_returned_with_another_inode(spool):
    store_file(spool, "log.csv", [0, 1, 2, 3])
    rename_file(spool, "log.csv", "_a.csv")
    store_file(spool, "log.csv", [0, 1, 2, 9], "--store-rewritten")
    rename_file(spool, "log.csv", "_b.csv")
    store_file(spool, "log.csv", [0, 1, 2, 3, 4], "--store-rewritten")
    rename_file(spool, "_b.csv", "b.csv")
    store_file(spool, "b.csv", [0, 1, 2, 9, 10])
    assert spool.read_values() == [0, 0, 1, 1, 2, 2, 3, 4, 9, 10]


def test_a_file_grows_whose_records_were_retracted_from_another_before(spool):
    store_file(spool, "other.csv", [9, 1, 2])
    retract_files(spool, {"x": [1, 2]})
    store_file(spool, "log.csv", [1, 2])
    store_file(spool, "log.csv", [1, 2, 3])
    assert read_net_values(spool) == [1, 2, 3, 9]


def test_a_file_grows_after_its_retracted_records_were_stored_again_in_another_order(spool):
    store_file(spool, "log.csv", [1, 2])
    retract_files(spool, {"x": [1, 2]})
    spool.cluster.run_command("ingest", spool.dataset, spool.write_file("_again.csv", [2, 1]), "--batch-id", "again")
    store_file(spool, "log.csv", [1, 2, 3])
    assert read_net_values(spool) == [1, 2, 3]


def test_a_file_grows_after_a_grown_retraction_and_its_repetition(spool):
    for values in ([1, 2], [1, 2, 3]):
        store_file(spool, "log.csv", values)
    for values in ([1, 2], [1, 2, 3]):
        retract_files(spool, {"x": values}, "--skip-stored")
    spool.write_file("log.csv", [1, 2, 3, 4])
    spool.run_ingest()
    store_file(spool, "log.csv", [1, 2, 3, 4, 5])
    assert read_net_values(spool) == [1, 2, 3, 4, 5]


def test_the_undo_of_a_part_is_noticed_after_a_retraction_and_a_repetition(spool):
    store_file(spool, "log.csv", [1])
    store_file(spool, "log.csv", [1, 2], "--batch-id", "part")
    retract_files(spool, {"x": [1, 2]})
    spool.run_ingest("--batch-id", "again")
    undo_batch(spool, "part")
    assert "its records 2 to 2 were undone" in try_store_file(spool, "log.csv", [1, 2, 3])[1]


def test_a_renamed_file_is_edited_after_its_duplicate_was_retracted(spool):
    store_duplicate(spool)
    rename_file(spool, "log.csv", "log-1.csv")
    spool.store_new()
    retract_files(spool, {"x": [1, 2, 3]})
    assert "still has records" in try_store_file(spool, "log-1.csv", [9, 2, 3])[1]


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replace", "undo"])
def test_a_grown_log_is_refused_after_a_retraction_that_equals_a_removed_file(spool, is_replaced):
    store_file(spool, "merged.csv", [7, 1, 2, 8, 3], "--batch-id", "merged")
    (spool.directory / "merged.csv").unlink()
    if not is_replaced:
        undo_batch(spool, "merged")
    spool.write_file("log.csv", [1, 2, 3])
    spool.write_file("other.csv", [7, 8])
    spool.run_ingest(*["--replace", "merged"] * is_replaced)
    retract_files(spool, {"x": [7, 1, 2, 8, 3]})
    status, _ = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    assert (status, read_net_values(spool)) == (2, [])


def test_an_edit_that_keeps_only_an_early_part_of_a_grown_log_is_refused(spool):
    for record_count in (50, 60):
        store_file(spool, "log.csv", range(record_count))
    assert "still has records" in try_store_file(spool, "log.csv", range(1, 49))[1]


@pytest.mark.parametrize("source", ["file", "stdin", "added_column"])
def test_a_retraction_that_is_much_larger_than_the_files_that_it_cancels_is_noticed(spool, source):
    for index in range(300):
        spool.write_file(f"{index}.csv", [10 * index + 1, 10 * index + 2])
    store_file(spool, "live.csv", [5, 6])
    if source == "added_column":
        spool.cluster.run_command("dataset", "add-column", spool.dataset, "site", "--type", "u32", "--default", 0)
    values = [*range(10_000, 110_000), *(10 * index + offset for index in range(300) for offset in (1, 2))]
    random.Random(0).shuffle(values)
    if source == "stdin":
        command = [spool.cluster.program, "--cluster", spool.cluster.cluster_directory, "ingest", spool.dataset]
        text = FORMATTERS["csv"](values)
        subprocess.run([*command, "-", "--retract"], input=text, text=True, env=spool.cluster.environment, check=True)
    else:
        retract_files(spool, {"x": values})
    for index in range(0, 300, 37):
        values = [10 * index + offset for offset in (1, 2, 3)]
        assert "undone or retracted" in try_store_file(spool, f"{index}.csv", values)[1]
        (spool.directory / f"{index}.csv").unlink()
    spool.write_file("live.csv", [5, 6, 7])
    assert spool.store_new()[0] == 1


@pytest.mark.parametrize("removal", ["retraction", "undo", "grown_retraction"])
def test_a_retraction_among_other_rows_counts_after_another_ingest_was_removed(spool, removal):
    store_file(spool, "other.csv", [7])
    store_file(spool, "log.csv", [1, 2], "--batch-id", "first")
    retract_files(spool, {"x": [1, 7, 2]})
    spool.cluster.run_command("ingest", spool.dataset, spool.directory / "log.csv", "--batch-id", "again")
    if removal == "undo":
        undo_batch(spool, "first")
    elif removal == "retraction":
        retract_files(spool, {"y": [1, 2]})
    else:
        store_file(spool, "log.csv", [1, 2, 3])
        retract_files(spool, {"y": [1, 2, 3]})
    assert "if all those batches were undone or retracted" in try_store_file(spool, "log.csv", [1, 2, 3, 4])[1]
    spool.cluster.run_command("ingest", spool.dataset, spool.directory / "log.csv", "--batch-id", "whole")
    store_file(spool, "log.csv", [1, 2, 3, 4, 5])
    assert read_net_values(spool) == [1, 2, 3, 4, 5]


def test_a_log_grows_after_an_undo_and_a_retraction_among_other_rows_were_both_made_up_for(spool):
    store_file(spool, "log.csv", [1, 2], "--batch-id", "first")
    undo_batch(spool, "first")
    spool.run_ingest("--batch-id", "second")
    spool.cluster.run_command("ingest", spool.dataset, spool.write_file("_other.csv", [7]))
    retract_files(spool, {"x": [1, 7, 2]})
    spool.run_ingest("--batch-id", "third")
    store_file(spool, "log.csv", [1, 2, 3])
    assert read_net_values(spool) == [1, 2, 3]


def test_the_remedy_for_an_edited_file_covers_deleted_records(spool):
    for record_count in (3, 6):
        store_file(spool, "log.csv", range(record_count))
    deletion = ["dataset", "delete", spool.dataset, "--where", "n = 1"]
    spool.cluster.run_command(*deletion)
    assert "repeat any `dataset delete`" in try_store_file(spool, "log.csv", [0, 2, 3, 4, 5])[1]
    retract_files(spool, {"x": range(6)})
    spool.cluster.run_command(*deletion)
    spool.run_ingest()
    assert read_net_values(spool) == [0, 2, 3, 4, 5]


def test_a_longer_file_beside_a_stored_one_with_a_long_path_is_refused(spool):
    name = "/".join(["d" * 200] * 3)
    (spool.directory / name).mkdir(parents=True)
    store_file(spool, f"{name}/a.csv", [1, 2])
    assert "if it is a later version" in try_store_file(spool, f"{name}/b.csv", [1, 2, 3])[1]
    rename_file(spool, f"{name}/a.csv", f"{name}/b.csv")
    store_file(spool, f"{name}/b.csv", [1, 2, 3])
    assert spool.read_values() == [1, 2, 3]


def test_a_grown_log_omits_no_rows_that_an_undo_has_removed(cluster):
    spool = Spool(cluster)
    store_file(spool, "other.csv", [7])
    store_file(spool, "log.csv", [1, 2], "--batch-id", "first")
    retract_files(spool, {"x": [1, 7, 2]})
    spool.cluster.run_command("ingest", spool.dataset, spool.directory / "log.csv", "--batch-id", "second")
    store_file(spool, "log.csv", [1, 2, 3, 4])
    undo_batch(spool, "first")
    status, _ = try_store_file(spool, "log.csv", [1, 2, 3, 4, 5])
    assert status == 2
