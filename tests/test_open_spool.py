"""Open bugs of the file registry: rows that are stored twice, or not at all."""

import random
import signal
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_ingest_checksum
from support.cluster import wait_until
from support.commands import try_command
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_checksum import SEED, absorb_words
from test_ingest_misreads import format_lines
from test_ingest_readings import make_google_entry
from test_ingest_retractions import retract_files
from test_ingest_skip_stored import Spool

upgraded_cluster = test_ingest_checksum.upgraded_cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def try_ingest(spool, *options, path=None):
    """Return whether the ingest of `path`, by default the directory, has succeeded."""
    return try_command(spool.cluster, "ingest", spool.dataset, path or spool.directory, *options).returncode == 0


def check_values(spool, expected_values):
    values = spool.read_values()
    with raise_as_bug():
        assert values == sorted(expected_values)


@mark_open_bug("only 14 records of a file are remembered")
def test_an_edited_file_with_few_unchanged_rows_is_not_stored_again(spool):
    for index in range(30):  # About a quarter of such edits are missed.
        values = range(10_000 * index, 10_000 * index + 1000)
        path = spool.write_file(f"{index}.csv", values)
        assert try_ingest(spool, "--skip-stored", path=path)
        kept_values = set(random.Random(index).sample(values, 100))
        spool.write_file(path.name, [value if value in kept_values else value + 5000 for value in values])
        if try_ingest(spool, "--skip-stored", path=path):
            break
    values = spool.read_values()
    with raise_as_bug():
        assert len(values) == len(set(values))


@mark_open_bug("the files equal two whose records happen to be equal")
def test_a_file_that_overlaps_a_stored_one_stores_no_row_twice(spool):
    spool.write_file("a.csv", range(1000))
    spool.store_new()
    spool.write_file("b.csv", range(500, 1500))
    check_values(spool, range(1500 if try_ingest(spool, "--skip-stored") else 1000))


@mark_open_bug("the file equals a copy, or a rotated version, of the stored one")
@pytest.mark.parametrize("first_file", ["undone", "equal", "deleted_start"])
def test_skip_stored_omits_no_record_of_a_new_file(cluster, spool, first_file):
    monday, tuesday = [1, 2, 3], [1, 2, 3, 4, 5] if first_file == "deleted_start" else [1, 2, 3]
    path = spool.write_file("monday.csv", monday)
    receipt = spool.run_ingest("--skip-stored")
    if first_file != "equal":
        path.unlink()
    if first_file == "undone":
        cluster.run_command("dataset", "undo", spool.dataset, receipt["batch_id"])
        monday = []
    spool.write_file("tuesday.csv", tuesday)
    if try_ingest(spool, "--skip-stored"):
        check_values(spool, monday + tuesday)


def read_first_links(cluster):
    table = pq.read_table(cluster.directory / "links-0.parquet")
    return table.to_pylist(), table.schema


@mark_open_bug("release 0.3.1 remembered no records of a file")
@pytest.mark.parametrize("upgraded_cluster", ["0.3.1"], indirect=True)
def test_an_edited_file_of_an_earlier_release_is_not_stored_again(upgraded_cluster):
    rows, schema = read_first_links(upgraded_cluster)
    rows[0]["src_device"] ^= 1
    path = upgraded_cluster.directory / "links-0.parquet"
    pq.write_table(pa.Table.from_pylist(rows, schema), path)
    receipt = upgraded_cluster.run_json("ingest", "links", path, "--skip-stored", expected_status=None)
    with raise_as_bug():
        assert receipt.get("record_count", 0) <= 1


@mark_open_bug("the index has the same entry for a true repeat")
@pytest.mark.parametrize("upgraded_cluster", ["0.3.1"], indirect=True)
def test_a_constructed_file_is_no_repeat_of_an_ingest_without_a_keyed_checksum(upgraded_cluster):
    rows, schema = read_first_links(upgraded_cluster)
    source = rows[0]["src_device"]
    rows[0]["src_device"] ^= 1
    rows[0]["dst_device"] ^= absorb_words(source, SEED, SEED) ^ absorb_words(source ^ 1, SEED, SEED)
    path = upgraded_cluster.write_table(pa.Table.from_pylist(rows, schema))
    receipt = upgraded_cluster.run_json("ingest", "links", path, "--batch-id", "links-0", expected_status=None)
    with raise_as_bug():
        assert not receipt.get("duplicate")


@mark_open_bug("the receipt is looked up in the index, which the drop has cleared", is_strict=False)
def test_a_replacement_that_precedes_a_drop_gets_its_receipt(start_cluster):
    spool = Spool(cluster := start_cluster(2))
    spool.write_file("a.csv", [1])
    spool.run_ingest("--batch-id", "first")
    spool.write_file("a.csv", [2, 3])
    process, gate = spool.start_blocked_ingest("operation.before_start", "--replace", "first")
    process.send_signal(signal.SIGSTOP)
    time.sleep(2)  # Its pending request ends meanwhile, and otherwise the bug does not show.
    gate.release_thread()
    wait_until(lambda: cluster.run_json("dataset", "describe", spool.dataset)["record_count"] == 2, "the commit")
    cluster.run_command("dataset", "drop", spool.dataset)
    process.send_signal(signal.SIGCONT)
    result = cluster.finish_command(process, expected_status=None)
    with raise_as_bug():
        assert "nothing is stored" not in result.stdout


@mark_open_bug("a retraction with other rows is compared only with the length of the log's last version")
def test_the_retraction_of_an_earlier_version_among_other_rows_is_noticed(spool):
    spool.write_file("other.csv", [7])
    for values in ([1, 2], [1, 2, 3, 4]):
        spool.write_file("log.csv", values)
        spool.store_new()
    retract_files(spool, {"x": [1, 7, 2]})
    spool.write_file("log.csv", [1, 2, 3, 4, 5])
    is_stored = try_ingest(spool, "--skip-stored")
    with raise_as_bug():
        assert not is_stored


@mark_open_bug("the key of a path has the partition values of the path that was named")
def test_an_edit_is_noticed_through_a_link_to_a_partition_directory(spool):
    directory, link = spool.directory / "site=a", spool.directory / "current"
    directory.mkdir()
    link.symlink_to(directory)
    spool.write_file("site=a/log.csv", [1, 2, 3])
    assert try_ingest(spool, "--skip-stored", path=link)
    spool.write_file("site=a/log.csv", [0, 2, 3])
    try_ingest(spool, "--skip-stored", path=directory)
    check_values(spool, [1, 2, 3])


@mark_open_bug("the registry does not tell a replacement from an undo")
@pytest.mark.parametrize("has_undone_growth", [False, True])
def test_a_log_that_grows_after_its_replacement_is_not_stored_twice(cluster, spool, has_undone_growth):
    spool.write_file("log.csv", [1, 2])
    spool.run_ingest("--batch-id", "first")
    if has_undone_growth:
        spool.write_file("log.csv", [1, 2, 3])
        cluster.run_command("dataset", "undo", spool.dataset, spool.run_ingest("--skip-stored")["batch_id"])
    assert try_ingest(spool, "--replace", "first", path=spool.write_file("_corrected.csv", [9, 2]))
    spool.write_file("log.csv", [1, 2, 3, 4])
    try_ingest(spool)
    values = spool.read_values()
    with raise_as_bug():
        assert values.count(2) == 1


@mark_open_bug("the sample keeps the first entry of a connection's reporter, even one that its ingest retracts")
def test_a_google_connection_without_live_entries_accepts_the_other_reporter(spool):
    def try_ingest_entries(name, entries):
        rows = [make_google_entry(end, 1, size, is_wrapped=True) | {"sign": sign} for end, size, sign in entries]
        (path := spool.directory / name).write_text(format_lines(*rows))
        return try_ingest(spool, path=path)

    assert try_ingest_entries("a.log", [("SRC", 100, 1), ("SRC", 100, -1), ("SRC", 90, 1)])
    is_stored = try_ingest_entries("b.log", [("SRC", 90, -1), ("DEST", 91, 1)])
    with raise_as_bug():
        assert is_stored
