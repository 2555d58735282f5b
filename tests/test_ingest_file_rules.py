"""The rules of docs/ingest.md: each row is stored once, or its file is refused with a remedy that works."""

import gzip
import os
import shlex
import subprocess

import pytest
from support.cluster import TERCET_PROGRAM
from support.storage import finish_ingest
from test_add_column import add_column, ingest_text, read_rows
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool, forget_ingests

UNSHARE = ["unshare", "--map-root-user", "--mount", "--uts"]
needs_namespaces = pytest.mark.skipif(
    subprocess.run([*UNSHARE, "true"], check=False).returncode != 0, reason="needs user namespaces"
)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def ingest_file(spool, name, *options, expected_status=0):
    command = ["ingest", spool.dataset, spool.directory / name, *options]
    return spool.cluster.run_command(*command, expected_status=expected_status)


def store_version(spool, name, values):
    spool.write_file(name, values)
    return spool.run_ingest("--skip-stored")["batch_id"]


def undo_batch(spool, batch_id):
    spool.cluster.run_command("dataset", "undo", spool.dataset, batch_id)


def test_a_growing_file_has_records_and_retractions(spool):
    rows = [f"{value},1\n" + (f"{value},-1\n" if value % 3 == 0 else "") for value in range(300_000)]
    for text in ("".join(rows), "".join(rows) + "1,-1\n300000,1\n"):
        (spool.directory / "a.csv").write_text("n,sign\n" + text)
        assert ingest_file(spool, "a.csv", "--skip-stored", "--threads", 4).stderr.count("batch_id:") == 1
    assert read_net_values(spool) == [value for value in range(2, 300_000) if value % 3 != 0] + [300_000]


@pytest.mark.parametrize("link_target", ["file", "directory"])
def test_a_link_is_switched_after_the_listing(start_cluster, link_target):
    spool = Spool(start_cluster(2))
    targets = [Spool(spool.cluster).write_file("a.csv", values) for values in ([1, 2], [3])]
    link = spool.directory / "current.csv"
    link.symlink_to(targets[0] if link_target == "file" else targets[0].parent)
    process, gate = spool.start_blocked_ingest("ingest.before_first_read", "--skip-stored")
    link.unlink()
    link.symlink_to(targets[1] if link_target == "file" else targets[1].parent)
    gate.release_thread()
    finish_ingest(spool.cluster, process)
    spool.cluster.run_command("ingest", spool.dataset, *targets, "--skip-stored")
    assert spool.read_values() == [1, 2, 3]


def test_an_incomplete_copy_is_compared_by_the_inferred_schema(spool):
    (spool.directory / "a.csv").write_text(f"n,host,url\n1,{'x' * 400},{'y' * 400}\n")
    for name, row_count in [("b.csv", 20), ("c.csv", 30)]:
        (spool.directory / name).write_text("n,host,url\n" + "".join(f"{index},v,w\n" for index in range(row_count)))
    assert "b.csv may be an incomplete copy" in spool.get_error("--skip-stored")
    (spool.directory / "b.csv").unlink()
    assert spool.store_new() == (31, 0)


@pytest.mark.parametrize("is_original_stored", [False, True])
def test_a_copy_that_ends_within_its_last_row_is_refused(spool, is_original_stored):
    content = spool.write_file("a.csv", [100, 200, 300]).read_bytes()
    if is_original_stored:
        spool.store_new()
    (spool.directory / "b.csv").write_bytes(content[:-2])
    assert "b.csv may be an incomplete copy" in spool.get_error("--skip-stored")
    (spool.directory / "b.csv").write_bytes(content)
    spool.store_new()
    assert spool.read_values() == [100, 200, 300]


@pytest.mark.parametrize("stores_all_rows", [False, True])
@pytest.mark.parametrize("history", ["one_batch", "two_batches", "renamed"])
def test_a_file_that_starts_with_undone_records_is_refused(spool, history, stores_all_rows):
    versions = [[1], [1, 2]] if history == "two_batches" else [[1, 2]]
    for batch_id in [store_version(spool, "a.csv", values) for values in versions]:
        undo_batch(spool, batch_id)
    name = "b.csv" if history == "renamed" else "a.csv"
    (spool.directory / "a.csv").rename(spool.directory / name)
    assert ("b.csv is skipped" in ingest_file(spool, name, "--skip-stored").stderr) == (history == "renamed")
    spool.write_file(name, [1, 2, 3])
    assert "undone since" in spool.get_error("--skip-stored")
    values = [1, 2, 3] if stores_all_rows else [3]
    spool.write_file(name, values)
    spool.run_ingest(*["--skip-stored"] * (not stores_all_rows))
    store_version(spool, name, [*values, 4])
    assert spool.read_values() == [*values, 4]


@pytest.mark.parametrize("undone_index", range(3))
def test_the_undone_part_of_a_log_is_named(spool, undone_index):
    batch_ids = [store_version(spool, "a.csv", range(count)) for count in (2, 4, 6)]
    undo_batch(spool, batch_ids[undone_index])
    spool.write_file("a.csv", range(7))
    first = 2 * undone_index
    for error in (spool.get_error(), spool.get_error("--skip-stored")):
        assert f"its records {first + 1} to {first + 2} were undone" in error and "delete the first 6 rows" in error
    spool.write_file("a.csv", [6])
    ingest_file(spool, spool.write_file("_removed.csv", [first, first + 1]).name, "--batch-id", "removed")
    spool.store_new()
    assert spool.read_values() == list(range(7))


def test_an_undo_outlasts_its_forgotten_ingest(start_cluster):
    spool = Spool(start_cluster(2))
    store_version(spool, "retracted.csv", [1, 2])
    undo_batch(spool, retract_files(spool, {"x": [1, 2]})["batch_id"])
    undo_batch(spool, store_version(spool, "undone.csv", [5]))
    forget_ingests(spool.cluster, spool.dataset)
    spool.write_file("retracted.csv", [1, 2, 3])
    spool.write_file("undone.csv", [5, 6])
    assert "has grown" in ingest_file(spool, "retracted.csv", expected_status=2).stderr
    assert "undone since" in spool.get_error("--skip-stored")
    ingest_file(spool, "undone.csv")
    spool.store_new()
    assert read_net_values(spool) == [1, 2, 3, 5, 6]


@pytest.mark.parametrize("stores_all_rows", [False, True])
def test_one_retraction_cancels_two_files(spool, stores_all_rows):
    spool.write_file("b.csv", range(1000, 1500))
    store_version(spool, "a.csv", range(500))
    retract_files(spool, {"x": [*range(500), *range(1000, 1500)]})
    spool.write_file("a.csv", range(501))
    assert "some or all of them were undone or retracted" in spool.get_error("--skip-stored")
    values = list(range(501)) if stores_all_rows else [500]
    spool.write_file("a.csv", values)
    ingest_file(spool, "a.csv", *(["--batch-id", "all"] if stores_all_rows else ["--skip-stored", "--store-rewritten"]))
    store_version(spool, "a.csv", [*values, 501])
    assert read_net_values(spool) == [*values, 501]


def test_a_log_grows_beside_retractions(spool):
    spool.write_file("b.csv", range(1000, 1500))
    store_version(spool, "a.csv", [1, 2, 3])
    retract_files(spool, {"x": [2], "y": range(1000, 1499)})
    store_version(spool, "a.csv", [1, 2, 3, 4])
    assert read_net_values(spool) == [1, 3, 4, 1499]


@pytest.mark.parametrize("change", ["hard_link", "hard_link_in_spool", "touch", "growth", "rename"])
def test_a_longer_file_beside_one_with_the_stored_bytes_is_refused(spool, change):
    if change == "growth":
        store_version(spool, "monday.csv", [1])
    store_version(spool, "monday.csv", [1, 2])
    path = spool.directory / "monday.csv"
    if change.startswith("hard_link"):
        os.link(path, spool.directory / ("_backup.csv" if change == "hard_link" else "backup.csv"))
    elif change == "touch":
        path.touch()
    elif change == "rename":
        path.rename(spool.directory / "archive.csv")
    spool.store_new()
    spool.write_file("tuesday.csv", [1, 2, 3])
    assert "tuesday.csv starts with the 2 records" in spool.get_error("--skip-stored")
    ingest_file(spool, "tuesday.csv", "--batch-id", "tuesday")
    assert spool.store_new()[0] == 0
    assert spool.read_values() == [1, 1, 2, 2, 3]


def test_many_logs_with_the_same_first_rows_are_rotated(spool):
    logs = [[*range(200), 1000 * index] for index in range(1, 5)]
    for index, values in enumerate(logs):
        store_version(spool, f"{index}.csv", values)
    for index, values in enumerate(logs):
        (spool.directory / f"{index}.csv").unlink()
        spool.write_file(f"{index}-old.csv.gz", [*values, 9000 + index])
    assert spool.store_new() == (4, 0)


def ingest_on_host(spool, host_name, directory, *options):
    """Run `--skip-stored` on the spool's path, where the host has `directory`."""
    script = 'hostname "$1" && mount --bind "$2" "$3" && shift 3 && exec "$@"'
    command = [TERCET_PROGRAM, "--cluster", spool.cluster.cluster_directory, "ingest", spool.dataset, spool.directory]
    return subprocess.run(
        [*UNSHARE, "sh", "-c", script, "sh", host_name, directory, spool.directory, *command, *options],
        env=spool.cluster.environment,
        capture_output=True,
        text=True,
        check=False,
    )


@needs_namespaces
def test_two_hosts_have_other_files_at_one_path(spool):
    hosts = {name: Spool(spool.cluster) for name in "abc"}

    def store_on_host(name, values, option="--skip-stored"):
        hosts[name].write_file("flows.csv", values)
        process = ingest_on_host(spool, name, hosts[name].directory, option)
        return process.stderr if process.returncode != 0 else None

    assert store_on_host("a", [1, 2]) is None
    assert store_on_host("b", [5, 1, 6]) is None
    assert "starts with the 2 records" in store_on_host("c", [1, 2, 9])
    assert store_on_host("c", [1, 2, 9], "--batch-id=c") is None
    assert "still has records" in store_on_host("a", [0, 1, 2])
    assert "still has records" in store_on_host("b", [0, 5, 1, 6])
    assert store_on_host("a", [1, 2, 3]) is None
    assert store_on_host("b", [5, 1, 6, 7]) is None
    assert spool.read_values() == [1, 1, 1, 2, 2, 3, 5, 6, 7, 9]


@needs_namespaces
def test_a_shared_directory_is_ingested_under_changing_host_names(spool):
    for index, name in enumerate(["log.csv", "log.csv", "log.csv.gz"]):
        (spool.directory / "log.csv").unlink(missing_ok=True)
        spool.write_file(name, range(index + 2))
        assert ingest_on_host(spool, f"container-{index}", spool.directory, "--skip-stored").returncode == 0
    assert spool.read_values() == list(range(4))


@pytest.mark.parametrize("first_options", [["--timezone", "Europe/Paris"], []], ids=["zone", "no_zone"])
def test_a_later_timezone_applies_only_to_its_ingest(spool, monkeypatch, first_options):
    monkeypatch.setitem(spool.cluster.environment, "TZ", "UTC")
    ingest_text(spool, "a.csv", "n,time\n1,2026-01-05 12:00:00\n", *first_options)
    (spool.directory / "_b.csv").write_text("n,time\n2,2026-01-05 12:00:00\n")
    assert "applies only to this ingest" in ingest_file(spool, "_b.csv", "--timezone", "Asia/Tokyo").stderr
    path = spool.directory / "a.csv"
    path.with_suffix(".csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.write_text("n,time\n3,2026-01-05 12:00:00\n")
    spool.store_new()
    hour = 11 if first_options else 12
    assert [(n, time.hour) for n, time in read_rows(spool)] == [(1, hour), (2, 3), (3, hour)]


def test_replacing_the_first_ingest_corrects_the_timezone(spool):
    text = "n,time\n1,2026-01-05 12:00:00\n"
    ingest_text(spool, "a.csv", text, "--timezone", "Asia/Tokyo", "--batch-id", "first")
    ingest_text(spool, "a.csv", text, "--timezone", "Europe/Paris", "--batch-id", "second", "--replace", "first")
    ingest_text(spool, "b.csv", text.replace("1,", "2,"))
    assert [(n, time.hour) for n, time in read_rows(spool)] == [(1, 11), (2, 11)]


@pytest.mark.parametrize("remedy", ["retract", "replace"])
def test_a_corrected_file_of_a_batch_of_two(spool, remedy):
    spool.write_file("b.csv", [7, 8])
    batch_id = store_version(spool, "a.csv", [1, 99, 3])
    spool.write_file("a.csv", [1, 2, 3])
    error = spool.get_error("--skip-stored")
    assert "earlier version with --retract" in error and f'all files of that batch with --replace "{batch_id}"' in error
    error = ingest_file(spool, "a.csv", "--batch-id", "fix", "--replace", batch_id, expected_status=2).stderr
    assert "would remove all 2 files" in error and "b.csv" in error
    if remedy == "retract":
        retract_files(spool, {"x": [1, 99, 3]})
    else:
        spool.run_ingest("--replace", batch_id)
    spool.store_new()
    assert read_net_values(spool) == [1, 2, 3, 7, 8]


@pytest.mark.parametrize("replaced_index", range(2))
def test_a_file_that_two_batches_stored_cannot_replace_one(spool, replaced_index):
    batch_ids = [store_version(spool, "a.csv", values) for values in ([1, 99], [1, 99, 3])]
    spool.write_file("a.csv", [1, 2, 3])
    assert "was stored in parts" in spool.get_error("--batch-id", "fix", "--replace", batch_ids[replaced_index])
    retract_files(spool, {"x": [1, 99, 3]})
    spool.run_ingest()
    assert read_net_values(spool) == [1, 2, 3]


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("options", [["--batch-id", "monday"], ["--batch-id", "third", "--replace", "monday"]])
def test_the_remedy_for_a_removed_batch_stores_its_file_once(spool, options, is_replaced):
    spool.write_file("a.csv", [1, 99])
    spool.run_ingest("--batch-id", "monday")
    spool.write_file("a.csv", [1, 2])
    if is_replaced:
        spool.run_ingest("--batch-id", "second", "--replace", "monday")
    else:
        undo_batch(spool, "monday")
    assert "repeat the ingest without --batch-id and --replace" in spool.get_error(*options)
    ingest_file(spool, "a.csv", expected_status=2 if is_replaced else 0)
    assert spool.read_values() == [1, 2]


def test_the_remedy_for_a_correction_without_replace(spool):
    for batch_id, values in [("monday", [1, 99]), ("second", [1, 2])]:
        spool.write_file("a.csv", values)
        spool.run_ingest("--batch-id", batch_id)
    error = spool.get_error("--batch-id", "second", "--replace", "monday")
    spool.cluster.run_command(*error.split("`")[1].split()[1:])
    assert spool.read_values() == [1, 2]


@pytest.mark.parametrize("options", [["--skip-stored"], ["--replace", "monday"]])
def test_the_remedies_for_a_late_file_of_a_batch(spool, options):
    spool.write_file("a.csv", [1])
    spool.run_ingest("--batch-id", "monday")
    spool.write_file("late.csv", [2])
    assert options[0] in spool.get_error("--batch-id", "monday")
    spool.run_ingest(*options)
    assert spool.read_values() == [1, 2]


@pytest.mark.parametrize("first_index", range(2))
def test_overlapping_ingests_of_an_incomplete_row_store_one_record(start_cluster, first_index):
    spool = Spool(start_cluster(2))
    store_version(spool, "other.csv", [1])
    ingests = []
    for text in ("n\n15", "n\n1500\n"):
        (spool.directory / "a.csv").write_text(text)
        ingests.append(spool.start_blocked_ingest("ingest.before_commit", "--skip-stored"))
    for process, gate in (ingests[first_index], ingests[1 - first_index]):
        gate.release_thread()
        spool.cluster.finish_command(process, expected_status=None)
    assert spool.read_values() == [1, [15, 1500][first_index]]


def test_another_ingest_stores_the_file_between_two_lookups(start_cluster):
    spool = Spool(start_cluster(2))
    spool.write_file("a.csv", [1, 2])
    process, gate = spool.start_blocked_ingest("ingest.before_version_lookup", "--skip-stored")
    ingest_file(spool, spool.write_file("_copy.csv", [1, 2]).name)
    gate.release_thread()
    assert finish_ingest(spool.cluster, process)["skipped_file_count"] == 1
    assert spool.read_values() == [1, 2]


def store_file_and_add_its_field(spool):
    schema_path = spool.cluster.write_schema({"n": "u64"})
    ingest_text(spool, "a.csv", "n,site\n1,lyon\n2,lyon\n", "--schema", schema_path)
    add_column(spool, "site", "string(20)", "new york")


def test_a_retraction_needs_the_default_of_an_added_column(spool):
    store_file_and_add_its_field(spool)
    for error in (spool.get_error("--retract"), spool.get_error("--retract", "--skip-stored")):
        options = shlex.split(error.partition("to cancel that file, pass ")[2].partition(", and")[0])
    spool.run_ingest("--retract", *options)
    assert read_net_values(spool) == []


def test_a_file_that_differs_only_in_an_added_column_is_no_repeat(spool):
    store_file_and_add_its_field(spool)
    (spool.directory / "copy.csv.gz").write_bytes(gzip.compress((spool.directory / "a.csv").read_bytes()))
    assert spool.store_new() == (0, 2)
    (spool.directory / "b.csv").write_text("n,site\n1,nice\n2,nice\n")
    assert "only in columns that were added since" in spool.get_error("--skip-stored")
    ingest_file(spool, "b.csv", "--batch-id", "nice")
    assert spool.store_new() == (0, 3)
    assert read_rows(spool) == [(1, "new york"), (1, "nice"), (2, "new york"), (2, "nice")]


def test_a_forgotten_batch_is_not_repeated(start_cluster):
    spool = Spool(start_cluster(2))
    spool.write_file("a.csv", [1])
    spool.run_ingest("--batch-id", "monday")
    forget_ingests(spool.cluster, spool.dataset)
    assert "beyond the retention limits" in spool.get_error("--batch-id", "monday")
    assert spool.store_new() == (0, 1)
    spool.write_file("a.csv", [2])
    spool.run_ingest("--batch-id", "monday")
    assert spool.read_values() == [1, 2]


def test_a_row_is_corrected_in_the_later_part_of_a_log(spool):
    for values in ([1, 2], [1, 2, 99], [1, 2, 99, 4]):
        store_version(spool, "a.csv", values)
    spool.write_file("a.csv", [1, 2, 3, 4])
    assert "earlier version with --retract" in spool.get_error("--skip-stored")
    retract_files(spool, {"x": [1, 2, 99, 4]})
    spool.run_ingest()
    store_version(spool, "a.csv", [1, 2, 3, 4, 5])
    assert read_net_values(spool) == [1, 2, 3, 4, 5]
