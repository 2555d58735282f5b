"""Ingests tell records apart even if their unkeyed checksums collide."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import Cluster
from test_ingest_skip_stored import forget_ingests
from upgrade.archives import extract_archive
from upgrade.create_fixture import get_archive_path

MASK = 2**64 - 1
SEED, MULTIPLIER = 0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9  # See docs/formats.md.


def absorb_words(*words):
    state = SEED
    for word in words:
        state = (state ^ word) * MULTIPLIER & MASK
        state ^= state >> 29
    return state


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def ingest_file(cluster, tmp_path):
    """Ingests a file. "second" has the multiset checksum of "first", and "forged" its ingest checksum."""
    forged_row = f"6,{7 ^ absorb_words(5, SEED, SEED) ^ absorb_words(6, SEED, SEED)}"
    (tmp_path / "forged.csv").write_text(f"a,b\n{forged_row}\n")
    (tmp_path / "first.csv").write_text("a,b\n5,7\n")
    (tmp_path / "second.csv").write_text(f"a,b\n{5 ^ 1 << 63},{7 ^ 1 << 63 ^ 1 << 34}\n")
    schema_path = cluster.write_schema({"a": "u64", "b": "u64"})
    return lambda dataset, name, *options, expected_status=0: cluster.run_json(
        "ingest", dataset, tmp_path / f"{name}.csv", "--schema", schema_path, *options, expected_status=expected_status
    )


def test_a_used_batch_id_confirms_only_its_own_records(ingest_file):
    assert not ingest_file("named", "first", "--batch-id", "monday")["duplicate"]
    refusal = ingest_file("named", "second", "--batch-id", "monday", expected_status=2)
    assert "other records" in refusal["error"]["message"]
    assert ingest_file("named", "first", "--batch-id", "monday")["duplicate"]


def test_a_constructed_file_is_no_repeat(cluster, ingest_file):
    ingest_file("forged", "first", "--batch-id", "monday")
    refusal = ingest_file("forged", "forged", "--batch-id", "monday", expected_status=2)
    assert "other records" in refusal["error"]["message"]
    assert [ingest_file("forged", "forged", "--skip-stored")["record_count"] for _ in range(2)] == [1, 0]
    first, second = cluster.run_json("dataset", "describe", "forged")["batches"]
    assert first["checksum"] == second["checksum"]


def test_a_constructed_start_of_a_file_is_stored(ingest_file, tmp_path):
    ingest_file("grown", "first")
    (tmp_path / "first.csv").write_text((tmp_path / "forged.csv").read_text() + "8,9\n")
    assert ingest_file("grown", "first", "--skip-stored")["record_count"] == 2


def test_another_file_is_not_refused_as_a_repeat(ingest_file):
    ingest_file("unnamed", "first")
    assert "error" not in ingest_file("unnamed", "second", expected_status=None)
    for name in ("first", "second"):
        message = ingest_file("unnamed", name, expected_status=2)["error"]["message"]
        assert f"{name}.csv has the same 1 records" in message and f"{name}.csv of batch" in message


def test_colliding_files_of_one_ingest_are_stored_and_both_remembered(ingest_file, tmp_path):
    assert ingest_file("both", "first", tmp_path / "second.csv")["record_count"] == 2
    for name in ("first", "second"):
        assert "has the same 1 records" in ingest_file("both", name, expected_status=2)["error"]["message"]


@pytest.fixture
def upgraded_cluster(request, tmp_path):
    cluster = Cluster(tmp_path)
    try:
        extract_archive(cluster, get_archive_path(getattr(request, "param", "0.2.0"), 1))
        cluster.run_command("cluster", "up")
        yield cluster
    finally:
        cluster.close_cluster()


@pytest.mark.parametrize(
    "options", [["--batch-id", "links-0"], [], ["--skip-stored"]], ids=["batch_id", "file", "skip_stored"]
)
def test_other_records_are_not_taken_for_those_of_an_earlier_release(upgraded_cluster, options):
    table = pq.read_table(upgraded_cluster.directory / "links-0.parquet")
    rows = table.to_pylist()
    rows[0]["src_device"] ^= 1 << 63
    rows[0]["dst_device"] ^= 1 << 63 ^ 1 << 34
    path = upgraded_cluster.write_table(pa.Table.from_pylist(rows, table.schema))
    assert "cannot verify" in upgraded_cluster.run_command("ingest", "links", path, *options, expected_status=2).stderr
    receipt = upgraded_cluster.run_json("ingest", "links", path, "--batch-id", "other")
    assert (receipt["duplicate"], receipt["record_count"]) == (False, len(rows))


def test_skip_stored_remembers_the_files_of_an_earlier_release_that_it_has_seen(upgraded_cluster):
    cluster = upgraded_cluster
    seen_path, unseen_path = (cluster.directory / f"events-{index}.parquet" for index in range(2))
    assert cluster.run_json("ingest", "events", seen_path, "--skip-stored")["skipped_file_count"] == 1
    forget_ingests(cluster, "events")
    assert cluster.run_json("ingest", "events", seen_path, "--skip-stored")["skipped_file_count"] == 1
    error = cluster.run_command("ingest", "events", unseen_path, "--skip-stored", expected_status=2).stderr
    assert "cannot verify" in error and "without --skip-stored" in error
    receipt = cluster.run_json("ingest", "events", unseen_path)
    assert receipt["record_count"] + receipt["expired_record_count"] == len(pq.read_table(unseen_path))


@pytest.mark.parametrize(
    ("upgraded_cluster", "has_weak_checksum"), [("0.3.0", True), ("0.3.1", False)], indirect=["upgraded_cluster"]
)
def test_a_file_of_an_earlier_release_is_not_stored_again_after_it_grows(upgraded_cluster, has_weak_checksum):
    cluster, path = upgraded_cluster, upgraded_cluster.directory / "links-0.parquet"
    table = pq.read_table(path)
    stored_count = cluster.run_json("dataset", "describe", "links")["record_count"]
    pq.write_table(pa.concat_tables([table, table.slice(3, 2)]), path)
    error = cluster.run_command("ingest", "links", path, expected_status=2).stderr
    assert f"{len(table)} records" in error and 'batch "links-0"' in error
    if has_weak_checksum:
        assert (
            "delete those rows"
            in cluster.run_command("ingest", "links", path, "--skip-stored", expected_status=2).stderr
        )
        pq.write_table(table.slice(3, 2), path)
    assert [cluster.run_json("ingest", "links", path, "--skip-stored")["record_count"] for _ in range(2)] == [2, 0]
    assert cluster.run_json("dataset", "describe", "links")["record_count"] == stored_count + 2


@pytest.mark.parametrize("upgraded_cluster", ["0.3.1"], indirect=True)
def test_the_next_version_of_a_retracted_file_of_an_earlier_release_is_stored_in_full(upgraded_cluster):
    cluster, path = upgraded_cluster, upgraded_cluster.directory / "links-0.parquet"
    table = pq.read_table(path)
    assert cluster.run_json("ingest", "links", cluster.write_table(table), "--batch-id", "links-0")["duplicate"]
    cluster.run_command("ingest", "links", path, "--retract")
    pq.write_table(pa.concat_tables([table, table.slice(3, 2)]), path)
    assert cluster.run_json("ingest", "links", path)["record_count"] == len(table) + 2


@pytest.mark.parametrize("upgraded_cluster", ["0.3.1"], indirect=True)
def test_a_file_of_an_earlier_release_grows_twice_after_finalize(upgraded_cluster):
    upgraded_cluster.wait_until_healthy()
    upgraded_cluster.run_command("cluster", "finalize")
    path = upgraded_cluster.directory / "links-0.parquet"
    table = pq.read_table(path)
    for added_count in (1, 2):
        pq.write_table(pa.concat_tables([table, table.slice(3, added_count)]), path)
        assert upgraded_cluster.run_json("ingest", "links", path, "--skip-stored")["record_count"] == 1
