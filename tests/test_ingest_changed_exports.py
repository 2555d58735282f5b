"""The ingest of an export that the user has compressed, edited or mapped to another schema."""

import gzip

import pyarrow.parquet as pq
import pytest
from support.data import build_table
from support.exports import MANIFEST_NAME, make_sort_job

SCHEMA = {"switch": "string(16)", "neighbor": "string(16)"}
PORTS = [("r1", "-"), ("r1", "r2"), ("r3", ""), ("r3", "-"), ("r3", "r4")]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    columns = {name: [row[index] for row in PORTS] for index, name in enumerate(SCHEMA)}
    cluster.ingest_table("ports", build_table(SCHEMA, columns), SCHEMA)
    return cluster


def export_ports(cluster, directory, file_format="csv"):
    """Return the path of the export's only part."""
    cluster.run_command("sort", "ports", "--key", "switch", "--output", directory, "--format", file_format)
    (path,) = directory.glob(f"sort/part-*.{file_format}")
    return path


def ingest_and_read_rows(cluster, directory, *options, columns=tuple(SCHEMA)):
    output_directory = cluster.create_path("")
    dataset = f"copy-{output_directory.name}"
    cluster.run_command("ingest", dataset, directory, *options)
    cluster.run_batch([make_sort_job(dataset, key=columns)], output_directory)
    rows = pq.read_table(output_directory / "sorted", columns=list(columns)).to_pylist()
    return [tuple(row.values()) for row in rows]


def compress_file(path):
    path.with_name(path.name + ".gz").write_bytes(gzip.compress(path.read_bytes()))


def test_a_part_and_its_compressed_copy_are_refused(cluster, tmp_path):
    path = export_ports(cluster, tmp_path)
    compress_file(path)
    assert "2 copies" in cluster.run_command("ingest", "twice", path.parent, expected_status=2).stderr
    path.unlink()
    assert ingest_and_read_rows(cluster, path.parent) == PORTS


@pytest.mark.parametrize("name", ["part-000000 copy.csv", "part-backup.csv"])
def test_a_renamed_copy_of_a_part_is_refused(cluster, tmp_path, name):
    path = export_ports(cluster, tmp_path)
    path.with_name(name).write_bytes(path.read_bytes())
    assert name in cluster.run_command("ingest", "renamed", path.parent, expected_status=2).stderr


def test_a_compressed_part_of_an_earlier_export_is_refused(cluster, tmp_path):
    compress_file(export_ports(cluster, tmp_path))
    path = export_ports(cluster, tmp_path)
    assert "not listed" in cluster.run_command("ingest", "stale", path.parent, expected_status=2).stderr


@pytest.mark.parametrize("text", ['{"schema": {"columns": [{"name": "port", "type": "BIGINT"}]}}', "{}\n{}\n", ""])
def test_the_manifest_of_another_tool_is_ignored(cluster, tmp_path, text):
    (tmp_path / "part-00000.csv").write_text("switch,neighbor\nr1,r2\n")
    (tmp_path / MANIFEST_NAME).write_text(text)
    assert ingest_and_read_rows(cluster, tmp_path, "--schema", cluster.write_schema(SCHEMA)) == [("r1", "r2")]


def test_a_truncated_manifest_of_an_export_is_refused(cluster, tmp_path):
    path = export_ports(cluster, tmp_path).with_name(MANIFEST_NAME)
    path.write_text(path.read_text()[:20])
    assert MANIFEST_NAME in cluster.run_command("ingest", "truncated", path.parent, expected_status=2).stderr


def test_parts_without_their_manifest_lose_their_formula_guards(cluster, tmp_path):
    directory = export_ports(cluster, tmp_path).parent
    (directory / MANIFEST_NAME).unlink()
    assert ingest_and_read_rows(cluster, directory, "--schema", cluster.write_schema(SCHEMA)) == PORTS


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_an_export_that_is_mapped_to_links_loses_its_absent_devices(cluster, tmp_path, file_format):
    directory = export_ports(cluster, tmp_path, file_format).parent
    schema = {"src_device": "string(64)", "dst_device": "string(64)"}
    options = ["--schema", cluster.write_schema(schema), "--map", "src_device=switch", "--map", "dst_device=neighbor"]
    assert ingest_and_read_rows(cluster, directory, *options, columns=list(schema)) == [("r1", "r2"), ("r3", "r4")]
