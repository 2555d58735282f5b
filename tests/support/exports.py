"""Helpers that inspect export directories."""

import ctypes
import json
import sys

import pyarrow.parquet as pq

MANIFEST_NAME = "_manifest.json"
HASH_PIECE_BYTES = 512 << 10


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


def compute_content_hash(path):
    """Return the `content_hash` that docs/export.md defines."""
    hash_piece = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so.0").XXH3_64bits_withSeed
    hash_piece.argtypes, hash_piece.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    content_hash = 0
    with path.open("rb") as file:
        while piece := file.read(HASH_PIECE_BYTES):
            content_hash = hash_piece(piece, len(piece), content_hash)
    return f"{content_hash:016x}"


def check_manifest(directory):
    """Assert that the manifest describes exactly the Parquet parts beside it, and return it."""
    manifest = read_manifest(directory)
    actual_parts = [
        {
            "file": path.name,
            "record_count": pq.read_metadata(path).num_rows,
            "size_bytes": path.stat().st_size,
            "content_hash": compute_content_hash(path),
        }
        for path in sorted(directory.glob("part-[0-9]*"))
    ]
    if "publication_id" in manifest:  # A bucket's part has its ETag instead, which a downloaded file does not have.
        for actual_part, part in zip(actual_parts, manifest["parts"], strict=True):
            del actual_part["content_hash"]
            actual_part["version"] = part["version"]
    assert manifest["parts"] == actual_parts
    assert manifest["part_count"] == len(actual_parts)
    assert manifest["record_count"] == sum(part["record_count"] for part in actual_parts)
    return manifest


def check_export(cluster, job, job_report, directory):
    """Assert that `directory` is the finished export of `job`."""
    assert check_manifest(directory)["job_id"] == job_report["job_id"]
    assert not list(directory.glob("_staging-*"))
    cluster.oracle.check_job(job, job_report, directory)
