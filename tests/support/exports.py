"""Helpers that inspect export directories."""

import json

import pyarrow.parquet as pq

MANIFEST_NAME = "_manifest.json"


def make_sort_job(dataset="flows", name="sorted", **fields):
    return {"name": name, "kind": "sort", "dataset": dataset, "key": ["src_addr", "dst_addr"]} | fields


def store_sort(cluster, job):
    """Run `job` without --output and return its report."""
    return cluster.run_batch([job])["jobs"][0]


def read_manifest(directory):
    return json.loads((directory / MANIFEST_NAME).read_text())


def read_files(directory):
    """Map the name of each entry of `directory` to its content, or to None for a subdirectory."""
    return {path.name: path.read_bytes() if path.is_file() else None for path in directory.iterdir()}


def check_manifest(directory):
    """Assert that the manifest describes exactly the Parquet parts beside it, and return it."""
    manifest = read_manifest(directory)
    actual_parts = [
        {"file": path.name, "record_count": pq.read_metadata(path).num_rows, "size_bytes": path.stat().st_size}
        for path in sorted(directory.glob("part-[0-9]*"))
    ]
    hash_keys = ("content_hash", "version")  # The second is a bucket's ETag.
    assert [{key: part[key] for key in part if key not in hash_keys} for part in manifest["parts"]] == actual_parts
    assert manifest["part_count"] == len(actual_parts)
    assert manifest["record_count"] == sum(part["record_count"] for part in actual_parts)
    return manifest


def check_export(cluster, job, job_report, directory):
    """Assert that `directory` is the finished export of `job`."""
    assert check_manifest(directory)["job_id"] == job_report["job_id"]
    assert not list(directory.glob("_staging-*"))
    cluster.oracle.check_job(job, job_report, directory)
