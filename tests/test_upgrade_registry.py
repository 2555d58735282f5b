"""The file registry that release 0.4.0 stored keeps its meaning."""

import contextlib
import subprocess

import pytest
from support.cluster import Cluster
from support.commands import try_command, write_text
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_file_rules import needs_namespaces
from test_ingest_retractions import read_net_values, retract_files
from test_ingest_skip_stored import Spool, forget_ingests
from test_ingest_version_history import store_file, try_store_file
from upgrade.archives import extract_archive
from upgrade.create_registry_fixture import HISTORIES, get_archive_path, ingest_mounted_directory

CONDITIONAL_REMEDY = "if all those batches were undone or retracted, ingest it alone with a new --batch-id"


@pytest.fixture
def cluster(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, get_archive_path("0.4.0"))
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    return cluster


def make_spool(cluster, dataset):
    spool = Spool(cluster)
    spool.dataset = dataset
    return spool


@pytest.mark.parametrize("state", ["unfinalized", "finalized", "forgotten"])
def test_the_files_of_the_previous_release_grow(cluster, state):
    if state != "unfinalized":
        cluster.run_command("cluster", "finalize")
    for dataset, (_, is_live) in HISTORIES.items():
        spool = make_spool(cluster, dataset)
        if state == "forgotten":
            forget_ingests(cluster, dataset)
        status, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
        assert status == (0 if is_live else 2), dataset
        # These then have the same index as a removed duplicate.
        if state == "forgotten" and dataset in ("undone", "retracted"):
            assert CONDITIONAL_REMEDY in output
            spool.run_ingest("--batch-id", "whole")
        elif not is_live:
            assert "ingest it alone without --skip-stored" in output
            spool.run_ingest()
        store_file(spool, "log.csv", range(1, 6))
        retract_files(spool, {"x": range(1, 6)}, "--batch-id", "retraction")
        assert "retracted since" in try_store_file(spool, "log.csv", range(1, 7))[1], dataset
        spool.run_ingest()
        store_file(spool, "log.csv", range(1, 8))
        assert read_net_values(spool) == list(range(1, 8)), dataset


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_the_removal_of_a_duplicate_repeats_no_rows(cluster, is_forgotten):
    cluster.run_command("cluster", "finalize")
    for dataset in ("undone_duplicate", "retracted_duplicate"):
        spool = make_spool(cluster, dataset)
        if is_forgotten:
            forget_ingests(cluster, dataset)
        spool.write_file("log.csv", [1, 2, 3, 4])
        assert CONDITIONAL_REMEDY in spool.get_error(), dataset
        assert CONDITIONAL_REMEDY in spool.get_error("--skip-stored"), dataset
        store_file(spool, "log.csv", [4], "--store-rewritten")
        assert read_net_values(spool) == [1, 2, 3, 4], dataset


def test_a_grown_file_follows_a_removal_that_cannot_be_of_a_duplicate(cluster):
    for dataset, options in {"generated_id": [], "stored": ["--replace", "0"]}.items():
        spool = make_spool(cluster, dataset)
        spool.write_file("log.csv", [1, 2, 3, 4])
        spool.run_ingest(*options)
        assert read_net_values(spool) == [1, 2, 3, 4], dataset


def test_a_retraction_after_an_added_column_is_noticed(cluster):
    spool = make_spool(cluster, "extended_and_retracted")
    status, output = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    assert status == 2
    assert CONDITIONAL_REMEDY in output
    spool.run_ingest("--batch-id", "whole")
    for dataset in ("extended_and_retracted", "extended"):
        spool = spool if dataset == spool.dataset else make_spool(cluster, dataset)
        store_file(spool, "log.csv", range(1, 6))
        assert read_net_values(spool) == [1, 2, 3, 4, 5]


def test_finalize_waits_until_the_earlier_undos_are_recorded(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, get_archive_path("0.4.0"))
    cluster.set_failpoint("registry.before_undo_scan", "error")
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    process = cluster.start_command("cluster", "finalize")
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=8)
    assert not cluster.run_json("cluster", "status")["is_finalized"]
    cluster.clear_failpoints()
    cluster.finish_command(process, expected_status=None)  # On a slow host, its timeout can have passed.
    cluster.run_command("cluster", "finalize")
    cluster.run_command("cluster", "stop", "coordinator-0")
    cluster.start_process("coordinator-0")
    forget_ingests(cluster, "undone")
    assert try_store_file(make_spool(cluster, "undone"), "log.csv", [1, 2, 3, 4])[0] == 2


@mark_open_bug("release 0.4.0 overwrote the version of a file with that of its duplicate")
def test_a_log_grows_after_its_duplicate_was_undone(cluster):
    status, _ = try_store_file(make_spool(cluster, "undone_duplicate"), "log.csv", [1, 2, 3, 4])
    with raise_as_bug():
        assert status == 0


@mark_open_bug("release 0.4.0 kept no list of a file's retractions, and their ingests are forgotten")
def test_a_forgotten_retraction_in_several_files_is_noticed(cluster):
    spool = make_spool(cluster, "retracted_in_parts")
    forget_ingests(cluster, spool.dataset)
    status, _ = try_store_file(spool, "log.csv", [1, 2, 3, 4])
    values = read_net_values(spool)
    with raise_as_bug():
        assert status == 2 or values == [1, 2, 3, 4]


def test_a_duplicate_whose_id_has_the_form_of_a_generated_one_is_suspected(cluster):
    assert (
        CONDITIONAL_REMEDY in try_store_file(make_spool(cluster, "hexadecimal_duplicate"), "log.csv", [1, 2, 3, 4])[1]
    )


def test_a_retraction_in_two_files_is_noticed(cluster):
    spool = make_spool(cluster, "retracted_in_parts")
    assert CONDITIONAL_REMEDY in try_store_file(spool, "log.csv", [1, 2, 3, 4])[1]
    spool.run_ingest("--batch-id", "whole")
    store_file(spool, "log.csv", [1, 2, 3, 4, 5])
    assert read_net_values(spool) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("retractions", [{"x": [1, 2, 3, 4]}, {"x": [1], "y": [2, 3, 4]}], ids=["whole", "parts"])
def test_a_log_that_was_corrected_before_finalize_grows(cluster, retractions):
    spool = Spool(cluster)
    store_file(spool, "log.csv", [1, 2, 3, 4])
    retract_files(spool, retractions)
    store_file(spool, "log.csv", [1, 2, 3, 9])
    store_file(spool, "log.csv", [1, 2, 3, 9, 10])
    assert read_net_values(spool) == [1, 2, 3, 9, 10]


@pytest.mark.parametrize("is_retracted_again", [False, True])
def test_only_a_retraction_after_a_correction_before_finalize_refuses_the_log(cluster, is_retracted_again):
    spool = Spool(cluster)
    store_file(spool, "log.csv", [1, 2, 3])
    retract_files(spool, {"x": [1], "y": [2, 3]})
    spool.write_file("log.csv", [1, 2, 9])
    spool.run_ingest()
    if is_retracted_again:
        spool.write_file("other.csv", [7])
        spool.store_new()
        retract_files(spool, {"z": [7, 9, 1, 2]})
    cluster.run_command("cluster", "finalize")
    status, output = try_store_file(spool, "log.csv", [1, 2, 9, 4])
    assert (status, read_net_values(spool)) == ((2, []) if is_retracted_again else (0, [1, 2, 4, 9])), output


@pytest.mark.parametrize("has_grown", [False, True])
def test_the_undo_of_the_first_part_of_a_log_is_noticed(cluster, has_grown):
    spool = make_spool(cluster, "grown")
    if has_grown:
        store_file(spool, "log.csv", [1, 2, 3, 4])
    cluster.run_command("dataset", "undo", "grown", 0)
    assert "delete the first" in try_store_file(spool, "log.csv", [1, 2, 3, 4, 5])[1]
    store_file(spool, "log.csv", [5] if has_grown else [4, 5], "--store-rewritten")
    assert spool.read_values() == [3, 4, 5]


@needs_namespaces
def test_a_rotated_log_is_replaced(cluster):
    spool = make_spool(cluster, "rotated")
    spool.write_file("log-1.csv", [1, 9, 3])
    result = ingest_mounted_directory(cluster, spool.directory, "--replace", "first")
    assert "still has records" not in result.stderr
    assert spool.read_values() == [1, 3, 9]


def test_the_first_part_of_a_log_is_not_replaced_from_another_path(cluster):
    spool = make_spool(cluster, "grown")
    spool.write_file("corrected.csv", [1, 9, 3])
    assert "was stored in parts" in spool.get_error("--replace", "0")


@pytest.mark.parametrize("is_finalized", [False, True])
def test_only_a_batch_without_a_part_of_a_log_is_replaced(cluster, is_finalized):
    """In the dataset `grown`, batch 0 has the log's rows 1 and 2, and batch 1 has row 3."""

    def try_replace(spool, batch_id, values):
        path = write_text(cluster, "".join(f"{value}\n" for value in ["n", *values]))
        return try_command(cluster, "ingest", spool.dataset, path, "--replace", batch_id).stderr

    if is_finalized:
        cluster.run_command("cluster", "finalize")
    spool = make_spool(cluster, "grown")
    cluster.run_command("ingest", "grown", write_text(cluster, "n\n7\n8\n"), "--batch-id", "other")
    assert "only a part of a file" in try_replace(spool, "0", [9, 2, 3])
    try_replace(spool, "other", [1, 7, 8])
    assert spool.read_values() == [1, 1, 2, 3, 7, 8]

    spool = make_spool(cluster, "whole_after_undo")  # Its parts are the batches 2 and 3.
    store_file(spool, "log.csv", [1, 2, 3, 4])
    assert "only a part of a file" in try_replace(spool, "2", [1, 9, 3])
    assert spool.read_values() == [1, 2, 3, 4]

    spool = make_spool(cluster, "two_logs")
    for batch_id, values in {"a": [9, 2, 3], "b": [19, 12]}.items():
        assert "only a part of a file" in try_replace(spool, batch_id, values)
    try_replace(spool, "other", [7, 9])
    assert spool.read_values() == [1, 2, 3, 7, 9, 11, 12]
    cluster.run_command("dataset", "undo", spool.dataset, "growth")
    try_replace(spool, "a", [5, 2, 3])
    assert spool.read_values() == [2, 3, 5, 7, 9, 11]


def test_a_log_grows_after_the_retraction_of_other_rows(cluster):
    spool = make_spool(cluster, "others_retracted")
    spool.write_file("log.csv", [1, 2, 3, 4])
    assert spool.run_ingest("--skip-stored")["record_count"] == 1


@mark_open_bug("release 0.4.0 kept only the sum of a retraction's hashes")
def test_a_retraction_among_other_rows_is_noticed(cluster):
    status, output = try_store_file(make_spool(cluster, "retracted_among_others"), "log.csv", [1, 2, 3, 4])
    assert status in (0, 2), output
    with raise_as_bug():
        assert status == 2
