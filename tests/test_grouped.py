"""Totals and grouped percentiles equal DuckDB's answers. Python computes the terms."""

import ipaddress
import re
from functools import cache

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.data import ALL_TYPES_SCHEMA, build_table, generate_flows, generate_table
from support.exports import check_manifest

from bench.oracle import FLOW_SCHEMA

CUSTOMER = "customer(dst_addr)"
UNIT_MILLISECONDS = {"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
BILLED_BINS = {"bin": "start_time/5m", "from": "2026-01-05T02:00:00Z", "to": "2026-01-06T02:00:00Z"}
BILLED_BIN_COUNT = 288
EVENT_SCHEMA = {"account": "u32", "item": "u64", "amount": "u64"}


def make_job(name, dataset="flows", **fields):
    return {"name": name, "kind": "percentiles" if "column" in fields else "totals", "dataset": dataset} | fields


EXAMPLE_JOBS = [
    make_job("usage", group_by=[CUSTOMER, "start_time/1h"], sum=["bytes", "packets"]),
    make_job("scanners", group_by=["src_addr"], distinct=["dst_addr"], order_by="distinct_count", limit=100),
    make_job(
        "talkers", group_by=[CUSTOMER, "src_addr"], sum=["bytes"], order_by="sum_bytes", limit=10, limit_per=[CUSTOMER]
    ),
    make_job("billing", group_by=[CUSTOMER], column="bytes", percentiles=[95, 0, 99.9], sum_per=BILLED_BINS),
]
JOBS = [
    *EXAMPLE_JOBS,
    make_job("whole", sum=["bytes"], distinct=["src_addr/24/48", "dst_port"]),
    make_job("nothing", sum=["bytes"], where="protocol = 99"),
    make_job("no-groups", group_by=["src_addr"], where="protocol = 99"),
    make_job("subnets", group_by=["src_addr/20/70", "start_time/1d"], order_by="count", limit=10_000),
    make_job("conversations", group_by=["src_addr", "dst_addr", "src_port"], sum=["bytes"], where="protocol != 1"),
    make_job("ports", group_by=["src_addr", "exporter_id"], distinct=["dst_port", CUSTOMER], sum=["packets"]),
    make_job("sizes", group_by=["dst_port"], column="bytes", percentiles=[50, 100, 0.05]),
    make_job("skewed-distinct", "events", group_by=["account"], distinct=["item"], sum=["amount"]),
    make_job("skewed-top", "events", group_by=["account"], sum=["amount"], order_by="sum_amount", limit=50),
    make_job("skewed-percentiles", "events", group_by=["account"], column="amount", percentiles=[50], where="item > 9"),
    make_job("skewed-limit", "events", group_by=["account", "item"], distinct=["amount"], order_by="distinct_count")
    | {"limit": 3, "limit_per": ["account"]},
    make_job("types", "types", group_by=["text", "i32", "timestamp/7h", "ipv4/9", "blob"], sum=["u64", "u8"]),
    make_job("texts", "types", group_by=["i64"], column="text", percentiles=[25, 75]),
]


@cache
def get_flows():
    return generate_flows(150_000)


def decode_address(value):
    address = ipaddress.ip_address(value)
    return getattr(address, "ipv4_mapped", None) or address


@cache
def get_customers():
    """Map nested prefixes of both families to labels."""
    labels = {"::/0": "all IPv6", "10.0.0.0/8": 'a "quoted", label', "10.0.0.0/9": "", "100.64.0.0/10": " é/=% "}
    customers = {ipaddress.ip_network(prefix): label for prefix, label in labels.items()}
    for index, value in enumerate(get_flows()["dst_addr"].unique().to_pylist()[::5]):
        address = decode_address(value)
        network = ipaddress.ip_network((address, address.max_prefixlen - index % 7), strict=False)
        customers[network] = f"customer-{index % 700}"
    while len(customers) < 20_000:
        customers[ipaddress.ip_network((0xE0000000 + len(customers) * 512, 24))] = f"unused-{len(customers)}"
    return customers


@cache
def find_customer(value):
    address = decode_address(value)
    lengths = [*range(address.max_prefixlen, address.max_prefixlen - 7, -1), 10, 9, 8, 0]
    networks = (ipaddress.ip_network((address, length), strict=False) for length in lengths)
    return next((get_customers()[network] for network in networks if network in get_customers()), "")


def mask_address(value, lengths):
    address = decode_address(value)
    return ipaddress.ip_network((address, int(lengths[address.version == 6])), strict=False)


def compute_term(table, term):
    """Return the term's name and values."""
    if term == CUSTOMER:
        return "customer_dst_addr", pa.array(map(find_customer, table["dst_addr"].to_pylist()))
    name, *arguments = term.split("/")
    column = table[name].combine_chunks()
    if not arguments:
        return name, column
    if pa.types.is_timestamp(column.type):
        width = int(arguments[0][:-1]) * UNIT_MILLISECONDS[arguments[0][-1]]
        return name, pa.array(column.cast(pa.int64()).to_numpy() // width * width, column.type)
    encoded = column.dictionary_encode()
    addresses = [mask_address(value, arguments).network_address for value in encoded.dictionary.to_pylist()]
    is_ipv4 = pa.types.is_integer(column.type)
    values = [int(address) if is_ipv4 else (bytes(10) + b"\xff\xff" + address.packed)[-16:] for address in addresses]
    return name, pa.array(values, column.type).take(encoded.indices)


def build_totals_query(job, keys, items):
    sums = {"count": "sign"} | {f"sum_{name}": f"sign * {name}::HUGEINT" for name in job.get("sum", [])}
    item_columns = keys + [f"sum({value}) AS {name}" for name, value in sums.items()]
    item_query = f"SELECT {', '.join(item_columns)} FROM records GROUP BY ({', '.join(keys + items)})"
    figures = {name: f"coalesce(sum({name}), 0)::{'BIGINT' if name == 'count' else 'DECIMAL(38, 0)'}" for name in sums}
    figures |= {"distinct_count": "count(*) FILTER (count != 0)"} if items else {}
    columns = keys + [f"{value} AS {name}" for name, value in figures.items()]
    query = f"FROM (SELECT {', '.join(columns)} FROM ({item_query}) GROUP BY ALL)"
    if not keys:
        return query
    query += " WHERE " + " OR ".join(f"{name} != 0" for name in figures)
    if "limit" not in job:
        return f"{query} ORDER BY ALL"
    prefix = ", ".join(keys[: len(job.get("limit_per", []))]) or "count * 0"
    order = f"ORDER BY {prefix}, {job['order_by']} DESC, {', '.join(keys)}"
    return f"{query} QUALIFY row_number() OVER (PARTITION BY {prefix} {order}) <= {job['limit']} {order}"


def build_percentiles_query(job, keys):
    key_list, column = ", ".join(keys), job["column"]
    weights = f"SELECT {key_list}, {column} AS value, sum(sign) AS weight, weight AS net FROM records GROUP BY ALL"
    if bins := job.get("sum_per"):
        sums = f"""SELECT {key_list}, sum(sign * {column}::HUGEINT)::DECIMAL(38, 0) AS value, 1 AS weight,
            sum(sign) AS net FROM records WHERE start_time >= '{bins["from"]}' AND start_time < '{bins["to"]}'
            GROUP BY {key_list}, epoch_ms(start_time) // 300000"""
        weights = f"{sums} UNION ALL SELECT {key_list}, 0, {BILLED_BIN_COUNT} - count(*), 0 FROM ({sums}) GROUP BY ALL"
    columns = [
        f"min(value) FILTER (cumulative >= greatest(1, ceil({percentile} * 0.01 * total::BIGINT)))"
        f" AS p{str(percentile).replace('.', '_')}"
        for percentile in job["percentiles"]
    ]
    return f"""SELECT {key_list}, sum(net)::BIGINT AS count, {", ".join(columns)} FROM (
        SELECT *, sum(weight) OVER (PARTITION BY {key_list} ORDER BY value) AS cumulative,
        sum(weight) OVER (PARTITION BY {key_list}) AS total FROM ({weights}))
        GROUP BY {key_list} HAVING count > 0 ORDER BY {key_list}"""


def compute_expected_table(job, table):
    key_terms = [compute_term(table, term) for term in job.get("group_by", [])]
    terms = key_terms + [compute_term(table, term) for term in job.get("distinct", [])]
    aliases = [f"term_{index}" for index in range(len(terms))]
    for alias, (_, values) in zip(aliases, terms, strict=True):
        table = table.append_column(alias, values)
    keys, items = aliases[: len(key_terms)], aliases[len(key_terms) :]
    query = build_totals_query(job, keys, items) if job["kind"] == "totals" else build_percentiles_query(job, keys)
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.from_arrow(table).filter(job.get("where", "true")).create("records")
        result = pa.table(connection.sql(query))
    key_fields = [pa.field(name, values.type) for name, values in key_terms]
    schema = pa.schema(key_fields + list(result.schema)[len(keys) :])
    return result.rename_columns(schema.names).cast(schema)


def format_row(job, row):
    for term in job.get("group_by", []):
        name, *lengths = term.split("/")
        if name == "start_time":
            row[name] = row[name].strftime("%Y-%m-%dT%H:%M:%S.000Z")
        elif name.endswith("_addr"):
            row[name] = str(mask_address(row[name], lengths) if lengths else decode_address(row[name]))
    return {name: str(value) if name.startswith("sum_") else value for name, value in row.items()}


def check_job(cluster, job, job_report, directory):
    expected = compute_expected_table(job, cluster.tables[job["dataset"]])
    assert job_report["rounds"]["used"] <= 3
    if "group_by" not in job or ("limit" in job and "limit_per" not in job):
        assert job_report["result"] == {"rows": [format_row(job, row) for row in expected.to_pylist()]}, job["name"]
        return
    manifest = check_manifest(directory)
    assert job_report["result"] == {"record_count": len(expected), "part_count": manifest["part_count"]}, job["name"]
    actual = pa.concat_tables(pq.read_table(directory / part["file"]) for part in manifest["parts"])
    assert (actual.schema.names, actual.schema.types) == (expected.schema.names, expected.schema.types)
    assert actual.columns == expected.columns, job["name"]


def write_manifest(cluster, jobs, table_content=None):
    if table_content is None:
        labels = {prefix: label.replace('"', '""') for prefix, label in get_customers().items()}
        rows = [f'{prefix},"{label}"\r\n' for prefix, label in labels.items()]
        table_content = "".join(["prefix,label\r\n", *rows, rows[0]]).encode()
    (cluster.directory / "customers.csv").write_bytes(table_content)
    return cluster.write_json({"tables": {"customer": {"file": "customers.csv"}}, "jobs": jobs})


def run_checked_jobs(cluster, jobs):
    output_directory = cluster.create_path()
    manifest_path = write_manifest(cluster, jobs)
    reports = cluster.run_json("run", manifest_path, "--output", output_directory, expected_status=None)["jobs"]
    assert [report["error"] for report in reports if report["state"] != "succeeded"] == []
    for job, job_report in zip(jobs, reports, strict=True):
        check_job(cluster, job, job_report, output_directory / job["name"])
    return {report["name"]: report for report in reports}


def generate_events(count=200_000):
    """Account 7 has half of the records, sums exceed 64 bits, and items below 10 are unmatched retractions."""
    random = np.random.default_rng(3)
    columns = {
        "account": np.where(random.random(count) < 0.5, 7, random.integers(0, count, count)),
        "item": random.integers(0, np.where(random.random(count) < 0.05, 10, 10**6)),
        "amount": random.integers(0, 2**64, count, np.uint64),
    }
    return build_table(EVENT_SCHEMA, columns, np.where(columns["item"] < 10, -1, 1))


def load_datasets(cluster):
    cluster.ingest_table("flows", get_flows(), FLOW_SCHEMA)
    cluster.ingest_table("events", generate_events(), EVENT_SCHEMA)
    cluster.ingest_table("types", generate_table(ALL_TYPES_SCHEMA, 5000), ALL_TYPES_SCHEMA)
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return load_datasets(start_module_cluster(worker_count=5, memory="128MiB", thread_count=2, coordinator_count=3))


def test_jobs_equal_duckdb(cluster):
    reports = run_checked_jobs(cluster, JOBS)
    assert reports["skewed-distinct"]["result"]["part_count"] > 1


@pytest.mark.parametrize("has_size_probes", [False, True])
def test_jobs_fit_the_smallest_workers(start_cluster, has_size_probes):
    cluster = load_datasets(start_cluster(worker_count=3, memory="32MiB"))
    if has_size_probes:
        cluster.set_failpoint("grouping.force_probe", "enable")
    run_checked_jobs(cluster, JOBS)
    cluster.check_peak_memory(32 << 20)


@pytest.mark.parametrize("failpoint", ["task.scan.before_report", "task.round.before_report", "round.after_barrier"])
def test_crash_changes_no_result(cluster, failpoint):
    path = cluster.set_failpoint(failpoint, "once crash")
    run_checked_jobs(cluster, EXAMPLE_JOBS)
    assert not path.exists()
    for process in cluster.list_processes():
        if process["pid"] is None:
            cluster.start_process(process["id"])
    cluster.wait_until_healthy()


def test_stored_rows_are_exported_later(cluster, tmp_path):
    (report,) = cluster.run_json("run", write_manifest(cluster, JOBS[:1]))["jobs"]
    cluster.run_command("export", report["job_id"], "--output", tmp_path / "usage")
    check_job(cluster, JOBS[0], report, tmp_path / "usage")


def test_invalid_job_fails_alone(cluster):
    percentile = {"column": "bytes", "percentiles": [95]}
    grouped = percentile | {"group_by": ["protocol"]}
    cases = [
        ({"group_by": ["src_addr", "src_addr/24/48"]}, 'two output columns are named "src_addr"'),
        ({"group_by": ["start_time/0m"]}, "time bin"),
        ({"group_by": ["owner(dst_addr)"]}, 'table "owner"'),
        ({"group_by": ["customer(bytes)"]}, "ip or ipv4"),
        ({"sum": ["src_addr"]}, "unsigned"),
        ({"limit": 5}, "require each other"),
        ({"order_by": "count", "limit": 10_001}, "10000"),
        ({"group_by": ["protocol"], "order_by": "protocol", "limit": 1}, "not a figure"),
        ({"group_by": ["protocol"], "order_by": "count", "limit": 1, "limit_per": ["dst_port"]}, "prefix"),
        ({"min_record_count": 10**6}, "min_record_count"),
        ({"key": ["protocol"]}, "unknown"),
        (percentile | {"sum_per": BILLED_BINS}, 'requires "group_by"'),
        (grouped | {"sum_per": BILLED_BINS | {"to": "2026-01-06T00:01:00Z"}}, "multiple"),
        (grouped | {"sum_per": BILLED_BINS | {"to": "2046-01-06T00:00:00Z"}}, "1000000"),
        (grouped | {"dataset": "events", "column": "amount", "group_by": ["item"]}, '"item":0} has a negative net'),
    ]
    jobs = [make_job(f"case-{index}", **fields) for index, (fields, _) in enumerate(cases)]
    manifest_path = write_manifest(cluster, [*jobs, make_job("valid")])
    *reports, valid_report = cluster.run_json("run", manifest_path, expected_status=1)["jobs"]
    assert valid_report["state"] == "succeeded"
    for (_, expected_error), report in zip(cases, reports, strict=True):
        assert report["state"] == "failed" and expected_error in report["error"]


@pytest.mark.parametrize(
    ("content", "expected_error"),
    [
        (b"10.0.0.0/8,a\n", "prefix,label"),
        (b"prefix,label\n10.0.0.0/8,a\n::ffff:10.1.0.0/104,b\n", "rows 2 and 3"),
        (b"prefix,label\n10.0.0.0/33,a\n", "row 2"),
        (b"prefix,label\n10.0.0.0/8,a,b\n", "row 2"),
        (b"prefix,label\n10.0.0.0/8,\xff\n", "row 2"),
        (b"prefix,label\n10.0.0.0/8," + b"a" * 256, "row 2"),
    ],
)
def test_invalid_table_is_a_usage_error(cluster, content, expected_error):
    result = cluster.run_command("run", write_manifest(cluster, JOBS[:1], content), expected_status=2)
    assert re.search(f"customers.csv: .*{expected_error}", result.stderr)


def test_large_table_fits_workers_of_one_gibibyte(start_cluster):
    cluster = start_cluster(worker_count=3, memory="1GiB")
    random = np.random.default_rng(5)
    ipv4_networks = random.permutation(1 << 24)[:1_200_000].tolist()
    ipv6_networks = np.unique(random.integers(1 << 45, 1 << 46, 300_000)).tolist()
    prefixes = [f"{network >> 16}.{network >> 8 & 255}.{network & 255}.0/24" for network in ipv4_networks]
    prefixes += [network.to_bytes(6).hex(":", 2) + "::/48" for network in ipv6_networks]
    content = "prefix,label\n" + "".join(f"{prefix},customer-{index}\n" for index, prefix in enumerate(prefixes))
    indexes = range(0, len(prefixes), 997)
    addresses = [ipaddress.ip_network(prefixes[index])[-(index % 2)] for index in indexes]
    values = [(bytes(10) + b"\xff\xff" + address.packed)[-16:] for address in addresses] + [b"\xff" * 16]
    schema = {"dst_addr": "ip"}
    cluster.ingest_table("flows", build_table(schema, {"dst_addr": values}), schema)
    manifest_path = write_manifest(cluster, [make_job("usage", group_by=[CUSTOMER])], content.encode())
    cluster.run_command("run", manifest_path, "--output", cluster.directory)
    labels = pq.read_table(cluster.directory / "usage")["customer_dst_addr"].to_pylist()
    assert labels == sorted(["", *(f"customer-{index}" for index in indexes)])
    cluster.check_peak_memory(1 << 30)
