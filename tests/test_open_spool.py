"""Open bugs of the file registry: rows that are stored twice, or not at all."""

import collections
import gzip
import itertools
import random
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_ingest_checksum
from support.commands import read_csv_rows, try_command, write_text
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import configure_storage
from test_ingest_checksum import SEED, absorb_words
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


def check_values(spool, *allowed_values):
    """Check that the dataset's net values are one of `allowed_values`."""
    rows = read_csv_rows(spool.cluster, "totals", spool.dataset, "--group-by", "n")
    counts = {int(row["n"]): int(row["count"]) for row in rows if row["count"] != "0"}
    with raise_as_bug():
        assert counts in [collections.Counter(values) for values in allowed_values], counts


def add_site_column(spool):
    spool.cluster.run_command("dataset", "add-column", spool.dataset, "site", "--type", "u32", "--default", 0)


def wait_until_forgotten(spool, batch_id):
    """Make the dataset forget an ingest. Each further ingest stores the value 0. Return their count."""
    configure_storage(spool.cluster, batch_retention_seconds=1)
    for ingest_count in range(1, 100):
        time.sleep(1)
        assert try_ingest(spool, "--batch-id", f"later-{ingest_count}", path=write_text(spool.cluster, "n\n0\n"))
        if batch_id not in str(spool.cluster.run_json("dataset", "describe", spool.dataset)["batches"]):
            return ingest_count
    pytest.fail(f"batch_id={batch_id} is not forgotten")


@mark_open_bug("each `--timezone` replaces the zone by which stored files are compared")
def test_a_rotated_file_is_not_stored_again_after_an_ingest_with_another_zone(cluster, spool):
    def format_rows(values):
        return "time,n\n" + "".join(f"2026-01-05 12:00:{value:02},{value}\n" for value in values)

    assert try_ingest(spool, "--timezone", "Europe/Paris", path=write_text(cluster, format_rows([0])))
    path = spool.directory / "paris.csv"
    path.write_text(format_rows(range(1, 50)))
    spool.store_new()
    is_stored = try_ingest(spool, "--timezone", "America/New_York", path=write_text(cluster, format_rows([50])))
    path.with_name("paris.csv.1.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()
    try_ingest(spool, "--skip-stored")
    check_values(spool, range(50 + is_stored))


@mark_open_bug("a file counts as the start of another only if it has fewer records")
def test_a_copy_that_ends_within_its_last_row_is_not_stored(spool):
    content = spool.write_file("monday.csv", range(1000, 1100)).read_bytes()
    spool.store_new()
    (spool.directory / "copy.csv").write_bytes(content[:-3])
    try_ingest(spool, "--skip-stored")
    check_values(spool, range(1000, 1100))


@mark_open_bug("the versions of files with the same first 128 rows displace each other")
def test_the_first_of_three_similar_logs_is_recognized_after_its_rotation(spool):
    logs = [[*range(200), *range(1000 * index, 1000 * index + 100)] for index in (1, 2, 3)]
    for index, values in enumerate(logs):
        spool.write_file(f"log-{index}.csv", values)
        spool.store_new()
    spool.write_file("log-0.csv", [*logs[0], 9999]).rename(spool.directory / "log-0.csv.1")
    is_stored = try_ingest(spool, "--skip-stored")
    check_values(spool, sum(logs, [9999] * is_stored))


@mark_open_bug("a forgotten ingest no longer counts as undone")
def test_an_undone_retraction_stays_undone_once_it_is_forgotten(start_cluster):
    spool = Spool(start_cluster(2))
    spool.write_file("log.csv", range(1, 101))
    spool.run_ingest()
    spool.run_ingest("--retract", "--batch-id", "mistake")
    spool.cluster.run_command("dataset", "undo", spool.dataset, "mistake")
    zero_count = wait_until_forgotten(spool, "mistake")
    spool.write_file("log.csv", range(1, 151))
    end_value = 151 if try_ingest(spool) else 101
    check_values(spool, [0] * zero_count + list(range(1, end_value)))


@mark_open_bug("an ingest with a batch ID ignores the file registry")
def test_the_repeat_of_a_forgotten_batch_id_stores_nothing(start_cluster):
    spool = Spool(start_cluster(2))
    spool.write_file("log.csv", range(1, 101))
    spool.run_ingest("--batch-id", "monday")
    zero_count = wait_until_forgotten(spool, "monday")
    try_ingest(spool, "--batch-id", "monday")
    check_values(spool, [0] * zero_count + list(range(1, 101)))


def store_file_before_its_column(spool):
    """Return a stored file with the field `site`, whose column is added later."""
    assert try_ingest(spool, path=write_text(spool.cluster, "n\n0\n"))
    path = write_text(spool.cluster, "n,site\n1,7\n2,7\n")
    assert try_ingest(spool, path=path)
    add_site_column(spool)
    return path


@mark_open_bug("the retractions have the file's field, and the records the column's default")
def test_a_retraction_after_an_added_column_cancels_its_records(cluster, spool):
    if try_ingest(spool, "--retract", path=store_file_before_its_column(spool)):
        rows = read_csv_rows(cluster, "totals", spool.dataset, "--group-by", "n,site")
        with raise_as_bug():
            assert [row["n"] for row in rows if row["count"] != "0"] == ["0"]


@mark_open_bug("files are compared by the earlier schema")
def test_a_file_that_differs_only_in_an_added_column_is_not_skipped(cluster, spool):
    store_file_before_its_column(spool)
    if try_ingest(spool, "--skip-stored", path=write_text(cluster, "n,site\n1,8\n2,8\n")):
        check_values(spool, [0, 1, 1, 2, 2])


@mark_open_bug("a retraction after `add-column` is not attributed to its file")
def test_the_next_version_of_a_retracted_file_is_stored_after_an_added_column(spool):
    spool.write_file("log.csv", [1, 2])
    spool.run_ingest()
    add_site_column(spool)
    spool.run_ingest("--retract")
    spool.write_file("log.csv", [1, 2, 3])
    try_ingest(spool)
    check_values(spool, [1, 2, 3])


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


@mark_open_bug("the commit's guard has no key that the two versions share")
@pytest.mark.parametrize("first_index", [0, 1], ids=["incomplete_first", "complete_first"])
def test_overlapping_ingests_store_an_incomplete_row_or_its_completion(cluster, spool, first_index):
    assert try_ingest(spool, path=write_text(cluster, "n\n1\n"))
    ingests = []
    for text in ("n\n15", "00\n"):
        with (spool.directory / "log.csv").open("a") as file:
            file.write(text)
        ingests.append(spool.start_blocked_ingest("ingest.before_commit", "--skip-stored"))
    for process, gate in (ingests[first_index], ingests[1 - first_index]):
        gate.release_thread()
        cluster.finish_command(process, expected_status=None)
    check_values(spool, [1, 15], [1, 1500])


@mark_open_bug("the content keys and the versions are read in two requests", is_strict=False)
def test_overlapping_runs_refuse_no_unchanged_file(cluster):
    generator, deadline, duration_seconds = random.Random(1), time.monotonic() + 20, 0.05
    dataset = Spool(cluster).dataset
    for round_index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        spool, processes = Spool(cluster), []
        for index in range(100):
            spool.write_file(f"{index}.csv", [200 * round_index + index, 200 * round_index + index + 100])
        for _ in range(4):
            time.sleep(generator.uniform(0, duration_seconds / 4))
            start_time = time.monotonic()
            processes.append(cluster.start_command("ingest", dataset, spool.directory, "--skip-stored", "--threads", 1))
        results = [cluster.finish_command(process, expected_status=None) for process in processes]
        duration_seconds = time.monotonic() - start_time
        with raise_as_bug():
            assert [result.stderr for result in results if result.returncode != 0] == []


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
