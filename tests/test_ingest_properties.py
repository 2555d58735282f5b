"""Seeded files that are concatenated, truncated, damaged or reordered give the right records, or an error."""

import gzip
import json
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench.oracle import read_sorted_output

SEEDS = range(8)
LINE_FORMATS = ["csv", "tsv", "space_separated", "jsonl"]


def encode_with_writer(create_writer):
    def encode_rows(rows):
        table, sink = pa.Table.from_pylist(rows), pa.BufferOutputStream()
        with create_writer(sink, table.schema) as writer:
            writer.write_table(table)
        return sink.getvalue().to_pybytes()

    return encode_rows


def encode_with_template(header, row_template):
    return lambda rows: (header + "".join(row_template.format(**row) for row in rows)).encode()


ENCODERS = {
    "tsv": encode_with_template("index\tvalue\r\n", "{index}\t{value}\r\n"),
    "space_separated": encode_with_template("index value\n", "{index:<6} {value}\n"),
    "csv": lambda rows: ("\ufeffindex,value\n" + "".join(f"{row['index']},{row['value']}\n" for row in rows)).encode(),
    "json": lambda rows: json.dumps(rows).encode(),
    "jsonl": lambda rows: "".join(json.dumps(row) + "\n" for row in rows).encode(),
    "parquet": encode_with_writer(lambda sink, schema: pq.ParquetWriter(sink, schema, compression="none")),
    "arrow_file": encode_with_writer(pa.ipc.new_file),
    "arrow_stream": encode_with_writer(pa.ipc.new_stream),
}


def generate_rows(generator, row_count):
    return [{"index": index, "value": generator.randrange(2**40)} for index in range(row_count)]


def try_ingest(cluster, content, expected_rows):
    """Return whether `content` was stored, in which case the dataset must hold exactly `expected_rows`."""
    path = cluster.create_path()
    path.write_bytes(content)
    result = cluster.run_command("ingest", path.name, path, expected_status=None)
    assert result.returncode in (0, 2), result.stderr
    if result.returncode == 0:
        directory = cluster.create_path()
        cluster.run_batch([{"name": "all", "kind": "sort", "dataset": path.name, "key": ["index"]}], directory)
        rows = read_sorted_output(directory / "all").select(["index", "value"]).to_pylist()
        assert rows == sorted(expected_rows, key=lambda row: (row["index"], row["value"]))
    return result.returncode == 0


@pytest.mark.parametrize("format_name", ENCODERS)
def test_concatenated_files(cluster, format_name):
    for generator in map(random.Random, SEEDS):
        parts = [generate_rows(generator, generator.choice([4, 4, 300])) for _ in range(generator.randint(2, 3))]
        is_stored = try_ingest(cluster, b"".join(map(ENCODERS[format_name], parts)), sum(parts, []))
        assert is_stored or format_name not in LINE_FORMATS


@pytest.mark.parametrize("format_name", ENCODERS)
def test_truncated_files(cluster, format_name):
    for generator in map(random.Random, SEEDS):
        rows = generate_rows(generator, 300)
        content = ENCODERS[format_name](rows)
        if format_name in LINE_FORMATS or generator.random() < 0.5:  # Plain text has no end marker.
            content = gzip.compress(content, mtime=0)
        assert not try_ingest(
            cluster, content[: -generator.randint(1, generator.choice([12, len(content) // 2]))], rows
        )


@pytest.mark.parametrize("format_name", ENCODERS)
def test_damaged_compressed_files(cluster, format_name):
    for generator in map(random.Random, SEEDS):
        rows = generate_rows(generator, 70_000 if format_name.startswith("arrow") else 3000)
        content = bytearray(gzip.compress(ENCODERS[format_name](rows), compresslevel=0, mtime=0))
        content[generator.randrange(10, len(content))] ^= 1 << generator.randrange(8)
        try_ingest(cluster, content, rows)


def test_damaged_parquet_pages_with_checksums(cluster):
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False, "write_page_checksum": True}
    for generator in map(random.Random, SEEDS):
        rows = generate_rows(generator, 300)
        content = bytearray(encode_with_writer(lambda sink, schema: pq.ParquetWriter(sink, schema, **options))(rows))
        content[content.index(generator.choice(rows)["value"].to_bytes(8, "little"))] ^= 1 << generator.randrange(8)
        assert not try_ingest(cluster, content, rows)


@pytest.mark.parametrize("format_name", [*LINE_FORMATS, "json"])
def test_values_past_the_inferred_sample(cluster, format_name):
    for seed, late_value in enumerate([2**53 + 1, -1, 0.25, "n/a"] * 2):
        generator = random.Random(seed)
        rows = generate_rows(generator, 20_000)
        for row in rows if seed < 4 else []:
            row["value"] += 0.5
        rows[generator.randrange(18_000, 20_000)]["value"] = late_value
        try_ingest(cluster, ENCODERS[format_name](rows), rows)
