"""Open bugs of the file registry. Each test ends with the ingest that omits, duplicates or refuses rows."""

import pytest
import test_ingest_before_finalize
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import configure_storage
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool, forget_ingests
from test_ingest_version_history import rename_file

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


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


def forget_earlier_ingests(spool):
    forget_ingests(spool.cluster, spool.dataset)
    configure_storage(spool.cluster, batch_retention_seconds=100_000)


def reuse_batch_id(spool, values):
    path = spool.write_file("b.csv", values)
    spool.cluster.run_command("ingest", spool.dataset, path, "--batch-id", "reused")


@mark_open_bug("below feature version 7, no inode_hash relates a renamed version to its original")
def test_a_new_log_starts_with_a_renamed_early_version_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    store_file(spool, "log.csv", [7, 8])
    rename_file(spool, "log.csv", "log-1.csv")
    spool.store_new()
    store_file(spool, "log-1.csv", [7, 8, 9, 10])
    store_file(spool, "other.csv", [7, 8, 30])
    values = spool.read_values()
    with raise_as_bug():
        assert values == [7, 7, 8, 8, 9, 10, 30]


@mark_open_bug(
    "find_stored_prefix checks only the path's last version for an edit, and not whether a duplicate is live"
)
@pytest.mark.parametrize("removal", ["retract", "undo"])
def test_an_edited_file_is_refused_after_its_duplicate_was_removed(spool, removal):
    store_duplicate(spool)
    if removal == "undo":
        undo_batch(spool, "duplicate")
    else:
        retract_files(spool, {"x": [1, 2, 3]})
    status, _ = try_store_file(spool, "log.csv", [1, 9, 3])
    values = read_net_values(spool)
    with raise_as_bug():
        assert (status, values) == (2, [1, 2, 3])


@mark_open_bug("count_retractions includes undone retractions, and has no count after kMaxLoggedFileCount files")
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
    _, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    with raise_as_bug():
        assert "which were retracted since" not in output


@mark_open_bug("find_undo_limit applies the undo of a reused batch ID to the versions of its earlier ingest")
def test_the_undo_of_a_reused_batch_id_leaves_the_earlier_file_stored(spool):
    store_file(spool, "a.csv", [50], "--batch-id", "reused")
    forget_earlier_ingests(spool)
    reuse_batch_id(spool, [1, 2])
    undo_batch(spool, "reused")
    status, _ = try_store_file(spool, "a.csv", [50, 51])
    values = spool.read_values()
    with raise_as_bug():
        assert (status, values) == (0, [50, 51])


@mark_open_bug("an undone version counts as live while its reused batch ID is remembered, and after it is displaced")
@pytest.mark.parametrize("is_displaced", [False, True])
def test_an_undone_file_stays_undone_after_its_batch_id_is_reused(spool, is_displaced):
    store_file(spool, "a.csv", [0, 50], "--batch-id", "reused")
    undo_batch(spool, "reused")
    forget_earlier_ingests(spool)
    reuse_batch_id(spool, [0 if is_displaced else 1, 2])
    if is_displaced:
        forget_earlier_ingests(spool)
    status, _ = try_store_file(spool, "a.csv", [0, 50, 51])
    values = spool.read_values()
    with raise_as_bug():
        assert status == 2 or 50 in values


@mark_open_bug("find_continued_version selects another log with the same path, record_count and record_samples")
def test_a_log_grows_after_a_similar_log_grew_at_its_earlier_path(spool):
    store_file(spool, "log.csv", [0, 1, 2, 3])
    rename_file(spool, "log.csv", "a.csv")
    store_file(spool, "log.csv", [0, 1, 2, 9], "--store-rewritten")
    rename_file(spool, "log.csv", "b.csv")
    rename_file(spool, "a.csv", "log.csv")
    store_file(spool, "log.csv", [0, 1, 2, 3, 4], "--store-rewritten")
    try_store_file(spool, "b.csv", [0, 1, 2, 9, 10])
    values = spool.read_values()
    with raise_as_bug():
        assert values == [0, 0, 1, 1, 2, 2, 3, 4, 9, 10]


@mark_open_bug("a history of kMaxHistorySizeForCopies versions records no copy, so the copied version is superseded")
def test_a_copy_of_a_log_with_many_versions_grows(spool):
    for record_count in range(1, 67):
        store_file(spool, "a.csv", range(record_count))
    store_file(spool, "b.csv", range(66))
    store_file(spool, "a.csv", range(67))
    status, _ = try_store_file(spool, "b.csv", [*range(66), 500, 501])
    values = spool.read_values()
    with raise_as_bug():
        assert (status, values) == (0, [*range(67), 500, 501])


@mark_open_bug("find_stored_records lets a shorter file of the same ingest supersede a log's own version")
def test_a_log_grows_while_a_shorter_file_with_its_start_arrives(spool):
    store_file(spool, "log.csv", [7, 8])
    spool.write_file("log.csv", [7, 8, 9, 10])
    _, output = try_store_file(spool, "other.csv", [7, 8, 30])
    with raise_as_bug():
        assert "does not start with all of them" not in output


@mark_open_bug("remove_superseded_versions ignores a later version that was stored in full")
def test_a_new_file_starts_with_an_early_version_of_a_log_that_was_stored_in_full_again(spool):
    store_file(spool, "log.csv", [7, 8])
    spool.write_file("log.csv", [7, 8, 9, 10])
    spool.run_ingest("--batch-id", "second")
    store_file(spool, "other.csv", [7, 8, 30])
    values = spool.read_values()
    with raise_as_bug():
        assert values == [7, 7, 7, 8, 8, 8, 9, 10, 30]


@mark_open_bug("two skipped files with another first record than the original's count as two stored duplicates")
def test_one_of_two_reordered_copies_grows_after_a_retraction(spool):
    store_file(spool, "a.csv", [1, 2, 3])
    spool.write_file("b.csv", [3, 2, 1])
    store_file(spool, "c.csv", [3, 2, 1])
    retract_files(spool, {"x": [1, 2, 3]})
    status, _ = try_store_file(spool, "b.csv", [3, 2, 1, 4])
    values = read_net_values(spool)
    with raise_as_bug():
        assert (status, values) in ((2, []), (0, [1, 2, 3, 4]))


@mark_open_bug("list_predecessors returns a reordered copy without its original, so no version counts as live")
def test_a_reordered_copy_grows_and_is_rotated(spool):
    store_file(spool, "a.csv", [0, 1, 2, 3])
    store_file(spool, "b.csv", [0, 3, 1, 2])
    store_file(spool, "other.csv", [0, 50, 51])
    rename_file(spool, "b.csv", "b-1.csv")
    status, _ = try_store_file(spool, "b-1.csv", [0, 3, 1, 2, 4])
    values = spool.read_values()
    with raise_as_bug():
        assert (status, values) == (0, [0, 0, 1, 2, 3, 4, 50, 51])
