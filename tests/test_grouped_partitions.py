"""Sorts with partition_by, and the replacement of their exports."""

from urllib.parse import unquote

import pyarrow.parquet as pq
import pytest
from support.data import build_table, generate_flows
from support.exports import MANIFEST_NAME, make_sort_job, read_manifest
from test_grouped import CUSTOMER, find_customer, mask_address, write_manifest

from bench.oracle import FLOW_SCHEMA

PARTITION_NAMES = {
    CUSTOMER: lambda row: f"customer_dst_addr={find_customer(row['dst_addr']) or '__HIVE_DEFAULT_PARTITION__'}",
    "protocol": lambda row: f"protocol_value={row['protocol']}",
    "src_addr/2/4": lambda row: f"src_addr_prefix={mask_address(row['src_addr'], [2, 4])}",
    "start_time/1d": lambda row: f"start_time_bin={row['start_time']:%Y-%m-%d}T00:00:00.000Z",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("flows", generate_flows(60_000), FLOW_SCHEMA)
    return cluster


def list_files(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


def check_partitions(cluster, terms, directory):
    table = cluster.tables["flows"]
    expected_rows = {}
    for row in table.sort_by([(name, "ascending") for name in table.column_names]).to_pylist():
        expected_rows.setdefault(tuple(PARTITION_NAMES[term](row) for term in terms), []).append(row)
    parts = sorted(read_manifest(directory)["parts"], key=lambda part: part["file"])
    assert list_files(directory) == [MANIFEST_NAME] + [part["file"] for part in parts]
    actual_rows = {}
    for part in parts:
        rows = pq.ParquetFile(directory / part["file"]).read().to_pylist()
        assert (len(rows), (directory / part["file"]).stat().st_size) == (part["record_count"], part["size_bytes"])
        actual_rows.setdefault(tuple(map(unquote, part["file"].split("/")[:-1])), []).extend(rows)
    assert actual_rows.keys() == expected_rows.keys()
    assert all(actual_rows[partition] == rows for partition, rows in expected_rows.items())


def run_sort(cluster, terms, *options, **fields):
    job = make_sort_job(key=["start_time"], partition_by=terms or None, **fields)
    return cluster.run_json("run", write_manifest(cluster, [job]), *options)["jobs"][0]


def test_each_export_replaces_the_previous_one(cluster, tmp_path):
    for terms in [CUSTOMER], ["start_time/1d", "protocol", "src_addr/2/4"], [], ["protocol"]:
        run_sort(cluster, terms, "--output", tmp_path)
        check_partitions(cluster, terms, tmp_path / "sorted")
    run_sort(cluster, ["protocol"], "--output", tmp_path, where="protocol = 99")
    assert list_files(tmp_path / "sorted") == [MANIFEST_NAME]


def test_replacement_keeps_other_files(cluster, tmp_path):
    directory = tmp_path / "sorted"
    run_sort(cluster, ["protocol"], "--output", tmp_path)
    kept_paths = [directory / "protocol_value=6/notes.txt", directory / "day=1/part-000000.parquet"]
    for path in kept_paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    run_sort(cluster, ["src_addr/2/4"], "--output", tmp_path)
    for path in kept_paths:
        path.unlink()
    check_partitions(cluster, ["src_addr/2/4"], directory)
    assert (directory / "src_addr_prefix=2000%3A%3A%2F4").is_dir()


def test_stored_partitions_are_exported_later(cluster, tmp_path):
    cluster.run_command("export", run_sort(cluster, [CUSTOMER])["job_id"], "--output", tmp_path / "sorted")
    check_partitions(cluster, [CUSTOMER], tmp_path / "sorted")


def test_too_many_partitions_fail_the_job(cluster):
    schema = {"id": "u32"}
    cluster.ingest_table("ids", build_table(schema, {"id": range(100_001)}), schema)
    (report,) = cluster.run_batch([make_sort_job("ids", key=["id"], partition_by=["id"])], expected_status=1)["jobs"]
    assert "100000" in report["error"]
