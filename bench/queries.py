"""Time an incident's queries over open connections against DuckDB, and check that both give the same rows.

Then count the bytes of cold lookups, and run the nightly after many queries with a routing table.
"""

import argparse
import importlib
import json
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

import duckdb

from bench.cluster import LocalCluster
from bench.cold.resources import evict_file
from bench.disk import read_io_counters
from bench.oracle.mismatch import check_condition, check_equal
from bench.processes import AVAILABLE_CORES, use_cores
from bench.values import Document
from bench.workload.flows import DAY_MS, DAY_START_MS

MANIFEST_PATH = Path(__file__).with_name("manifests") / "nightly.json"
TABLE_QUERY_NAME = "the same by routing table"
FIRST_MS = 20_454 * DAY_MS
DAY_COUNT = 30
BIN_MS = 300_000
FIRST_ADDRESS = 0x0A000000
ADDRESS_COUNT = 4_000_000
PREFIX_COUNT = 1_200_000
WORKER_COUNT = 4
TOP_GROUP_COUNT = 20
TOP_FLOW_COUNT = 100


def format_address(column: str) -> str:
    return f"concat_ws('.', {column} >> 24, {column} >> 16 & 255, {column} >> 8 & 255, {column} & 255)"


def load_flows(database: duckdb.DuckDBPyConnection, cluster: LocalCluster, record_count: int, seed: int) -> None:
    """Store the same skewed flows, ascending by time, in both systems, and a routing table in Tercet."""

    def draw_skewed(salt: int, maximum: int) -> str:
        return f"pow({maximum}, hash(hash(i) // 2 + {seed + salt}) / 2 ** 64)::UBIGINT"

    database.execute(f"""CREATE TABLE flows AS SELECT
        {FIRST_MS} + i * {DAY_COUNT * DAY_MS} // {record_count} AS start_time,
        {draw_skewed(1, 300_000)}::UINTEGER AS duration_ms,
        ({FIRST_ADDRESS} + {draw_skewed(2, ADDRESS_COUNT)})::UINTEGER AS src_addr,
        ({FIRST_ADDRESS} + {draw_skewed(3, ADDRESS_COUNT)})::UINTEGER AS dst_addr,
        {draw_skewed(4, 65_535)}::USMALLINT AS src_port, {draw_skewed(5, 65_535)}::USMALLINT AS dst_port,
        6::UTINYINT AS protocol, 16::UTINYINT AS tcp_flags, {draw_skewed(6, 1000)} AS packets,
        {draw_skewed(7, 10**7)} AS bytes, (i % 50)::UINTEGER AS exporter_id FROM range({record_count}) AS numbers(i)""")
    database.execute("CHECKPOINT")
    path = cluster.create_path(".parquet")
    addresses = ", ".join(f"{format_address(column)} AS {column}" for column in ("src_addr", "dst_addr"))
    for start in range(FIRST_MS, FIRST_MS + DAY_COUNT * DAY_MS, DAY_MS):
        day = f"start_time >= {start} AND start_time < {start + DAY_MS}"
        database.execute(f"COPY (SELECT * REPLACE ({addresses}) FROM flows WHERE {day}) TO '{path}'")
        cluster.ingest_files("flows", [path], "--schema", "flow")
    path = cluster.create_path(".csv")
    lines = (f"{IPv4Address(FIRST_ADDRESS + 8 * index)}/30,AS{index % 75_000}\n" for index in range(PREFIX_COUNT))
    path.write_text("prefix,label\n" + "".join(lines))
    start_time = time.perf_counter()
    cluster.run_command("table", "put", "origin", path)
    print(f"table put: {time.perf_counter() - start_time:.1f} s")


def list_queries(seed: int) -> dict[str, tuple[Document, str, str]]:
    """Map each name to a job, the field that is compared, and SQL that has that field last."""
    # Of 100M flows, these have about 30 and 1,200.
    addresses = {"rare": FIRST_ADDRESS + 200_000 + seed % 1000, "busier": FIRST_ADDRESS + 5000 + seed % 1000}
    start = FIRST_MS + seed % DAY_COUNT * DAY_MS
    day, minutes = (f"start_time >= {start} and start_time < {start + length}" for length in (DAY_MS, 900_000))
    totals = {"kind": "totals", "sum": ["bytes"]}
    top = totals | {"where": minutes, "order_by": "sum_bytes", "limit": TOP_GROUP_COUNT}
    top_flows = {"kind": "sort", "descending": True, "limit": TOP_FLOW_COUNT}
    top_sql = f"sum(bytes) FROM flows WHERE {minutes} GROUP BY 1 ORDER BY 2 DESC LIMIT {TOP_GROUP_COUNT}"
    offset = f"(src_addr::BIGINT - {FIRST_ADDRESS})"
    queries: dict[str, tuple[Document, str, str]] = {
        f"flows of a {frequency} {column}": (
            {"kind": "sort", "key": ["start_time"], "where": f"{column} = '{IPv4Address(address)}'"},
            "start_time",
            f"SELECT *, start_time FROM flows WHERE {column} = {address}::UINTEGER ORDER BY 1",
        )
        for frequency, address in addresses.items()
        for column in ("src_addr", "dst_addr")
    }
    return queries | {
        "top talkers of 15 minutes": (top | {"group_by": ["src_addr"]}, "sum_bytes", f"SELECT src_addr, {top_sql}"),
        TABLE_QUERY_NAME: (
            top | {"group_by": ["origin(src_addr)"]},
            "sum_bytes",
            f"SELECT if({offset} % 8 < 4, {offset} // 8 % 75000, -1), {top_sql}",
        ),
        "bytes per 5 minutes of a day": (
            totals | {"where": day, "group_by": ["start_time/5m"]},
            "sum_bytes",
            f"SELECT start_time // {BIN_MS}, sum(bytes) FROM flows WHERE {day} GROUP BY 1 ORDER BY 1",
        ),
        "an empty time range": (
            totals | {"where": "start_time < 0"},
            "sum_bytes",
            "SELECT coalesce(sum(bytes), 0) FROM flows WHERE start_time < 0",
        ),
        "top destinations of a day": (
            top | {"where": day, "group_by": ["dst_addr"]},
            "sum_bytes",
            f"SELECT dst_addr, {top_sql.replace(minutes, day)}",
        ),
        "bytes per exporter": (
            totals | {"group_by": ["exporter_id"]},
            "sum_bytes",
            "SELECT exporter_id, sum(bytes) FROM flows GROUP BY 1 ORDER BY 1",
        ),
        "100 largest flows of a port": (
            top_flows | {"key": ["bytes"], "where": "dst_port = 443"},
            "bytes",
            f"SELECT *, bytes FROM flows WHERE dst_port = 443 ORDER BY 12 DESC LIMIT {TOP_FLOW_COUNT}",
        ),
        **{
            f"100 flows with the greatest {column}": (
                top_flows | {"key": [column]},
                column,
                f"SELECT *, {column} FROM flows ORDER BY 12 DESC LIMIT {TOP_FLOW_COUNT}",
            )
            for column in ("bytes", "start_time")
        },
    }


def list_arguments(job: Document) -> list[str]:
    """Return the single-job command that runs `job`."""
    arguments = [job["kind"], "flows"]
    for name, value in job.items():
        if name != "kind":
            text = ",".join(value) if isinstance(value, list) else value
            arguments.append(f"--{name}" if value is True else f"--{name}={text}")
    return arguments


def time_call(function: Callable[[], Any], times_ms: list[float]) -> Any:
    start_time = time.perf_counter()
    result = function()
    times_ms.append(1000 * (time.perf_counter() - start_time))
    return result


def convert_value(value: int | str) -> int:
    """Return the integer that DuckDB has for a number, time, address or label of a result."""
    if isinstance(value, int) or value.isdigit():
        return int(value)
    if value.endswith("Z"):
        return round(datetime.fromisoformat(value).timestamp() * 1000)
    return int(IPv4Address(value)) if "." in value else int(value.removeprefix("AS") or -1)


def check_rows(name: str, report: Document, field: str, expected_rows: list[tuple[int, ...]]) -> None:
    """Rows with an equal `field` may have any order, and at a limit either system may omit any of them."""
    actual_rows = []
    for row in report["result"]["rows"]:
        if "start_time" in row and "count" in row:  # DuckDB has the index of a time bin.
            row["start_time"] = convert_value(row["start_time"]) // BIN_MS
        values = [value for column, value in row.items() if column not in ("count", "sum_bytes", "sign")]
        actual_rows.append(tuple(map(convert_value, [*values, row[field]])))

    def normalize_rows(rows: list[tuple[int, ...]]) -> object:
        is_limited = len(rows) in (TOP_GROUP_COUNT, TOP_FLOW_COUNT)
        return [row[-1] for row in rows], sorted(row for row in rows if not is_limited or row[-1] != rows[-1][-1])

    check_condition(bool(expected_rows), f"'{name}' selects no rows")
    check_equal(f"the rows of '{name}'", normalize_rows(actual_rows), normalize_rows(expected_rows))


def format_times(times_ms: list[float]) -> str:
    return f"{statistics.median(times_ms):.1f} ms ({min(times_ms):.1f}-{max(times_ms):.1f})"


class QueryBenchmark:
    def __init__(self, database: duckdb.DuckDBPyConnection, cluster: LocalCluster, seed: int) -> None:
        self.database, self.cluster, self.queries = database, cluster, list_queries(seed)
        self.client = importlib.import_module("tercet").Client(cluster.cluster_directory)

    def run_sql(self, sql: str) -> list[Any]:
        return self.database.execute(sql).fetchall()

    def run_query(self, job: Document) -> Any:
        return self.client.run_query(job | {"dataset": "flows"})

    def compare_times(self, repeat_count: int) -> None:
        for name, (job, field, sql) in self.queries.items():
            tercet_ms: list[float] = []
            duckdb_ms: list[float] = []
            command_ms: list[float] = []
            for _ in range(repeat_count):
                report = time_call(partial(self.run_query, job), tercet_ms)
                check_rows(name, report, field, time_call(partial(self.run_sql, sql), duckdb_ms))
                time_call(partial(self.cluster.run_command, *list_arguments(job)), command_ms)
            print(
                f"{name}: Tercet {format_times(tercet_ms)}, DuckDB {format_times(duckdb_ms)}, "
                f"command {format_times(command_ms)}"
            )

    def measure_cold_lookups(self) -> None:
        stored_bytes = self.cluster.run_json("dataset", "describe", "flows")["size_bytes"]
        pids = [worker["pid"] for worker in self.cluster.list_processes("worker")]
        for name in ("flows of a rare src_addr", "flows of a rare dst_addr"):
            job, field, sql = self.queries[name]
            for path in self.cluster.cluster_directory.rglob("*.segment"):
                evict_file(path)
            start_bytes = read_io_counters(pids)["read_bytes"]
            check_rows(name, self.run_query(job), field, self.run_sql(sql))
            size = read_io_counters(pids)["read_bytes"] - start_bytes
            print(f"{name}, cold: {size / 1e6:.1f} MB from the device, {size / stored_bytes:.2%} of one replica")

    def run_nightly_after_queries(self, query_count: int) -> None:
        """Fails unless every job of the nightly succeeds. It selects one day, which keeps its exports small."""
        job, field, sql = self.queries[TABLE_QUERY_NAME]
        expected_rows = self.run_sql(sql)
        times_ms: list[float] = []
        for _ in range(query_count):
            check_rows(TABLE_QUERY_NAME, time_call(partial(self.run_query, job), times_ms), field, expected_rows)
        jobs = [job for job in json.loads(MANIFEST_PATH.read_text())["jobs"] if job["dataset"] == "flows"]
        manifest = {"where": f"start_time >= {DAY_START_MS} and start_time < {DAY_START_MS + DAY_MS}", "jobs": jobs}
        options = ["--run-id", "nightly", "--output", self.cluster.create_path()]
        self.cluster.run_command("run", self.cluster.write_json(manifest), *options)
        print(f"{query_count} queries by routing table: {format_times(times_ms)}; then {len(jobs)} jobs succeeded")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/tercet"))
    parser.add_argument("--records", type=int, default=100_000_000)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--table-queries", type=int, default=10_000, help="that precede the nightly")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, use_cores(sorted(AVAILABLE_CORES)[: arguments.cores]):
        database = duckdb.connect(Path(directory, "flows.duckdb"), config={"threads": arguments.cores})
        cluster = LocalCluster(arguments.program, Path(directory))
        try:
            cluster.start_cluster(WORKER_COUNT, "1GiB", max(arguments.cores // WORKER_COUNT, 1))
            load_flows(database, cluster, arguments.records, arguments.seed)
            benchmark = QueryBenchmark(database, cluster, arguments.seed)
            benchmark.compare_times(arguments.repeats)
            benchmark.measure_cold_lookups()
            benchmark.run_nightly_after_queries(arguments.table_queries)
        finally:
            cluster.stop_cluster()


if __name__ == "__main__":
    main()
