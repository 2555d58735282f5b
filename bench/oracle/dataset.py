"""A dataset as a DuckDB table, and the translation of a job's `where` and `key` to SQL over it."""

import os
import re
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, TypeAlias

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from bench.values import (
    IPV4_MAPPED_PREFIX,
    Document,
    Schema,
    build_conversion,
    format_literal,
    parse_address_range,
    parse_value,
    quote_text,
)

Source: TypeAlias = pa.Table | Sequence[Path]  # Parquet files or a table, with a `sign` column.

TOKEN_PATTERN = re.compile(r"""'(?:[^']|'')*'|"(?:[^"]|"")*"|<<=|[<>!=]+|[(),]|[^\s<>!=(),']+""")
RECORDS_PER_THREAD = 500_000
MAX_LOADED_RECORD_COUNT = 160_000_000  # A larger dataset stays in its files, and is grouped in several passes.
KEYWORDS = {"and", "or", "not", "in", "between"}


def count_records(source: Source) -> int:
    return len(source) if isinstance(source, pa.Table) else sum(pq.read_metadata(path).num_rows for path in source)


def choose_thread_count(record_count: int) -> int:
    return min(1 + record_count // RECORDS_PER_THREAD, len(os.sched_getaffinity(0)))


def open_database(record_count: int) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(
        config={"threads": choose_thread_count(record_count), "preserve_insertion_order": False, "temp_directory": ""}
    )
    connection.execute("set enable_progress_bar = false")
    return connection


def build_file_scan(paths: Sequence[Path]) -> str:
    return f"read_parquet([{', '.join(map(quote_text, paths))}], hive_partitioning = false)"


def build_range_condition(column: str, first: int, last: int) -> str:
    return f"({column} between {format_literal(first, 'ip')} and {format_literal(last, 'ip')})"


def build_ipv4_condition(column: str) -> str:
    return build_range_condition(column, IPV4_MAPPED_PREFIX, IPV4_MAPPED_PREFIX + 2**32 - 1)


@dataclass
class Dataset:
    """The table is loaded by the first query. Its columns are c0, c1, ... in canonical form, and `sign`."""

    schema: Schema
    source: Source
    connection: duckdb.DuckDBPyConnection | None = None
    connection_lock: threading.Lock = field(default_factory=threading.Lock)

    @cached_property
    def record_count(self) -> int:
        return count_records(self.source)

    def execute_query(self, query: str) -> duckdb.DuckDBPyConnection:
        """Return a new cursor, which has its own temporary tables. Thread-safe."""
        with self.connection_lock:
            if self.connection is None:
                self.connection = open_database(self.record_count)
                if isinstance(self.source, pa.Table):
                    self.connection.register("source_table", self.source)
                scan = "source_table" if isinstance(self.source, pa.Table) else build_file_scan(self.source)
                kind = "table" if self.record_count <= MAX_LOADED_RECORD_COUNT else "view"
                self.connection.execute(f"create {kind} records as {self.build_selection(list(self.schema), scan)}")
            cursor = self.connection.cursor()
        return cursor.execute(query)

    def fetch_row(self, query: str) -> tuple[Any, ...]:
        return self.execute_query(query).fetchall()[0]

    def build_selection(self, names: list[str], scan: str) -> str:
        """Return a query for the canonical form of the columns `names` of `scan`."""
        columns = (f"{build_conversion(name, self.schema[name])} as {self.get_column(name)}" for name in names)
        return f"select {', '.join(columns)}, sign::tinyint as sign from {scan}"

    def get_column(self, name: str) -> str:
        return f"c{list(self.schema).index(name)}"

    def build_source(self, job: Document) -> str:
        """Return the FROM and WHERE clauses of `job`. DuckDB's parser supplies SQL's precedence."""
        return f"from records where ({' '.join(self.translate_tokens(job.get('where') or 'true'))})"

    def list_sources(self, job: Document, fields: list[str]) -> list[str]:
        """Divide the source of `job` by `fields`, so that the groups of each share fit in memory."""
        count = -(-self.record_count // MAX_LOADED_RECORD_COUNT)
        if count <= 1:
            return [self.build_source(job)]
        return [f"{self.build_source(job)} and hash(hash({', '.join(fields)})) % {count} = {i}" for i in range(count)]

    def translate_tokens(self, where: str) -> Iterator[str]:
        tokens = TOKEN_PATTERN.findall(where)
        name = ""
        while tokens:
            token = tokens.pop(0)
            if token.startswith("'"):
                value = parse_value(token[1:-1].replace("''", "'"), self.schema[name])
                yield format_literal(value, self.schema[name])
            elif token.lower() in KEYWORDS or token.strip('"') not in self.schema:
                yield token
            elif tokens[0] == "<<=":
                yield self.build_prefix_condition(token.strip('"'), tokens[1][1:-1])
                del tokens[:2]
            else:
                name = token.strip('"')
                yield self.get_column(name)

    def build_prefix_condition(self, name: str, prefix: str) -> str:
        column = self.get_column(name)
        condition = build_range_condition(column, *parse_address_range(prefix, self.schema[name]))
        if ":" not in prefix:
            return condition
        return f"({condition} and not {build_ipv4_condition(column)})" if self.schema[name] == "ip" else "false"

    def build_key_field(self, key_field: str) -> str:
        name, *prefix_lengths = key_field.split("/")
        column = self.get_column(name)
        if not prefix_lengths:
            return column
        ipv4_mask = 2**128 - 2 ** (32 - int(prefix_lengths[0]))
        if self.schema[name] == "ipv4":
            return f"({column} & {ipv4_mask % 2**32})"
        ipv6_mask = 2**128 - 2 ** (128 - int(prefix_lengths[1]))
        return (
            f"({column} & case when {build_ipv4_condition(column)} then {format_literal(ipv4_mask, 'ip')} "
            f"else {format_literal(ipv6_mask, 'ip')} end)"
        )
