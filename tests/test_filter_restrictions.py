"""The conditions that Tercet adds to a filter are exempt from the checks and limits of a user's text."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.data import build_table, generate_flows
from support.storage import DAY_MS

from bench.oracle import FLOW_SCHEMA

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]
LIMIT_FILTERS = {
    "blank": "  ",
    "comparisons": " and ".join(f"bytes != {2**40 + index}" for index in range(1024)),
    "nesting": "(" * 64 + "bytes >= 0" + ")" * 64,
}


@pytest.mark.parametrize(("first_day", "filter_name"), [(18, None), (20_000, "comparisons"), (20_000, "nesting")])
def test_key_windows_divide_any_days_under_any_filter(start_cluster, first_day, filter_name):
    cluster, flows = start_cluster(), generate_flows(60_000)
    days = first_day + np.arange(len(flows)) % 3
    field = flows.schema.field("start_time")
    flows = flows.set_column(flows.column_names.index(field.name), field, pa.array(days * DAY_MS + 5, field.type))
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    cluster.set_failpoint("sort.force_windows", "enable")
    job = {"name": "days", "kind": "sort", "dataset": "flows", "key": FLOW_KEY, "partition_by": ["start_time/1d"]}
    output_directory = cluster.create_path()
    (report,) = cluster.run_batch([job | {"where": LIMIT_FILTERS.get(filter_name)}], output_directory)["jobs"]
    assert report["window_count"] > 1
    order = [(name, "ascending") for name in ["start_time", *FLOW_KEY]]
    rows = pa.concat_tables(
        pq.read_table(path, partitioning=None) for path in sorted(output_directory.glob("days/*/part-*"))
    )
    assert rows["start_time"].cast("int64").to_pylist() == sorted(days * DAY_MS + 5)
    assert rows["src_port"].to_pylist() == flows.sort_by(order)["src_port"].to_pylist()


@pytest.mark.parametrize("filter_name", LIMIT_FILTERS)
def test_sum_per_takes_every_filter(cluster, filter_name):
    schema, times = {"time": "timestamp", "site": "u8", "bytes": "u64"}, [(20_000 + day) * DAY_MS for day in range(4)]
    cluster.ingest_table(
        filter_name, build_table(schema, {"time": times, "site": [1] * 4, "bytes": [9, 2, 3, 9]}), schema
    )
    job = {"name": "bill", "kind": "percentiles", "dataset": filter_name, "column": "bytes", "percentiles": [100]}
    job |= {"group_by": ["site"], "where": LIMIT_FILTERS[filter_name]}
    job["sum_per"] = {"bin": "time/1d", "from": times[1], "to": times[3]}
    output = cluster.run_command("run", cluster.write_json({"jobs": [job]}), "--output", "-").stdout
    assert output.splitlines() == ["site,count,p100", "1,2,3"]
