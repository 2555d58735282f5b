"""Check that Spark reads the sorts under a directory of `run --output` as Arrow does, by a checksum of each column."""

import argparse
import os
import sys
import zlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from bench.peers.engines import start_spark_session


def compute_arrow_checksums(path: Path) -> list[int]:
    """Return the row count, then the sum of each column's integers, or of the CRC-32 of its byte strings."""
    table = pq.read_table(path, use_threads=False)
    checksums = [len(table)]
    for column in table.columns:
        if pa.types.is_fixed_size_binary(column.type):
            counts = pc.value_counts(column)
            values, multiplicities = (counts.field(name).to_pylist() for name in ("values", "counts"))
            checksums.append(
                sum(zlib.crc32(value) * count for value, count in zip(values, multiplicities, strict=True))
            )
        else:
            checksums.append(pc.sum(column.cast(pa.int64(), safe=False), min_count=0).as_py())
    return checksums


def compute_spark_checksums(directory: Path) -> list[int]:
    frame = start_spark_session({"spark.driver.memory": "8g"}).read.parquet(str(directory))
    templates = {"binary": "crc32({})", "timestamp": "unix_millis({})"}
    values = (templates.get(column_type, "{}").format(name) for name, column_type in frame.dtypes)
    return list(
        map(int, frame.selectExpr("count(*)", *(f"sum(cast({value} as decimal(20)))" for value in values)).first())
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="columns must be integers, timestamps or addresses")
    for directory in sorted(parser.parse_args().output_directory.iterdir()):
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            part_checksums = executor.map(compute_arrow_checksums, directory.glob("*.parquet"))
        expected = [sum(values) % 2**64 for values in zip(*part_checksums, strict=True)]
        actual = [value % 2**64 for value in compute_spark_checksums(directory)]
        if actual != expected:
            sys.exit(f"Spark's checksums of {directory.name} are {actual}, expected {expected}")
        print(f"Spark reads the {actual[0]} rows of {directory.name} as Arrow does.")


if __name__ == "__main__":
    main()
