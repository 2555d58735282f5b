"""Load the data, then run each JSON list of jobs on standard input and print its report, both on one line."""

import argparse
import json
import sys
from pathlib import Path

from bench.peers.batch import run_batch
from bench.peers.engines import DuckdbEngine, SparkEngine
from bench.peers.sharing.batch import run_batch as run_shared_batch
from bench.peers.sharing.engine import SharedEngine
from bench.peers.staging import stage_dataset
from bench.processes import read_peak_memory_bytes

ENGINE_DEFAULTS = {
    "duckdb": {"storage": "memory", "address_type": "uuid", "fusion": "same-where", "concurrency": 4},
    "spark": {"storage": "memory", "address_type": "halves", "fusion": "same-where", "concurrency": 8},
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option, switch = parser.add_argument, argparse.BooleanOptionalAction
    add_option("--engine", choices=list(ENGINE_DEFAULTS), required=True)
    add_option("--data", type=Path, required=True, help="directory with one subdirectory per dataset")
    add_option("--batch", type=Path, required=True, help="manifest that names the datasets to load")
    add_option("--cores", type=int, required=True)
    add_option("--memory", type=int, required=True, help="bytes of DuckDB's limit, or of Spark's heap and off-heap")
    add_option("--share-work", action=switch, default=True, help="let DuckDB share work between the jobs of a batch")
    add_option("--exact", action="store_true", help="with --share-work, use no sampling and no sketches")
    add_option("--sample", type=int, help="run a stratified sample of about this many job groups and extrapolate")
    add_option("--work-directory", type=Path, required=True, help="keeps staged data between invocations")
    add_option("--keep-output", action="store_true", help="keep sorted files in WORK_DIRECTORY/output")
    add_option("--storage", choices=["memory", "native", "parquet"], help="input storage; native is a DuckDB file")
    add_option("--address-type", choices=["uuid", "halves", "binary"], help="address type in sorts; uuid needs DuckDB")
    add_option(
        "--sort-prefix", action=switch, default=True, help="prepend a monotonic 64-bit address prefix to sort keys"
    )
    add_option("--hash-keys", action=switch, default=True, help="group f2 and distinct by a 64-bit hash of the key")
    add_option(
        "--fusion",
        choices=["none", "same-where", "percentiles", "all"],
        help="jobs with one key share a GROUP BY: never, with an equal where, also all percentiles, or always",
    )
    add_option("--fusion-width", type=int, default=16, help="maximum number of jobs in one GROUP BY")
    add_option("--concurrency", type=int, help="number of statistics queries in flight")
    add_option("--compression", choices=["snappy", "zstd"], default="snappy")
    add_option("--dictionary-size", type=int, default=1024, help="DuckDB's Parquet dictionary_size_limit")
    add_option("--tune-allocator", action=switch, default=True, help="keep DuckDB's memory mapped, on huge pages")
    add_option("--off-heap-fraction", type=float, default=0.5, help="fraction of --memory that Spark uses off-heap")
    add_option("--setting", action="append", default=[], metavar="NAME=VALUE", help="additional engine setting")
    options = parser.parse_args()
    for name, value in ENGINE_DEFAULTS[options.engine].items():
        if getattr(options, name) is None:
            setattr(options, name, value)
    if options.engine == "spark" and (options.storage == "native" or options.address_type == "uuid"):
        parser.error("--storage native and --address-type uuid require --engine duckdb")
    return options


def main() -> None:
    options = parse_options()
    jobs = json.loads(options.batch.read_text())["jobs"]
    options.work_directory.mkdir(parents=True, exist_ok=True)
    datasets = {
        name: stage_dataset(options.data / name, options.work_directory, options.cores)
        for name in sorted({job["dataset"] for job in jobs})
    }
    duckdb_class = SharedEngine if options.share_work else DuckdbEngine
    engine = duckdb_class(options, datasets) if options.engine == "duckdb" else SparkEngine(options, datasets)
    print(json.dumps({"version": engine.version}), flush=True)
    for line in sys.stdin:
        if isinstance(engine, SharedEngine):
            report = run_shared_batch(engine, datasets, json.loads(line))
        else:
            report = run_batch(engine, datasets, json.loads(line), options)
        print(json.dumps(report | {"peak_memory_bytes": read_peak_memory_bytes(engine.process_ids[-1])}), flush=True)
    engine.close_session()


if __name__ == "__main__":
    main()
