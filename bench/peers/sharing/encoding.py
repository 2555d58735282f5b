"""Replaces addresses by order-preserving dictionary codes, and matches the retractions."""

import re
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.peers import sql
from bench.peers.sharing.engine import (
    BUCKET_LEVEL_MAXIMUM,
    BUCKET_LEVEL_SHIFT,
    ROW_GROUP_SIZE,
    WORD_BITS,
    Int64Array,
    SharedEngine,
)
from bench.peers.sql import WORD_MASK, format_int64
from bench.peers.staging import BIAS, Dataset
from bench.values import Document, parse_address_range


@dataclass(frozen=True)
class AddressDictionary:
    """The biased 64-bit halves of each address or prefix, indexed by code."""

    high: Int64Array
    low: Int64Array

    def count_smaller(self, address: int) -> int:
        """Return the number of entries below `address`. The entries must be ascending."""
        if address >> 128:
            return len(self.high)
        high = (address >> 64) - BIAS
        start, end = int(np.searchsorted(self.high, high)), int(np.searchsorted(self.high, high, "right"))
        return start + int(np.searchsorted(self.low[start:end], (address & WORD_MASK) - BIAS))

    def find_code_range(self, network: str) -> tuple[int, int]:
        """Return the half-open range of the codes inside `network`."""
        first_address, last_address = parse_address_range(network)
        return self.count_smaller(first_address), self.count_smaller(last_address + 1)

    def encode_prefixes(self, ipv4_length: int, ipv6_length: int) -> tuple["AddressDictionary", NDArray[Any]]:
        """Return the dictionary of the masked addresses and the prefix code of each address."""
        start, end = self.find_code_range("0.0.0.0/0")
        codes = np.empty(len(self.high), np.uint32)
        high_parts: list[Int64Array] = []
        low_parts: list[Int64Array] = []
        for selection, length in (
            (slice(start, end), 96 + ipv4_length),
            (np.r_[:start, end : len(codes)], ipv6_length),
        ):
            mask = (1 << 128) - (1 << (128 - length))
            # The sign bit is the inverted top bit of a half, so it is set where the mask clears that bit.
            high, low = (
                (words[selection] & np.uint64(word_mask).astype(np.int64)) | (0 if word_mask else -BIAS)
                for words, word_mask in ((self.high, mask >> 64), (self.low, mask & WORD_MASK))
            )
            is_first = np.ones(len(high), bool)
            is_first[1:] = (high[1:] != high[:-1]) | (low[1:] != low[:-1])
            codes[selection] = np.cumsum(is_first, dtype=np.uint32) + sum(map(len, high_parts)) - 1
            high_parts.append(high[is_first])
            low_parts.append(low[is_first])
        prefixes = AddressDictionary(np.concatenate(high_parts), np.concatenate(low_parts))
        return prefixes, codes.astype(np.min_scalar_type(len(prefixes.high)))


@dataclass(frozen=True)
class EncodedDataset:
    """A dataset whose fields (columns and masked addresses) are integers within the inclusive `ranges`.

    Table `live` has the records that remain after retractions. Table `cancelled` has the retractions and
    the records that they retract. View `records` is their union, with the column `state`: 0 for a
    retraction, 1 for a retracted record and 2 for a live record.
    """

    source: Dataset
    ranges: dict[str, tuple[int, int]]
    column_types: dict[str, str]
    dictionaries: dict[str, AddressDictionary]
    live_count: int

    def get_table(self, role: str) -> str:
        return f"scratch.{self.source.name}_{role}"

    def get_bit_count(self, field: str) -> int:
        minimum, maximum = self.ranges[field]
        return max(1, (maximum - minimum).bit_length())

    def build_offset(self, field: str) -> str:
        return f'(cast("{field}" as bigint) - {format_int64(self.ranges[field][0])})'

    def translate_where(self, where: str | None) -> str:
        """Translate a manifest's `where` to SQL over the encoded columns."""

        def translate_comparison(column: str, operator: str, literal: str) -> str:
            if column not in self.dictionaries:
                return sql.translate_comparison(self.source, column, operator, literal)
            start, end = self.dictionaries[column].find_code_range(literal.strip("'"))
            if operator in ("<<=", "=", "!="):
                return f"({column} {'not ' if operator == '!=' else ''}between {start} and {end - 1})"
            return f"{column} {operator} {start if operator in ('<', '>=') else end - 1}"

        def translate_match(match: re.Match[str]) -> str:
            translate = partial(translate_comparison, match["column"])
            if match["operator"]:
                return translate(match["operator"], match["value"])
            negation = match["negation"] or ""
            if not match["values"]:
                return f"({negation}({translate('>=', match['minimum'])} and {translate('<=', match['maximum'])}))"
            literals = re.findall(sql.LITERAL_PATTERN, match["values"])
            if len(literals) > 8 and self.source.encodings[match["column"]] == "plain":
                return match[0]
            return f"(({' or '.join(translate('=', literal) for literal in literals)}) is {negation}true)"

        if not where:
            return "true"
        # Under IS TRUE, DuckDB evaluates a disjunction on whole vectors instead of merging selection vectors.
        condition = f"({sql.COMPARISON_PATTERN.sub(translate_match, where)})"
        return f"({condition} is true)" if re.search(r"\bor\b", where, re.IGNORECASE) else condition


def quote_fields(fields: Iterable[str]) -> str:
    return ", ".join(f'"{field}"' for field in fields)


def list_value_columns(dataset: Dataset) -> list[str]:
    return [name for name in dataset.encodings if name != "sign"]


def list_uuid_columns(dataset: Dataset) -> list[str]:
    return [f"{name}_uuid" for name, encoding in dataset.encodings.items() if encoding == "ip"]


def list_used_fields(encoded: EncodedDataset, jobs: list[Document]) -> list[str]:
    """Return the fields that `jobs` name in `key`, `column` or `where`."""
    names = {
        name
        for job in jobs
        for name in (*job.get("key", []), job.get("column"), *re.findall(r"\w+", job.get("where") or ""))
    }
    return [field for field in encoded.ranges if field in names]


def split_row_groups(table: pa.Table) -> pa.Table:
    """DuckDB scans each record batch of `table` on one thread."""
    return pa.Table.from_batches(table.to_batches(ROW_GROUP_SIZE), table.schema)


def build_dictionaries(
    engine: SharedEngine, dataset: Dataset, key_fields: set[str], column: str
) -> tuple[dict[str, AddressDictionary], pa.Table]:
    """Return the dictionaries of `column` and its masked `key_fields`, and a table from address to codes."""
    threshold = format_int64(2**48 - BIAS)
    halves = engine.run_query(
        f"from (select distinct {column}_high as high, {column}_low as low from {dataset.name}) order by "
        f"case when high = {format_int64(-BIAS)} then least(low, {threshold}) else greatest(high, {threshold}) end, "
        "high, low"
    )
    addresses = AddressDictionary(halves["high"].to_numpy(), halves["low"].to_numpy())
    dictionaries = {column: addresses}
    columns = {"high": addresses.high, "low": addresses.low, column: np.arange(len(halves), dtype=np.uint32)}
    for field in sorted(key_fields):
        if field.startswith(f"{column}/"):
            dictionaries[field], columns[field] = addresses.encode_prefixes(*map(int, field.split("/")[1:]))
    return dictionaries, split_row_groups(pa.table(columns))


def select_integer_type(minimum: int, maximum: int) -> str:
    unsigned_types = (("utinyint", 8), ("usmallint", 16), ("uinteger", 32))
    return next((name for name, bit_count in unsigned_types if minimum >= 0 and maximum < 2**bit_count), "bigint")


def list_bucket_shifts(encoded: EncodedDataset, column: str) -> range:
    """A bucket is the sum of min(offset >> shift, BUCKET_LEVEL_MAXIMUM) over these shifts, which is monotonic."""
    excess_bit_count = max(0, encoded.get_bit_count(column) - BUCKET_LEVEL_MAXIMUM.bit_length())
    return range(0, excess_bit_count + BUCKET_LEVEL_SHIFT, BUCKET_LEVEL_SHIFT)


def compute_buckets(encoded: EncodedDataset, column: str, values: Int64Array) -> Int64Array:
    offsets = values - encoded.ranges[column][0]
    return np.sum(
        [np.minimum(offsets >> shift, BUCKET_LEVEL_MAXIMUM) for shift in list_bucket_shifts(encoded, column)], 0
    )


def build_bucket_expression(encoded: EncodedDataset, column: str) -> str:
    offset = encoded.build_offset(column)
    terms = [f"least({offset} >> {shift}, {BUCKET_LEVEL_MAXIMUM})" for shift in list_bucket_shifts(encoded, column)]
    return f"({' + '.join(terms)})::usmallint"


def encode_dataset(engine: SharedEngine, dataset: Dataset, jobs: list[Document]) -> EncodedDataset | None:
    """Return None if `dataset` is empty, has an unmatched retraction or has a column that cannot be packed."""
    value_columns = list_value_columns(dataset)
    address_columns = [name for name in value_columns if dataset.encodings[name] == "ip"]
    integer_columns = [name for name in value_columns if name not in address_columns]
    description = engine.run_query(f"describe {dataset.name}").to_pydict()
    column_types = dict(zip(description["column_name"], description["column_type"], strict=True))
    if (
        dataset.record_count == 0
        or "state" in value_columns
        or any("INT" not in column_types[name] or dataset.encodings[name] == "biased" for name in integer_columns)
    ):
        return None
    aggregates = ["sum(sign)"] + [f"[min({name}), max({name})]" for name in integer_columns]
    live_count, *bounds = engine.fetch_row(f"select {', '.join(aggregates)} from {dataset.name}")
    ranges = {name: (minimum, maximum) for name, (minimum, maximum) in zip(integer_columns, bounds, strict=True)}
    if any(maximum - minimum >= 2**WORD_BITS for minimum, maximum in ranges.values()):
        return None

    # Equal records have equal signatures. A collision only adds a record to the exact GROUP BY.
    widest_columns = sorted(integer_columns, key=lambda name: ranges[name][0] - ranges[name][1])[:2]
    signature = f"hash({', '.join(widest_columns + [f'{name}_low' for name in address_columns[:1]])})"
    projections = [f"cast({name} as {select_integer_type(*ranges[name])}) as {name}" for name in integer_columns]
    projections.append("sign")
    has_sorts = any(job["kind"] == "sort" for job in jobs)
    uuid_columns = list_uuid_columns(dataset) if has_sorts else []
    key_fields = {field for job in jobs for field in job.get("key", [])}
    dictionaries: dict[str, AddressDictionary] = {}
    code_tables, joins = {}, []
    outputs = engine.map_concurrently(partial(build_dictionaries, engine, dataset, key_fields), address_columns)
    for column, (column_dictionaries, code_table) in zip(address_columns, outputs, strict=True):
        dictionaries |= column_dictionaries
        code_tables[f"{column}_codes"] = code_table
        projections += [f'{column}_codes."{field}"' for field in column_dictionaries]
        joins.append(
            f"join {column}_codes on {column}_low = {column}_codes.low and {column}_high = {column}_codes.high"
        )
    ranges |= {field: (0, len(dictionary.high) - 1) for field, dictionary in dictionaries.items()}
    encoded = EncodedDataset(dataset, ranges | {"state": (0, 2)}, column_types, dictionaries, live_count)
    live, matched, cancelled = map(encoded.get_table, ("live", "matched", "cancelled"))
    columns = quote_fields([*ranges, *uuid_columns])

    def build_encoding_query(join_type: str) -> str:
        return (
            f"(select {', '.join(projections + uuid_columns)} from {dataset.name} {join_type} join "
            f"(select {signature} as retraction_signature from {dataset.name} where sign < 0) "
            f"on {signature} = retraction_signature {' '.join(joins)})"
        )

    engine.run_query(
        f"create table {matched} as select {columns}, sum(sign)::bigint as net_count, count(*) as copy_count "
        f"from {build_encoding_query('semi')} group by all",
        **code_tables,
    )
    if engine.fetch_row(f"select count(*) from {matched} where net_count < 0")[0]:
        return None
    buckets = "".join(
        f", {build_bucket_expression(encoded, name)} as {name}_bucket"
        for name in integer_columns
        if any(job.get("column") == name for job in jobs)
    )
    engine.run_query(
        f"create table {live} as select {columns}{buckets} from {build_encoding_query('anti')};"
        f"insert into {live} select {columns}{buckets} "
        f"from (select *, unnest(range(net_count)) from {matched} where net_count > 0);"
        f"create table {cancelled} as select {columns}, (unnest(range(copy_count - net_count)) % 2)::tinyint as state "
        f"from {matched} where {has_sorts};"
        f"create view {encoded.get_table('records')} as "
        f"select {columns}, 2::tinyint as state from {live} union all from {cancelled}",
        **code_tables,
    )
    return encoded
