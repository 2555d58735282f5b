"""The workload's `totals` jobs, each with the SQL query that defines its rows."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from bench.oracle import MismatchError

JOBS = [
    {"name": "exported-totals", "kind": "totals", "group_by": ["src_addr", "dst_port"], "sum": ["bytes"]},
    {"name": "inline-totals", "kind": "totals", "group_by": ["dst_port"], "distinct": ["src_addr", "src_port"]}
    | {"order_by": "distinct_count", "limit": 20},
]
QUERIES = {
    "exported-totals": """
        SELECT src_addr, dst_port, sum(sign) AS count, sum(sign * bytes::HUGEINT) AS sum_bytes FROM flows
        GROUP BY ALL HAVING count <> 0 OR sum_bytes <> 0 ORDER BY src_addr, dst_port""",
    "inline-totals": """
        SELECT dst_port, sum(net_count) AS count, count(*) AS distinct_count
        FROM (SELECT dst_port, sum(sign) AS net_count FROM flows GROUP BY dst_port, src_addr, src_port)
        WHERE net_count <> 0 GROUP BY ALL ORDER BY distinct_count DESC, dst_port LIMIT 20""",
}


def check_totals(job, input_paths, result, export_directory):
    """Raise MismatchError unless the job's rows are those of its query on the Parquet files `input_paths`."""
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.read_parquet(list(map(str, input_paths))).create_view("flows")
        expected = pa.table(connection.sql(QUERIES[job["name"]]))
    if "limit" in job:
        is_equal = result["rows"] == expected.to_pylist()
    elif not (export_directory / "_manifest.json").exists():
        raise MismatchError(f"{export_directory} has no manifest")
    else:
        actual = pa.concat_tables(map(pq.read_table, sorted(export_directory.glob("part-*"))))
        is_equal = actual.equals(expected.cast(actual.schema)) and result["record_count"] == len(expected)
    if not is_equal:
        raise MismatchError(f"its rows differ from the {len(expected)} expected rows")
