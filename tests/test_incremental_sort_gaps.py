"""An incremental sort whose previous export lacks files, or was edited, has the rows of a full sort."""

import json

import numpy as np
import pyarrow.parquet as pq
from support.daily_log import SCHEMA as DAILY_LOG_SCHEMA
from support.daily_log import generate_records
from support.storage import generate_rows, ingest_rows


def build_incremental_sort(name, key, **fields):
    job = {"name": name, "kind": "sort", "dataset": "t", "key": key, "partition_by": ["time/1d"], "incremental": True}
    return job | fields


def list_parts(directory):
    return [directory / part["file"] for part in json.loads((directory / "_manifest.json").read_text())["parts"]]


def test_net_sort_with_a_missing_part_omits_a_day_that_cancels(start_cluster):
    cluster = start_cluster()
    directory = cluster.create_path()
    net_job = build_incremental_sort("net", ["value"], net=True, on_unmatched="keep")
    other_job = build_incremental_sort("other", ["time"])
    cancelled_row = generate_rows(1, seed=2, first_day=1)
    ingest_rows(cluster, "t", generate_rows(100, seed=1))
    ingest_rows(cluster, "t", cancelled_row, "--batch-id", "record")
    cluster.run_batch([net_job, other_job], directory)
    ingest_rows(cluster, "t", cancelled_row, "--batch-id", "retraction", "--retract")
    cluster.run_batch([net_job], directory)
    for name in ("net", "other"):
        list_parts(directory / name)[0].unlink()

    cluster.run_batch([net_job, other_job], directory)

    signs = [sign for path in list_parts(directory / "net") for sign in pq.ParquetFile(path).read()["sign"].to_pylist()]
    assert signs == [1] * 100


def test_export_keeps_nothing_after_an_edit_of_the_address_encoding(start_cluster):
    cluster = start_cluster()
    directory, random = cluster.create_path(), np.random.default_rng(1)
    batch_path = cluster.write_json({"jobs": [build_incremental_sort("sort", ["host"])]})
    cluster.ingest_table("t", generate_records(random, days=[0], record_count=100), DAILY_LOG_SCHEMA)
    cluster.run_command("run", batch_path, "--output", directory, "--addresses", "text")
    manifest_path = directory / "sort/_manifest.json"
    manifest = json.loads(manifest_path.read_text())
    del manifest["addresses"]
    manifest_path.write_text(json.dumps(manifest))
    cluster.ingest_table("t", generate_records(random, days=[1], record_count=100), DAILY_LOG_SCHEMA)

    cluster.run_command("run", batch_path, "--output", directory)

    assert len({pq.read_schema(path).field("host").type for path in list_parts(directory / "sort")}) == 1
