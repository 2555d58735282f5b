"""A repeated run or a repair finds an export directory in a state that it did not leave."""

import shutil

from support.exports import read_manifest
from support.storage import build_sort_job, count_rows, generate_rows, ingest_rows, read_parts


def test_a_repair_replaces_an_older_export(cluster, tmp_path):
    tables, output_directory = [generate_rows(100, seed) for seed in range(2)], tmp_path / "output"
    ingest_rows(cluster, "t", tables[0])
    cluster.run_batch([build_sort_job("t")], tmp_path / "backup")
    ingest_rows(cluster, "t", tables[1])
    batch_id = cluster.run_batch([build_sort_job("t")], output_directory)["batch_id"]
    shutil.rmtree(output_directory)
    (tmp_path / "backup").rename(output_directory)
    cluster.run_command("batch", "repair", batch_id, "--output", output_directory)
    assert count_rows(read_parts(output_directory / "all")) == count_rows(tables)


def test_a_half_removed_staging_directory_blocks_no_repeat(cluster, tmp_path):
    ingest_rows(cluster, "days", generate_rows(100, seed=1))
    manifest_path = cluster.write_json({"jobs": [build_sort_job("days") | {"partition_by": ["time/1d"]}]})
    command = ["run", manifest_path, "--run-id", "night", "--output", tmp_path]
    cluster.run_command(*command)
    export_key = read_manifest(tmp_path / "all")["parts"][0]["file"].removesuffix(".parquet").rpartition("-")[2]
    (tmp_path / f"all/_staging-{export_key}/0-100").mkdir(parents=True)
    cluster.run_command(*command)
    assert not list(tmp_path.glob("all/_staging-*"))
