"""Sessions of DuckDB and Spark. Each imports its library itself, because they have separate environments."""

import argparse
import ctypes
import mmap
import os
from pathlib import Path
from typing import Any

import pyarrow as pa

from bench.peers.staging import Dataset

# At the memory limit, these make DuckDB keep its pages between queries; see journal/design/peer-tuning.md.
DUCKDB_ALLOCATOR_SIZES = [
    "block_allocator_memory",
    "allocator_flush_threshold",
    "allocator_bulk_deallocation_flush_threshold",
]


def request_huge_pages(minimum_bytes: int) -> None:
    """Apply MADV_HUGEPAGE to each mapping of this process that has at least `minimum_bytes`."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        start, end = (int(address, 16) for address in line.split()[0].split("-"))
        if end - start >= minimum_bytes:
            ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_HUGEPAGE)


class DuckdbEngine:
    hash_function, struct_function, list_function = "hash", "struct_pack", "list"
    timestamp_function, error_function, repeat_template = "epoch_ms", "error", "unnest(range({}))"

    def __init__(self, options: argparse.Namespace, datasets: dict[str, Dataset]) -> None:
        import duckdb

        self.options, self.version, self.process_ids = options, duckdb.__version__, [os.getpid()]
        self.connection = duckdb.connect(
            config={
                "threads": options.cores,
                "autoinstall_known_extensions": False,
                "temp_directory": str(options.work_directory / "spill"),
            }
        )
        self.connection.execute("set enable_progress_bar = false")
        if options.tune_allocator:
            self.connection.execute("set allocator_background_threads = true")
            for name in DUCKDB_ALLOCATOR_SIZES:
                self.connection.execute(f"set {name} = '{options.memory}B'")
            request_huge_pages(options.memory)
        for dataset in datasets.values():
            uuid_columns = "".join(
                f", {name}::uuid as {name}_uuid" for name, encoding in dataset.encodings.items() if encoding == "ip"
            )
            source = f"select *{uuid_columns} from '{dataset.staged_directory}/*.parquet'"
            if options.storage == "memory":
                unused_columns = (
                    ""
                    if options.address_type == "binary"
                    else "|".join(name for name, encoding in dataset.encodings.items() if encoding == "ip")
                )
                self.connection.execute(
                    f"create table {dataset.name} as "
                    f"select columns(lambda c: not regexp_full_match(c, '{unused_columns}')) from ({source})"
                )
                continue
            if options.storage == "native":
                database = dataset.staged_directory.name
                self.connection.execute(
                    f"attach '{dataset.staged_directory}.duckdb' as {database} (storage_version 'latest');"
                    f"create table if not exists {database}.records as {source}; checkpoint {database}"
                )
                source = f"from {database}.records"
            self.connection.execute(f"create view {dataset.name} as {source}")
        self.connection.execute(f"set memory_limit = '{options.memory}B'")
        for setting in options.setting:
            self.connection.execute(f"set global {setting}")

    def run_query(self, query: str) -> pa.Table:
        with self.connection.cursor() as cursor:
            return cursor.execute(query).to_arrow_table()

    def write_parquet(self, query: str, output_directory: Path) -> None:
        # COPY to one file encodes row groups in parallel and keeps the order; PER_THREAD_OUTPUT does not keep it.
        output_directory.mkdir(parents=True)
        with self.connection.cursor() as cursor:
            cursor.execute(
                f"copy ({query}) to '{output_directory}/part-000000.parquet' "
                f"(compression {self.options.compression}, dictionary_size_limit {self.options.dictionary_size}, "
                "write_bloom_filter false)"
            )

    def close_session(self) -> None:
        self.connection.close()


def start_spark_session(settings: dict[str, str]) -> Any:
    """Start a quiet session that listens only on the loopback interface."""
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    from pyspark.sql import SparkSession

    common_settings = {
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
    }
    return SparkSession.builder.config(map=common_settings | settings).getOrCreate()


class SparkEngine:
    hash_function, struct_function, list_function = "xxhash64", "struct", "collect_list"
    timestamp_function, error_function = "timestamp_millis", "raise_error"
    repeat_template = "explode(array_repeat(1, cast({} as int)))"

    def __init__(self, options: argparse.Namespace, datasets: dict[str, Dataset]) -> None:
        memory_mib = options.memory >> 20
        off_heap_mib = int(memory_mib * options.off_heap_fraction)
        settings = {
            "spark.master": f"local[{options.cores}]",
            "spark.driver.memory": f"{memory_mib - off_heap_mib}m",
            "spark.driver.maxResultSize": "0",
            "spark.driver.extraJavaOptions": "-XX:+UseParallelGC -XX:+UseTransparentHugePages",
            "spark.memory.offHeap.enabled": str(off_heap_mib > 0).lower(),
            "spark.memory.offHeap.size": f"{off_heap_mib}m",
            "spark.local.dir": str(options.work_directory / "spill"),
            "spark.sql.warehouse.dir": str(options.work_directory / "warehouse"),
            "spark.sql.adaptive.enabled": "true",
            "spark.sql.ansi.enabled": "false",
            "spark.sql.shuffle.partitions": str(options.cores * 4),
            "spark.sql.classic.shuffleDependency.fileCleanup.enabled": "true",
            "spark.sql.inMemoryColumnarStorage.compressed": "false",
            "spark.sql.parquet.compression.codec": options.compression,
            "spark.sql.parquet.outputTimestampType": "TIMESTAMP_MILLIS",
            "spark.shuffle.compress": "false",
            "spark.shuffle.file.buffer": "256k",
            "spark.hadoop.parquet.enable.dictionary": "false",
            "spark.hadoop.mapreduce.fileoutputcommitter.algorithm.version": "2",
        } | dict(setting.split("=", 1) for setting in options.setting)
        self.session = start_spark_session(settings)
        self.version, self.sort_partition_count = self.session.version, options.cores * 32
        self.process_ids = [os.getpid(), self.session._jvm.java.lang.ProcessHandle.current().pid()]
        for dataset in datasets.values():
            frame = self.session.read.parquet(str(dataset.staged_directory))
            if options.address_type == "halves":
                frame = frame.drop(*(name for name, encoding in dataset.encodings.items() if encoding == "ip"))
            frame.createOrReplaceTempView(dataset.name)
            if options.storage == "memory":
                self.session.sql(f"cache table {dataset.name}")

    def run_query(self, query: str) -> pa.Table:
        return self.session.sql(query).toArrow()

    def write_parquet(self, query: str, output_directory: Path) -> None:
        # Sorts run one at a time and are fastest with many small partitions.
        sort_settings = {
            "spark.sql.shuffle.partitions": str(self.sort_partition_count),
            "spark.sql.adaptive.coalescePartitions.enabled": "false",
        }
        previous_settings = {name: self.session.conf.get(name) for name in sort_settings}
        for name, value in sort_settings.items():
            self.session.conf.set(name, value)
        try:
            self.session.sql(query).write.parquet(str(output_directory))
        finally:
            for name, value in previous_settings.items():
                self.session.conf.set(name, value)

    def close_session(self) -> None:
        self.session.stop()


Engine = DuckdbEngine | SparkEngine
