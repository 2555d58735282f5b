"""A batch on large, constant datasets. It keeps the cluster busy, so that faults interrupt rounds and exports."""

import json
import zlib

import pyarrow as pa
import pyarrow.parquet as pq

from independent import model
from independent.exports import MANIFEST_NAME

COLUMN_TYPES = {
    "src_addr": "ip", "dst_addr": "ip", "src_port": "u16", "packets": "u64", "bytes": "u64", "src_device": "u64",
    "dst_device": "u64",
}  # fmt: skip
JOBS = [
    {"name": f"{fields['kind']}-{index}", "dataset": "flows"} | fields
    for index, fields in enumerate(
        [
            {"kind": "sort", "key": ["src_addr", "dst_addr", "src_port"]},
            {"kind": "sort", "key": ["src_addr", "dst_addr", "src_port"], "where": "dst_port = 53"},
            {"kind": "sort", "key": ["protocol"], "where": "protocol = 17"},
            {"kind": "percentiles", "column": "bytes", "percentiles": [0, 50, 99.9]},
            {"kind": "ranks", "column": "packets", "values": [1, 10]},
            {"kind": "f2", "key": ["src_addr"], "weight": "bytes"},
            {"kind": "distinct", "key": ["dst_addr", "src_port"]},
            {"kind": "heavy_hitters", "key": ["src_addr/24/48"], "weight": "bytes", "phi": 0.01},
            {"kind": "components", "dataset": "links"},
            {"kind": "components", "dataset": "links", "plan": "contraction"},
        ]
    )
]


def hash_rows(record_batches):
    """Return each column's CRC-32. It depends on the order of the rows, but not on how they are split."""
    hashes = {}
    for batch in record_batches:
        for name, column in zip(batch.column_names, batch.columns, strict=True):
            width = column.type.byte_width
            values = column.buffers()[1].slice(column.offset * width, len(column) * width)
            hashes[name] = zlib.crc32(values, hashes.get(name, 0))
    return hashes


def hash_export(directory):
    paths = sorted(directory.glob("part-*"))
    assert len(paths) == json.loads((directory / MANIFEST_NAME).read_text())["part_count"]
    return hash_rows(batch for path in paths for batch in pq.ParquetFile(path).iter_batches(use_threads=False))


def read_input(job, input_directory):
    return pa.concat_tables(map(pq.read_table, sorted((input_directory / job["dataset"]).iterdir())))


def check_statistic(job, report, input_directory):
    names = [part.partition("/")[0] for part in job.get("key", [])]
    names += [job[field] for field in ("column", "weight") if field in job]
    schema = {name: COLUMN_TYPES[name] for name in names or ["src_device", "dst_device"]}
    table = read_input(job, input_directory)
    records = list(zip(*(table[name].to_pylist() for name in [*schema, "sign"]), strict=True))
    assert report["state"] == "succeeded", report
    model.check_job(job, schema, records, report, input_directory)


def hash_expected_export(job, input_directory):
    table = read_input(job, input_directory)
    if "where" in job:
        name, value = job["where"].split(" = ")
        table = table.filter(table[name].to_numpy() == int(value))
    names = dict.fromkeys([*job["key"], *table.column_names])
    return hash_rows(table.sort_by([(name, "ascending") for name in names]).to_batches())
