"""Ingests tell records apart even if their multiset checksums collide."""

import pytest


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file's digest is its multiset checksum")
def test_another_file_is_not_refused_as_a_repeat(ingest_file):
    ingest_file("unnamed", "first")
    assert "error" not in ingest_file("unnamed", "second", expected_status=None)
