"""Checks that exported parts are the ordered permutation that a sort job specifies."""

import itertools
import re
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from bench.oracle.dataset import Dataset, build_file_scan, choose_thread_count, count_records, open_database
from bench.oracle.mismatch import check_condition, check_equal
from bench.processes import create_process_pool
from bench.values import Document, get_arrow_type

PROCESS_POOL_MIN_ROW_COUNT = 5_000_000  # Threads start sooner, but contend for the interpreter lock.


def list_parts(directory: Path) -> list[Path]:
    return sorted(directory.glob("part-*.parquet"))


def read_sorted_output(directory: Path) -> pa.Table:
    """Return all exported rows in order."""
    return pa.concat_tables([pq.ParquetFile(path).read() for path in list_parts(directory)] or [pa.table({})])


def list_output_columns(dataset: Dataset, job: Document) -> list[str]:
    return list(job.get("columns") or dataset.schema)


def build_hash(dataset: Dataset, names: list[str]) -> str:
    return f"hash({', '.join(map(dataset.get_column, names))})"


def build_fingerprint_query(rows: str) -> str:
    """`rows` has a `row_hash` and a signed `multiplicity`. The fingerprint depends only on their multiset."""
    return (
        "select coalesce(sum(abs(multiplicity)), 0), coalesce(sum(abs(multiplicity)::hugeint * "
        f"hash(hash(row_hash, multiplicity > 0))), 0), coalesce(sum(greatest(-multiplicity, 0)), 0) from ({rows})"
    )


def compute_sort(dataset: Dataset, job: Document) -> Document:
    row_hash = build_hash(dataset, list_output_columns(dataset, job))
    unmatched_policy = job.get("on_unmatched", "fail") if job.get("net") else "keep"
    queries = [f"select {row_hash} as row_hash, sign as multiplicity {dataset.build_source(job)}"]
    if job.get("net"):
        record_hash = build_hash(dataset, list(dataset.schema))
        having = "having multiplicity > 0" if unmatched_policy == "drop" else ""
        queries = [
            f"select {row_hash} as row_hash, sum(sign) as multiplicity {source} group by 1, {record_hash} {having}"
            for source in dataset.list_sources(job, list(map(dataset.get_column, dataset.schema)))
        ]
    rows = [dataset.fetch_row(build_fingerprint_query(query)) for query in queries]
    record_counts, fingerprints, retraction_counts = zip(*rows, strict=True)
    if any(retraction_counts) and unmatched_policy == "fail":
        return {"error": "a retraction is unmatched"}
    return {
        "record_count": sum(record_counts),
        "retraction_count": sum(retraction_counts),
        "fingerprint": sum(fingerprints),
    }


def check_sort(dataset: Dataset, job: Document, result: Document, expected: Document) -> None:
    check_equal("record_count", result["record_count"], expected["record_count"])
    if "retraction_count" in result.keys() & expected.keys():  # Benchmarks also check older builds.
        check_equal("retraction_count", result["retraction_count"], expected["retraction_count"])


def convert_to_comparable(column: pa.Array) -> pa.Array:
    if column.type != pa.float64():
        return column
    values = column.to_numpy()
    check_condition(not (np.signbit(values) & (values == 0)).any(), "the output has the value -0")
    bits = np.where(np.isnan(values), np.nan, values).view(np.int64)
    return pa.array(np.where(bits < 0, bits ^ np.int64(2**63 - 1), bits))


def check_row_order(table: pa.Table, first_row_index: int, key: list[str], tie_breakers: list[str]) -> None:
    """Check each row of `table` against its predecessor."""

    def check_rows(is_wrong: NDArray[np.bool_], problem: str) -> None:
        if is_wrong.any():
            index = int(is_wrong.argmax())
            rows = table.slice(index, 2).to_pylist()
            check_condition(False, f"row {first_row_index + index + 1} {problem}; with its predecessor: {rows}")

    def compare_columns(names: list[str], is_tied: NDArray[np.bool_]) -> NDArray[np.bool_]:
        for name in names:
            column = convert_to_comparable(table[name].combine_chunks())
            check_rows(is_tied & np.asarray(pc.greater(column[:-1], column[1:])), f"is out of order in column {name}")
            is_tied = is_tied & np.asarray(pc.equal(column[:-1], column[1:]))
        return is_tied

    has_equal_key = compare_columns(key, np.ones(len(table) - 1, bool))
    compare_columns(tie_breakers, has_equal_key)
    if "rank" in table.column_names and "rank" not in key + tie_breakers:
        ranks = table["rank"].to_numpy().astype(np.int64)
        check_condition(first_row_index > 0 or ranks[0] == 1, f"the first rank is {ranks[0]}, expected 1")
        expected_ranks = np.where(has_equal_key, ranks[:-1], first_row_index + np.arange(2, len(table) + 1))
        check_rows(ranks[1:] != expected_ranks, "has a wrong rank")


def check_row_group(
    key: list[str], tie_breakers: list[str], row_group: tuple[Path, int, int], first_row_index: int
) -> pa.Table:
    """`row_group` is a file, an index in it and a row count. Return its first and last row."""
    table = pq.ParquetFile(row_group[0]).read_row_group(row_group[1], use_threads=False)
    check_condition(not any(column.null_count for column in table.columns), f"{row_group[0]} has nulls")
    check_row_order(table, first_row_index, key, tie_breakers)
    return table.take([0, len(table) - 1])


def check_part_order(paths: list[Path], key: list[str], tie_breakers: list[str]) -> dict[Path, pa.Table]:
    """Return the first and last row of each row group, by file."""
    row_groups = [
        (path, index, metadata.row_group(index).num_rows)
        for path, metadata in zip(paths, map(pq.read_metadata, paths), strict=True)
        for index in range(metadata.num_row_groups)
        if metadata.row_group(index).num_rows > 0
    ]
    first_row_indexes = [0, *itertools.accumulate(row_count for _, _, row_count in row_groups)]
    create_pool = create_process_pool if first_row_indexes[-1] >= PROCESS_POOL_MIN_ROW_COUNT else ThreadPoolExecutor
    with create_pool(choose_thread_count(first_row_indexes[-1])) as executor:
        end_rows = list(executor.map(partial(check_row_group, key, tie_breakers), row_groups, first_row_indexes))
    for (previous, following), index in zip(itertools.pairwise(end_rows), first_row_indexes[1:], strict=False):
        check_row_order(pa.concat_tables([previous[1:], following[:1]]), index - 1, key, tie_breakers)
    files = itertools.groupby(zip(row_groups, end_rows, strict=True), lambda pair: pair[0][0])
    return {path: pa.concat_tables(rows for _, rows in pairs) for path, pairs in files}


def list_tie_breakers(dataset: Dataset, job: Document) -> list[str]:
    names = list_output_columns(dataset, job)
    return [*(name for name in dataset.schema if name in names and name not in job["key"]), "sign"]


def build_output_query(dataset: Dataset, job: Document, scan: str) -> str:
    """Return the fingerprint query of the exported rows that the table expression `scan` reads."""
    names = list_output_columns(dataset, job)
    selection = dataset.build_selection(names, scan)
    return build_fingerprint_query(
        f"select {build_hash(dataset, names)} as row_hash, sign as multiplicity from ({selection})"
    )


def check_parts(dataset: Dataset, job: Document, paths: list[Path]) -> tuple[int, int, dict[Path, pa.Table]]:
    """Check the types and order of `paths`. Return their row count, fingerprint, and first and last rows."""
    names = list_output_columns(dataset, job)
    expected_types = [*((name, get_arrow_type(dataset.schema[name])) for name in names), ("sign", pa.int8())]
    for path in paths:
        types = [(field.name, field.type) for field in pq.read_schema(path)]
        if job.get("rank_column"):
            check_equal(f"the last column of {path.name}", types.pop()[0], "rank")
        check_equal(f"the schema of {path.name}", types, expected_types)
    end_rows = check_part_order(paths, job["key"], list_tie_breakers(dataset, job))

    record_count = fingerprint = 0
    if paths:
        query = build_output_query(dataset, job, build_file_scan(paths))
        with open_database(count_records(paths)) as connection:
            record_count, fingerprint, _ = connection.execute(query).fetchall()[0]
    return record_count, fingerprint, end_rows


def check_part_names(names: list[str], part_count: int) -> None:
    key_match = re.search(r"-[0-9a-f]{16}", names[0]) if names else None  # Exports before 0.3.0 have no key.
    suffix = key_match[0] if key_match else ""
    check_equal("the part names", names, [f"part-{index:06d}{suffix}.parquet" for index in range(part_count)])


def check_fingerprint(record_count: int, fingerprint: int, expected: Document) -> None:
    check_equal("the number of exported rows", record_count, expected["record_count"])
    check_condition(fingerprint == expected["fingerprint"], "the exported rows are not the selected records")


def check_day_partition(dataset: Dataset, job: Document, directory: Path) -> tuple[int, int]:
    """Return the row count and fingerprint of a partition of a job whose `partition_by` is [COLUMN/1d]."""
    [term] = job["partition_by"]
    name, paths = term.removesuffix("/1d"), list_parts(directory)
    days = pc.floor_temporal(pq.read_table(paths, columns=[name], partitioning=None)[name], unit="day").unique()
    expected_names = [f"{name}_bin={day:%Y-%m-%d}T00%3A00%3A00.000Z" for day in days.to_pylist()]
    check_equal("the partition's name", [directory.name], expected_names)
    return check_parts(dataset, job, paths)[:2]


def check_sorted_output(dataset: Dataset, job: Document, part_count: int, directory: Path, expected: Document) -> None:
    check_condition((directory / "_manifest.json").is_file(), f"{directory} has no _manifest.json")
    if job.get("partition_by"):
        sums = [check_day_partition(dataset, job, path) for path in directory.glob("*=*")]
        check_fingerprint(sum(count for count, _ in sums), sum(fingerprint for _, fingerprint in sums), expected)
        return
    paths = list_parts(directory)
    check_part_names([path.name for path in paths], part_count)
    record_count, fingerprint, _ = check_parts(dataset, job, paths)
    check_fingerprint(record_count, fingerprint, expected)
