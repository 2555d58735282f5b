"""Kept work is reused only for the same history, the same resolved terms and the same encoding."""

import shutil
import subprocess
from collections import Counter

import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from support.cluster import Cluster
from support.daily_log import DAY_MS, FIRST_DAY_MS, complete_jobs, get_reuse_counts
from support.data import build_table
from support.exports import read_manifest
from support.failpoint_gate import FailpointGate
from support.storage import build_sort_job, count_rows, generate_rows, ingest_rows

SCHEMA = {"start_time": "timestamp", "duration_ms": "u32", "address": "ipv4", "site": "u8", "id": "u32"}
DAILY_SORT = {"kind": "sort", "partition_by": ["start_time/1d"], "key": ["id"]}


def ingest_ids(cluster, dataset, day, ids, site=0):
    columns = {
        "start_time": [FIRST_DAY_MS + day * DAY_MS + value for value in ids],
        "duration_ms": [1000] * len(ids),
        "address": list(ids),
        "site": [site] * len(ids),
        "id": list(ids),
    }
    cluster.ingest_table(dataset, build_table(SCHEMA, columns), SCHEMA)


def run_jobs(cluster, dataset, jobs, output_directory, *options, **fields):
    manifest = cluster.write_json({"jobs": complete_jobs(jobs, dataset)} | fields)
    return cluster.run_json("run", manifest, "--output", output_directory, *options)


def read_tables(directory, read_table=lambda path: pq.ParquetFile(path).read()):
    return [read_table(directory / part["file"]) for part in read_manifest(directory)["parts"]]


def list_ids(tables):
    return sorted(value for table in tables for value in table["id"].to_pylist())


@pytest.mark.parametrize("is_restored", [True, False], ids=["restore", "copy"])
def test_an_export_of_an_abandoned_history_is_not_kept(start_cluster, tmp_path, is_restored):
    cluster, backup = start_cluster(), Cluster(tmp_path / "backup")
    jobs = {"daily": DAILY_SORT}
    ingest_ids(cluster, "flows", 0, range(100))
    run_jobs(cluster, "flows", jobs, tmp_path / "common")
    cluster.stop_cluster()
    subprocess.run(["cp", "-aL", cluster.cluster_directory, backup.cluster_directory], check=True)
    cluster.run_command("cluster", "up")
    ingest_ids(cluster, "flows", 1, range(100, 200))
    run_jobs(cluster, "flows", jobs, tmp_path / "abandoned")
    cluster.stop_cluster()
    if is_restored:
        shutil.rmtree(cluster.cluster_directory)
        backup.cluster_directory.rename(cluster.cluster_directory)
    successor = cluster if is_restored else backup
    try:
        successor.run_command("cluster", "up")
        for day in (2, 3, 4):
            ingest_ids(successor, "flows", day, range(100 * day, 100 * day + 100))
        # The export from before the backup belongs to both histories.
        for name, expected_counts in {"abandoned": (0, 400), "common": (100, 300)}.items():
            report = run_jobs(successor, "flows", jobs, tmp_path / name)
            assert list_ids(read_tables(tmp_path / name / "daily")) == [*range(100), *range(200, 500)]
            assert get_reuse_counts(report) == {"daily": expected_counts}
    finally:
        backup.close_cluster()


def test_summaries_of_the_computed_end_time_do_not_answer_for_the_column(cluster, tmp_path):
    jobs = {
        "distinct": {"kind": "distinct", "key": ["end_time"]},
        "f2": {"kind": "f2", "key": ["end_time/1d"]},
        "heavy": {"kind": "heavy_hitters", "key": ["end_time/1d"], "phi": 0.1},
        "totals": {"kind": "totals", "group_by": ["end_time/1d"]},
        "unrelated": {"kind": "distinct", "key": ["id"]},
    }
    for day in (0, 1):
        ingest_ids(cluster, "shadowed", day, range(100 * day, 100 * day + 100))
    run_jobs(cluster, "shadowed", jobs, tmp_path)
    cluster.run_command("dataset", "add-column", "shadowed", "end_time", "--type", "timestamp", "--default", "0")
    report = run_jobs(cluster, "shadowed", jobs, tmp_path)
    results = {job["name"]: job["result"] for job in report["jobs"]}
    assert results["distinct"]["estimate"] == 1
    assert int(results["f2"]["estimate"]) == 200**2
    assert len(results["heavy"]["items"]) == 1
    assert [table["count"].to_pylist() for table in read_tables(tmp_path / "totals")] == [[200]]
    assert get_reuse_counts(report) == dict.fromkeys(jobs, (0, 200)) | {"unrelated": (200, 0)}


def test_a_changed_table_discards_only_the_work_of_its_lookups(cluster, tmp_path):
    jobs = {
        "column": {"kind": "distinct", "key": ["site"]},
        "sort": DAILY_SORT | {"key": ["site", "id"]},
        "lookup": {"kind": "distinct", "key": ["site(address)"]},
    }
    ingest_ids(cluster, "tables", 0, range(100))
    for rows in ("0.0.0.0/8,a\n", "0.0.0.0/8,a\n0.0.0.0/28,b\n"):
        report = run_jobs(cluster, "tables", jobs, tmp_path, tables={"site": {"content": "prefix,label\n" + rows}})
    assert report["jobs"][2]["result"]["estimate"] == 2
    assert get_reuse_counts(report) == {"column": (100, 0), "sort": (100, 0), "lookup": (0, 100)}


@pytest.mark.parametrize("options", [["--format", "csv"], ["--addresses", "text"]], ids=["csv", "text"])
def test_a_late_partition_has_the_new_encoding(cluster, tmp_path, options):
    dataset, jobs = f"encoding_{options[1]}", {"daily": DAILY_SORT | {"partition_by": ["start_time/1d", "site"]}}
    ingest_ids(cluster, dataset, 0, range(100))
    run_jobs(cluster, dataset, jobs, tmp_path)
    ingest_ids(cluster, dataset, 0, range(100, 110), site=1)
    run_jobs(cluster, dataset, jobs, tmp_path, *options)
    directory = tmp_path / "daily"
    tables = read_tables(directory, pyarrow.csv.read_csv) if "csv" in options else read_tables(directory)
    addresses = Counter(value for table in tables for value in table["address"].to_pylist())
    assert addresses == Counter(f"0.0.0.{value}" for value in range(110))


def test_a_batch_that_was_planned_for_parquet_files_is_exported_as_csv(cluster, tmp_path):
    jobs = complete_jobs({"daily": DAILY_SORT | {"partition_by": ["start_time/1d", "site"]}}, "replanned")
    manifest = cluster.write_json({"jobs": jobs})
    ingest_ids(cluster, "replanned", 0, range(100))
    cluster.run_command("run", manifest, "--output", tmp_path)
    ingest_ids(cluster, "replanned", 0, range(100, 110), site=1)
    gate = FailpointGate(cluster, "export.before_lease")
    process = cluster.start_command("run", manifest, "--run-id", "replanned", "--output", tmp_path)
    gate.wait_for_thread()
    process.kill()
    process.wait()
    cluster.clear_failpoints()
    cluster.run_command("batch", "wait", "replanned", "--output", tmp_path, "--format", "csv")
    assert list_ids(read_tables(tmp_path / "daily", pyarrow.csv.read_csv)) == list(range(110))


def test_incremental_export_after_a_forced_start_has_no_abandoned_rows(start_cluster):
    cluster = start_cluster()
    tables = [generate_rows(100, day, first_day=day) for day in range(4)]
    jobs = [build_sort_job("t") | {"partition_by": ["time/1d"], "incremental": True}]
    output_directory = cluster.create_path()
    ingest_rows(cluster, "t", tables[0])
    cluster.stop_cluster()
    process_ids = ["metadata-0", "coordinator-0", "worker-0", "worker-1"]
    backup_directories = {process_id: cluster.copy_data_directory(process_id) for process_id in process_ids}
    cluster.run_command("cluster", "up")
    ingest_rows(cluster, "t", tables.pop(1))
    cluster.run_batch(jobs, output_directory)
    cluster.stop_cluster()
    for process_id, backup_directory in backup_directories.items():
        cluster.replace_data_directory(process_id, backup_directory)
        cluster.run_command("cluster", "start", process_id)
    cluster.run_command("cluster", "recover", "--force")
    for table in tables[1:]:
        ingest_rows(cluster, "t", table)
    cluster.run_batch(jobs, output_directory)
    exported_tables = [pq.ParquetFile(path).read() for path in output_directory.glob("all/*/part-*.parquet")]
    assert count_rows(exported_tables) == count_rows(tables)
