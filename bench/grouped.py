"""Times a per-customer batch on Tercet and on DuckDB with the same cores, and compares their answers.

Usage: python -m bench.generate --records N --links 0 --output DATA
       python -m bench.grouped --data DATA --work-directory DIR
Both engines start from their own stored copy of the flows, and both runs include the prefix lookup and the export.
"""

import argparse
import ipaddress
import os
import random
import shutil
import statistics
import time
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from bench.cluster import LocalCluster
from bench.values import IPV4_MAPPED_PREFIX, Document

CUSTOMER = "customer(dst_addr)"
BILLED_BINS = {"bin": "start_time/5m", "from": "2026-01-05T00:00:00Z", "to": "2026-01-06T00:00:00Z"}
BILLED_DESCENDING_RANK = 15  # Of the 95th percentile among the 288 bins.
JOBS: dict[str, Document] = {
    "usage": {"group_by": [CUSTOMER, "start_time/1h"], "sum": ["bytes", "packets"]},
    "scanners": {"group_by": ["src_addr"], "distinct": ["dst_addr"], "order_by": "distinct_count", "limit": 100},
    "talkers": {"group_by": [CUSTOMER, "src_addr"], "sum": ["bytes"], "order_by": "sum_bytes"}
    | {"limit": 10, "limit_per": [CUSTOMER]},
    "billing": {"kind": "percentiles", "group_by": [CUSTOMER], "column": "bytes", "percentiles": [95]}
    | {"sum_per": BILLED_BINS},
    "per-customer": {"kind": "sort", "key": ["start_time"], "partition_by": [CUSTOMER]},
}
# Each family has one prefix length, so DuckDB's lookup is one hash join instead of a range join.
LABELLED_VIEW = f"""CREATE VIEW labelled AS SELECT flows.*, coalesce(label, '') AS customer_dst_addr FROM flows
    LEFT JOIN customers ON network = CASE WHEN dst_high = 0 AND dst_low >> 32 = {IPV4_MAPPED_PREFIX >> 32}
    THEN dst_low >> 8 ELSE dst_high >> 16 END"""
SOURCE_ADDRESS = "unhex(printf('%016x%016x', src_high, src_low)) AS src_addr"
QUERIES = {
    "usage": """SELECT customer_dst_addr, to_timestamp(hour * 3600), count, sum_bytes, sum_packets FROM (
        SELECT customer_dst_addr, start_ms // 3600000 AS hour, sum(sign)::BIGINT AS count,
        sum(sign * bytes)::DECIMAL(38, 0) AS sum_bytes, sum(sign * packets)::DECIMAL(38, 0) AS sum_packets
        FROM labelled GROUP BY ALL HAVING count != 0) ORDER BY 1, 2""",
    "scanners": f"""SELECT {SOURCE_ADDRESS}, count, distinct_count FROM (
        SELECT src_high, src_low, sum(net)::BIGINT AS count, count(*) AS distinct_count FROM (
        SELECT src_high, src_low, sum(sign) AS net FROM flows GROUP BY src_high, src_low, dst_high, dst_low
        HAVING net != 0) GROUP BY ALL ORDER BY 4 DESC, 1, 2 LIMIT 100)""",
    "talkers": f"""SELECT customer_dst_addr, {SOURCE_ADDRESS}, count, total::DECIMAL(38, 0) FROM (
        SELECT customer_dst_addr, src_high, src_low, sum(sign)::BIGINT AS count, sum(sign * bytes) AS total
        FROM labelled GROUP BY ALL HAVING count != 0)
        QUALIFY row_number() OVER (PARTITION BY customer_dst_addr ORDER BY total DESC, src_high, src_low) <= 10
        ORDER BY 1, 4 DESC, 2""",
    "billing": f"""SELECT customer_dst_addr, sum(net)::BIGINT AS count,
        coalesce(max(total, {BILLED_DESCENDING_RANK})[{BILLED_DESCENDING_RANK}], 0)::DECIMAL(38, 0) FROM (
        SELECT customer_dst_addr, sum(sign) AS net, sum(sign * bytes) AS total FROM labelled
        GROUP BY customer_dst_addr, start_ms // 300000) GROUP BY 1 HAVING count > 0 ORDER BY 1""",
    "per-customer": "FROM labelled ORDER BY customer_dst_addr, start_ms",
}


def choose_customers(flow_path: Path, customer_count: int, seed: int) -> pa.Table:
    """Give each customer up to four of the /24 and /48 networks that receive traffic."""
    prefixes = {}
    for value in pq.read_table(flow_path, columns=["dst_addr"])["dst_addr"].unique().to_pylist():
        address = ipaddress.IPv6Address(value)
        shift, length = (8, 24) if address.ipv4_mapped else (80, 48)
        network = ipaddress.ip_network(f"{address.ipv4_mapped or address}/{length}", strict=False)
        prefixes[int(address) >> shift] = str(network)
    networks = random.Random(seed).sample(sorted(prefixes), min(len(prefixes), 4 * customer_count))
    return pa.table(
        {
            "network": pa.array(networks, pa.uint64()),
            "prefix": [prefixes[network] for network in networks],
            "label": [f"c{index % customer_count:06}" for index in range(len(networks))],
        }
    )


def load_duckdb(connection: duckdb.DuckDBPyConnection, flow_paths: list[Path], customers: pa.Table) -> None:
    """Store the flows with integer columns, which DuckDB groups and joins fastest."""
    halves = [
        f"('0x' || hex({side}_addr)[{digits}])::UBIGINT AS {side}_{half}"
        for side in ("src", "dst")
        for half, digits in (("high", "1:16"), ("low", "17:32"))
    ]
    connection.read_parquet(list(map(str, flow_paths))).project(
        "* EXCLUDE (start_time, src_addr, dst_addr) REPLACE (bytes::BIGINT AS bytes, packets::BIGINT AS packets), "
        f"epoch_ms(start_time) AS start_ms, {', '.join(halves)}"
    ).create("flows")
    connection.from_arrow(customers).create("customers")
    connection.execute(LABELLED_VIEW)


def run_duckdb(connection: duckdb.DuckDBPyConnection, names: list[str], directory: Path) -> None:
    directory.mkdir()
    for name in names:
        options = ", PARTITION_BY customer_dst_addr" if "partition_by" in JOBS[name] else ""
        connection.execute(f"COPY ({QUERIES[name]}) TO '{directory / name}' (FORMAT parquet{options})")


def check_job(connection: duckdb.DuckDBPyConnection, report: Document, actual_path: Path, expected_path: Path) -> None:
    if "rows" in report["result"]:
        expected_rows = pq.read_table(expected_path).to_pylist()
        for row in expected_rows:
            address = ipaddress.IPv6Address(row["src_addr"])
            row["src_addr"] = str(address.ipv4_mapped or address)
        is_equal = report["result"]["rows"] == expected_rows
    else:
        query = "FROM read_parquet(?)"
        if expected_path.is_dir():
            expected_path /= "*/*.parquet"
            query = f"""SELECT regexp_extract(coalesce(customer_dst_addr, ''), 'c[0-9]+'), count(*), sum(sign * bytes)
                {query} GROUP BY 1 ORDER BY 1"""
        actual_rows = connection.execute(query, [str(actual_path / "**/*.parquet")]).fetchall()
        is_equal = actual_rows == connection.execute(query, [str(expected_path)]).fetchall()
    if not is_equal:
        raise SystemExit(f"job {report['name']} differs from DuckDB's answer")


def compare_engines(cluster: LocalCluster, connection: duckdb.DuckDBPyConnection, options: argparse.Namespace) -> None:
    jobs = [{"name": name, "kind": "totals", "dataset": "flows"} | JOBS[name] for name in options.jobs]
    manifest_path = cluster.write_json({"tables": {"customer": {"file": "customers.csv"}}, "jobs": jobs})
    ratios = []
    for _ in range(options.repeats):
        actual_directory, expected_directory = cluster.create_path(), cluster.create_path()
        start_time = time.perf_counter()
        report = cluster.run_json("run", manifest_path, "--output", actual_directory)
        tercet_seconds = time.perf_counter() - start_time
        run_duckdb(connection, options.jobs, expected_directory)
        duckdb_seconds = time.perf_counter() - start_time - tercet_seconds
        for job in report["jobs"]:
            check_job(connection, job, actual_directory / job["name"], expected_directory / job["name"])
        ratios.append(duckdb_seconds / tercet_seconds)
        print(f"tercet {tercet_seconds:.2f} s, duckdb {duckdb_seconds:.2f} s, answers equal", flush=True)
        for directory in actual_directory, expected_directory:
            shutil.rmtree(directory, ignore_errors=True)
    print(f"duckdb / tercet: median {statistics.median(ratios):.2f}, range {min(ratios):.2f} to {max(ratios):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.grouped", description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="the output of bench.generate")
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--program", type=Path, default=Path("build/bin/tercet"))
    parser.add_argument("--jobs", nargs="+", choices=list(JOBS), default=list(JOBS))
    parser.add_argument("--customers", type=int, default=5000)
    parser.add_argument("--cores", type=int, default=16, help="each with 1 GiB of memory")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    flow_paths = sorted((options.data / "flows").glob("*.parquet"))
    customers = choose_customers(flow_paths[0], options.customers, options.seed)
    print(f"{len(customers)} prefixes of {len(customers['label'].unique())} customers")
    connection = duckdb.connect(options.work_directory / "flows.duckdb")
    connection.execute(f"SET threads = {options.cores}; SET memory_limit = '{options.cores}GiB'")
    load_duckdb(connection, flow_paths, customers)
    connection.sql("SELECT prefix, label FROM customers").write_csv(str(options.work_directory / "customers.csv"))
    cluster = LocalCluster(options.program.resolve(), options.work_directory)
    cluster.start_cluster(options.cores, "1GiB", 1)
    try:
        cluster.ingest_files("flows", flow_paths, "--schema", "flow")
        compare_engines(cluster, connection, options)
    finally:
        cluster.stop_cluster()


if __name__ == "__main__":
    main()
