"""The DuckDB session of the work-sharing peer."""

import argparse
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.peers.engines import DuckdbEngine
from bench.peers.staging import Dataset
from bench.values import Document

Int64Array = NDArray[np.int64]
Item = TypeVar("Item")
Output = TypeVar("Output")

WORD_BITS = 63  # Packed words are non-negative BIGINT values.
PERFECT_HASH_BITS = 19  # DuckDB aggregates keys of at most this width in an array.
BUCKET_LEVEL_MAXIMUM = 4095
BUCKET_LEVEL_SHIFT = 6
SAMPLE_DIVISOR = 16  # A weighted sample has at most live_count / SAMPLE_DIVISOR records in expectation.
MAXIMUM_CANDIDATE_COUNT = 32_767
MINIMUM_SHARED_SORT_FRACTION = 1.3  # Records selected by the jobs of one key, divided by record_count.
ROW_GROUP_SIZE = 122_880


class SharedEngine(DuckdbEngine):
    def __init__(self, options: argparse.Namespace, datasets: dict[str, Dataset]) -> None:
        super().__init__(options, datasets)
        self.connection.execute(f"set global perfect_ht_threshold = {PERFECT_HASH_BITS}")
        # Every join is written with its build side on the right.
        optimizers = "join_order,build_side_probe_side,compressed_materialization"
        self.connection.execute(f"set global disabled_optimizers = '{optimizers}'")

    def run_query(self, query: str, **arrow_tables: pa.Table) -> pa.Table:
        with self.connection.cursor() as cursor:
            for name, table in arrow_tables.items():
                cursor.register(name, table)
            return cursor.execute(query).to_arrow_table()

    def fetch_row(self, query: str) -> tuple[Any, ...]:
        with self.connection.cursor() as cursor:
            return cursor.execute(query).fetchall()[0]

    def map_concurrently(self, function: Callable[[Item], Output], items: Iterable[Item]) -> list[Output]:
        with ThreadPoolExecutor(self.options.concurrency) as executor:
            return list(executor.map(function, items))


def partition_jobs(jobs: Iterable[Document], get_signature: Callable[[Document], Hashable]) -> list[list[Document]]:
    groups: dict[Hashable, list[Document]] = defaultdict(list)
    for job in jobs:
        groups[get_signature(job)].append(job)
    return list(groups.values())
