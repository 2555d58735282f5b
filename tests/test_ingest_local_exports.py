"""An export to the machines' own disks is ingested whole, or by the names of its part files."""

import contextlib
import shutil

import pyarrow.parquet as pq
import pytest
from support.data import build_table
from support.exports import make_sort_job, store_sort
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

SCHEMA = {"n": "u64", "parity": "u8"}
RECORD_COUNT = 1_000_000


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export-root")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, export_root):
    cluster = start_module_cluster(options=["--export-root", export_root])
    columns = {"n": range(RECORD_COUNT), "parity": [0, 1] * (RECORD_COUNT // 2)}
    cluster.ingest_table("numbers", build_table(SCHEMA, columns), SCHEMA)
    cluster.wait_until_healthy()
    job_id = store_sort(cluster, make_sort_job("numbers", key=["n"]))["job_id"]
    (export_root / "client").mkdir()
    with run_exporters_in(cluster, export_root), contextlib.chdir(export_root / "client"):
        cluster.run_command("export", job_id, "--output", MACHINE_LOCAL_PATH, "--distributed")
    return cluster


@pytest.fixture
def directories(cluster, export_root, tmp_path):
    """Copies of the directories that have parts."""
    shutil.copytree(export_root, tmp_path, dirs_exist_ok=True)
    directories = sorted({path.parent for path in tmp_path.rglob("part-*")})
    assert len(directories) > 1
    return directories


def test_one_machines_directory_is_not_ingested_as_the_whole_export(cluster, directories):
    for paths in [*([directory] for directory in directories), directories[1:], [directories[0].parent]]:
        assert "every machine's directory" in cluster.run_command("ingest", "partial", *paths, expected_status=2).stderr


def test_the_clients_directory_is_not_ingested_as_an_empty_export(cluster, directories, tmp_path):
    (tmp_path / "client/other.csv").write_text("n,parity\n1,1\n")
    assert "is missing" in cluster.run_command("ingest", "partial", tmp_path / "client", expected_status=2).stderr


def test_all_directories_are_ingested_together(cluster, directories, tmp_path):
    for index, paths in enumerate([directories, [tmp_path], [*directories[0].glob("part-*"), *directories[1:]]]):
        assert cluster.ingest_files(f"whole_{index}", paths)["record_count"] == RECORD_COUNT


def test_a_directory_without_parts_is_ingested_with_the_others(cluster, directories, tmp_path):
    assert cluster.ingest_files("with_empty", [tmp_path / "client", *directories])["record_count"] == RECORD_COUNT


def test_named_parts_are_ingested_alone(cluster, directories):
    paths = sorted(directories[0].glob("part-*"))
    assert cluster.ingest_files("named", paths)["record_count"] == sum(
        pq.read_metadata(path).num_rows for path in paths
    )


def test_a_part_on_two_machines_is_not_stored_twice(cluster, directories):
    shutil.copy(next(directories[0].glob("part-*")), directories[1])
    result = cluster.run_command("ingest", "doubled", *directories, "--batch-id", "night", expected_status=2)
    assert "the same part" in result.stderr
