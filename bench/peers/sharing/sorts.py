"""Sorts bit-packed records. Jobs with one key share a sort if they select enough records."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.peers.sharing.encoding import (
    EncodedDataset,
    list_uuid_columns,
    list_value_columns,
    select_integer_type,
    split_row_groups,
)
from bench.peers.sharing.engine import (
    MINIMUM_SHARED_SORT_FRACTION,
    WORD_BITS,
    SharedEngine,
)
from bench.peers.sql import format_int64
from bench.values import Document


def pack_fields(encoded: EncodedDataset, fields: list[str], word_prefix: str) -> tuple[dict[str, str], dict[str, str]]:
    """Concatenate the bits of `fields` into words that preserve their order.

    Return the expression of each word over the fields, and of each field over the words.
    """
    fields = list(dict.fromkeys(fields))
    total_bit_count = sum(map(encoded.get_bit_count, fields))
    words: dict[str, str] = {}
    field_terms: dict[str, list[str]] = {field: [format_int64(encoded.ranges[field][0])] for field in fields}

    def move_bits(expression: str, source: range, destination: range) -> str:
        """`source` and `destination` are overlapping bit positions, most significant first."""
        start, stop = max(source.start, destination.start), min(source.stop, destination.stop)
        if stop < source.stop:
            expression = f"({expression} >> {source.stop - stop})"
        if start > source.start:
            expression = f"({expression} & {(1 << (stop - start)) - 1})"
        return f"{expression} * {1 << (destination.stop - stop)}" if stop < destination.stop else expression

    for word_start in range(0, total_bit_count, WORD_BITS):
        name, word_bits = f"{word_prefix}_{len(words)}", range(word_start, min(word_start + WORD_BITS, total_bit_count))
        word_terms, field_bits = [], range(0)
        for field in fields:
            field_bits = range(field_bits.stop, field_bits.stop + encoded.get_bit_count(field))
            if field_bits.start < word_bits.stop and word_bits.start < field_bits.stop:
                word_terms.append(f"({move_bits(encoded.build_offset(field), field_bits, word_bits)})")
                field_terms[field].append(move_bits(f"{name}::bigint", word_bits, field_bits))
        words[name] = f"({' | '.join(word_terms)})::{select_integer_type(0, 2 ** len(word_bits) - 1)}"
    return words, {field: " + ".join(terms) for field, terms in field_terms.items()}


def format_projections(expressions: dict[str, str]) -> str:
    return ", ".join(f'{expression} as "{name}"' for name, expression in expressions.items())


def build_sort_source(encoded: EncodedDataset, job: Document) -> str:
    table = (
        f"(select *, 2 as state from {encoded.get_table('live')})" if job.get("net") else encoded.get_table("records")
    )
    return f"(from {table} where {encoded.translate_where(job.get('where'))})"


def compute_key_ranks(engine: SharedEngine, encoded: EncodedDataset, job: Document) -> pa.Table:
    """Return the packed words and the `rank` of each key of `job`. A join on this is faster than a window."""
    words, _ = pack_fields(encoded, job["key"], "key_word")
    table = engine.run_query(
        f"select {format_projections(words)}, count(*) as record_count from {build_sort_source(encoded, job)} "
        f"group by all order by {', '.join(words)}"
    )
    counts = table["record_count"].to_numpy()
    return split_row_groups(table.select(list(words)).append_column("rank", pa.array(np.cumsum(counts) - counts + 1)))


def build_sort_query(encoded: EncodedDataset, job: Document) -> tuple[str, dict[str, str]]:
    """Return a query for the sorted words of `job`, and the expression of each output field over them."""
    words, fields = pack_fields(encoded, [*job["key"], *list_value_columns(encoded.source), "state"], "word")
    payload = {name: name for name in list_uuid_columns(encoded.source)}
    source = build_sort_source(encoded, job)
    if job.get("rank_column"):
        key_words, _ = pack_fields(encoded, job["key"], "key_word")
        source += " join key_ranks on " + " and ".join(
            f"{name} = {expression}" for name, expression in key_words.items()
        )
        payload["rank"] = "rank"
    return f"select {format_projections(words | payload)} from {source} order by {', '.join(words)}", fields | payload


def export_records(
    engine: SharedEngine, encoded: EncodedDataset, job: Document, sorted_query: str, **arrow_tables: pa.Table
) -> Document:
    """Decode the records of `sorted_query` and write them with the column types of `run_sort`."""
    outputs = {}
    for name in list_value_columns(encoded.source):
        if name in encoded.dictionaries:
            outputs[f"{name}_uuid"] = f"{name}_uuid"
        elif encoded.source.encodings[name] == "timestamp":
            outputs[name] = f"make_timestamp({name} * 1000)"
        else:
            outputs[name] = f"{name}::{encoded.column_types[name]}"
    outputs["sign"] = "((state > 0)::tinyint * 2 - 1)::tinyint"
    if job.get("rank_column"):
        outputs["rank"] = "rank"
    path = engine.options.work_directory / "output" / job["name"] / "part-000000.parquet"
    path.parent.mkdir(parents=True)
    engine.run_query(
        f"copy (select {format_projections(outputs)} from ({sorted_query})) to '{path}' "
        f"(compression {engine.options.compression}, dictionary_size_limit {engine.options.dictionary_size}, "
        "parquet_version v2, write_bloom_filter false)",
        **arrow_tables,
    )
    return {"record_count": pq.read_metadata(path).num_rows, "part_count": 1, "output_bytes": path.stat().st_size}


def run_sorts(engine: SharedEngine, encoded: EncodedDataset, jobs: list[Document]) -> list[Document]:
    """Run sort jobs with the same `key` and `rank_column`."""
    conditions = [encoded.translate_where(job.get("where")) for job in jobs]
    is_shared = (
        len(jobs) > 1
        and not jobs[0].get("rank_column")
        and sum(
            engine.fetch_row(f"select count(*) from {encoded.get_table('records')} where {condition}")[0]
            for condition in conditions
        )
        >= MINIMUM_SHARED_SORT_FRACTION * encoded.source.record_count
    )
    results = []
    if not is_shared:
        for job in jobs:
            query, fields = build_sort_query(encoded, job)
            tables = {"key_ranks": compute_key_ranks(engine, encoded, job)} if job.get("rank_column") else {}
            query = f"select {format_projections(fields)} from ({query})"
            results.append(export_records(engine, encoded, job, query, **tables))
        return results
    table_name = encoded.get_table("sorted_" + "_".join(jobs[0]["key"]))
    query, fields = build_sort_query(encoded, {"key": jobs[0]["key"]})
    engine.run_query(f"create table {table_name} as {query}")
    for job, condition in zip(jobs, conditions, strict=True):
        query = f"from (select {format_projections(fields)} from {table_name}) where {condition}"
        results.append(export_records(engine, encoded, job, query + (" and state = 2" if job.get("net") else "")))
    engine.run_query(f"drop table {table_name}")
    return results
