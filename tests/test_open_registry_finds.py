"""Expected failures for open bugs in the file registry. Each has a file in journal/."""

import gzip
import os
import shutil
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM, Cluster
from test_ingest import ingest_within_memory_limit
from test_ingest_retractions import read_net_values
from test_ingest_skip_stored import Spool, forget_ingests
from test_upgrade import kill_migration
from upgrade import create_disks_fixture
from upgrade.archives import extract_archive


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


@pytest.fixture
def unfinalized_cluster(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, create_disks_fixture.get_archive_path("0.4.0"))
    kill_migration(cluster, "metadata.before_cold_start")  # Creates certificates for the new addresses.
    shutil.copyfile(tmp_path / "token", cluster.cluster_directory / "credentials/token")
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    assert cluster.get_status()["is_finalized"] is False
    return cluster


def rename_file(spool, name, new_name):
    (spool.directory / name).rename(spool.directory / new_name)


def try_ingest(spool, *options):
    """Return whether the ingest succeeded."""
    return spool.cluster.finish_command(spool.start_ingest(*options), expected_status=None).returncode == 0


@mark_open_bug("--store-rewritten discards the stored prefix from another path")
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


@mark_open_bug("a superseded version of another log counts as the file's stored prefix")
def test_a_new_log_starts_with_an_early_version_of_another(spool):
    spool.write_file("log.csv", [7, 8])
    spool.store_new()
    for day, values in enumerate([[7, 8, 9, 10], [20, 21], [7, 8, 30, 31, 32]]):
        spool.write_file("log.csv", values)
        spool.store_new()
        rename_file(spool, "log.csv", f"log-{day}.csv")
    assert spool.read_values() == [7, 7, 8, 8, 9, 10, 20, 21, 30, 31, 32]


@mark_open_bug("the version of a copy does not say that several batches stored its records")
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
    try_ingest(spool, *(["--skip-stored"] if removal == "undo" else ["--replace", "last"]))
    assert spool.read_values().count(1) == 1


@mark_open_bug("displaced versions are only under keys that release 0.4.0 does not read")
@pytest.mark.skipif("TERCET_PREVIOUS_BIN" not in os.environ, reason="TERCET_PREVIOUS_BIN must be the CLI of 0.4.0")
def test_the_previous_client_recognizes_a_rotated_log_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    for name, values in (("a.csv", [0, 1, 2]), ("b.csv", [0, 11, 12])):
        spool.write_file(name, values)
        spool.store_new()
    spool.write_file("a.csv", [0, 1, 2, 3])
    rename_file(spool, "a.csv", "a-1.csv")
    unfinalized_cluster.program = Path(os.environ["TERCET_PREVIOUS_BIN"])
    try:
        spool.store_new()
    finally:
        unfinalized_cluster.program = TERCET_PROGRAM
    assert spool.read_values() == [0, 0, 1, 2, 3, 11, 12]


@mark_open_bug("each file gets a copy of all versions with its first record")
def test_files_with_a_common_first_row_need_little_memory(spool):
    for index in range(1, 1501):
        spool.write_file(f"{index}.csv", [0, *range(10 * index + 1, 10 * index + 9)])
        if index == 1000:
            spool.store_new()
    ingest_within_memory_limit(spool.cluster, spool.dataset, spool.directory, "--skip-stored", limit_bytes=150 << 20)


@mark_open_bug("before finalize, the version of a copy equals that of an appended part")
def test_a_rotated_file_is_stored_again_after_its_undo_before_finalize(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    spool.write_file("log.csv", [1, 2, 3])
    spool.store_new("--batch-id", "first")
    rename_file(spool, "log.csv", "log-1.csv")
    spool.store_new()
    spool.cluster.run_command("dataset", "undo", spool.dataset, "first")
    try_ingest(spool)
    assert spool.read_values() == [1, 2, 3]


@mark_open_bug("one retraction cancels every stored version with its checksum")
def test_a_file_grows_after_its_duplicate_was_retracted(spool):
    spool.write_file("log.csv", [1, 2, 3])
    spool.store_new()
    spool.run_ingest("--batch-id", "duplicate")
    spool.run_ingest("--retract")
    spool.write_file("log.csv", [1, 2, 3, 4])
    if not try_ingest(spool, "--skip-stored"):
        try_ingest(spool)  # The error's first remedy.
    assert read_net_values(spool).count(1) == 1


@mark_open_bug("the last record of a compressed copy counts as incomplete")
def test_a_file_differs_from_a_compressed_one_in_its_last_row(spool):
    path = spool.write_file("a.csv", [7, 1])
    spool.store_new()
    path.with_suffix(".csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()
    spool.store_new()
    spool.write_file("b.csv", [7, 2, 3])
    try_ingest(spool, "--skip-stored")
    assert spool.read_values() == [1, 2, 3, 7, 7]


@mark_open_bug("the undo key of a forgotten ingest applies to a later one with its ID")
def test_a_file_grows_after_its_reused_batch_id_is_forgotten(start_cluster):
    spool = Spool(cluster := start_cluster())
    path = spool.write_file("other.csv", [50])
    spool.run_ingest("--batch-id", "reused")
    cluster.run_command("dataset", "undo", spool.dataset, "reused")
    path.unlink()
    forget_ingests(cluster, spool.dataset)
    spool.write_file("log.csv", [1, 2])
    spool.run_ingest("--batch-id", "reused")
    forget_ingests(cluster, spool.dataset)
    spool.write_file("log.csv", [1, 2, 3])
    if not try_ingest(spool, "--skip-stored"):
        try_ingest(spool)  # The error's first remedy.
    assert spool.read_values() == [1, 2, 3]
