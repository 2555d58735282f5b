"""Ingests tell records apart even if their multiset checksums collide."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import Cluster
from test_ingest_skip_stored import forget_ingests
from upgrade.archives import extract_archive
from upgrade.create_fixture import get_archive_path


@pytest.fixture
def ingest_file(start_cluster, tmp_path):
    """A function that ingests "first" or "second", whose records have the same multiset checksum."""
    cluster = start_cluster(2)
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
