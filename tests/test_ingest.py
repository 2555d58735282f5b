"""`tercet ingest` and `tercet generate` on a real cluster. tests/unit/formats/ covers text spellings."""

import csv
import datetime
import decimal
import gzip
import ipaddress
import json
import os
import shutil
import subprocess
import time

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.data import ALL_TYPES_SCHEMA, generate_flows, generate_links, generate_table

from bench.oracle import read_sorted_output
from bench.processes import read_peak_memory_bytes


def sort_dataset(cluster, dataset, key, **fields):
    """Return the job's report and its rows."""
    directory = cluster.create_path()
    report = cluster.run_batch([{"name": "all", "kind": "sort", "dataset": dataset, "key": key, **fields}], directory)
    return report["jobs"][0], read_sorted_output(directory / "all")


def sort_table(table):
    return table.sort_by([(name, "ascending") for name in table.column_names])


def ingest_stdin(cluster, dataset, content, *options):
    command = cluster.build_command("ingest", dataset, "-", "--json", *options)
    return subprocess.run(command, input=content, capture_output=True, check=False)


def encode_arrow_stream(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table, max_chunksize=1000)
    return sink.getvalue().to_pybytes()


def preview_value(cluster, array, column_type, *options, expected_status=0):
    path = cluster.write_table(pa.table({"value": array}))
    schema_path = cluster.write_schema({"value": column_type})
    return cluster.run_json(
        "ingest", "preview", path, "--schema", schema_path, "--dry-run", *options, expected_status=expected_status
    )


@pytest.mark.parametrize("output_format", ["parquet", "csv"])
def test_export_ingests_back_identically(cluster, output_format):
    dataset = f"types_{output_format}"
    cluster.ingest_table(dataset, generate_table(ALL_TYPES_SCHEMA, 20_000), ALL_TYPES_SCHEMA)
    job = {"name": "all", "kind": "sort", "dataset": dataset, "key": ["text"]}
    cluster.run_checked_batch([job])
    original = cluster.run_batch([job])["jobs"][0]
    directory = cluster.create_path()
    cluster.run_command("export", original["job_id"], "--output", directory, "--format", output_format)
    assert cluster.ingest_files(f"{dataset}_copy", [directory])["record_count"] == 20_000
    assert sort_dataset(cluster, f"{dataset}_copy", ["text"])[0]["result"]["checksum"] == original["result"]["checksum"]


def test_every_container_gives_the_same_batch(cluster, tmp_path):
    table = generate_flows(20_000)
    rows = table.to_pylist()
    for row in rows:
        row["start_time"] = row["start_time"].isoformat()
        for name in ("src_addr", "dst_addr"):
            address = ipaddress.IPv6Address(row[name])
            row[name] = str(address.ipv4_mapped or address)
    with open(tmp_path / "flows.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, sorted(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    text = (tmp_path / "flows.csv").read_bytes()
    (tmp_path / "flows.csv.gz").write_bytes(gzip.compress(text))
    (tmp_path / "flows.csv.zst").write_bytes(pa.compress(text, "zstd", asbytes=True))
    (tmp_path / "flows.json").write_text(json.dumps(rows, indent=1))
    (tmp_path / "flows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    pq.write_table(table, tmp_path / "flows.parquet", row_group_size=3000)
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "text.parquet")
    duckdb.from_arrow(table).write_parquet(str(tmp_path / "duckdb.parquet"))
    with pa.ipc.new_file(tmp_path / "flows.arrow", table.schema) as writer:
        writer.write_table(table)
    (tmp_path / "flows.arrows").write_bytes(encode_arrow_stream(table))

    first = cluster.ingest_files("containers", [tmp_path / "flows.parquet"], "--batch-id", "day")
    assert sort_dataset(cluster, "containers", ["start_time"])[1].to_pylist() == sort_table(table).to_pylist()
    # The same batch ID with any other records would be an error.
    for path in sorted(tmp_path.iterdir()):
        assert cluster.ingest_files("containers", [path], "--batch-id", "day") == first | {"duplicate": True}, path
        result = ingest_stdin(cluster, "containers", path.read_bytes(), "--batch-id", "day")
        assert json.loads(result.stdout).get("duplicate"), (path, result.stderr)


def test_bad_input_stores_nothing(cluster, tmp_path):
    table = generate_links()
    good_path = cluster.write_table(table)
    result = cluster.run_command("ingest", "atomic", good_path, "--json")
    assert json.loads(result.stdout)["batch_id"] in result.stderr
    text = b"src_device,dst_device\n" + b"".join(b"%d,%d\n" % (index, index * 7) for index in range(300_000))
    cases = {
        "row.csv": (text + b"1,-2\n", 'line 300002, column "dst_device", value "-2"'),
        "cut.csv.gz": (gzip.compress(text, 1)[:-4], "truncated"),
        "cut.csv.zst": (pa.compress(text, "zstd", asbytes=True)[:-1], "truncated"),
        "cut.parquet": (good_path.read_bytes()[:-1], "truncated"),
        "cut.arrows": (encode_arrow_stream(table)[:-8], "truncated"),
    }
    for name, (content, cause) in cases.items():
        (tmp_path / name).write_bytes(content)
        result = cluster.run_command("ingest", "atomic", good_path, tmp_path / name, expected_status=2)
        assert f"{name}: " in result.stderr and cause in result.stderr
    assert (
        "does not match"
        in cluster.run_command("ingest", "atomic", good_path, "--schema", "flow", expected_status=2).stderr
    )
    assert (
        "absent.csv"
        in cluster.run_command("ingest", "atomic", good_path, tmp_path / "absent.csv", expected_status=2).stderr
    )
    assert sort_dataset(cluster, "atomic", ["src_device"])[0]["snapshot"]["record_count"] == len(table)


def test_retract_negates_each_sign(cluster):
    path = cluster.write_table(pa.table({"src_device": [1, 3], "dst_device": [2, 4], "sign": [1, -1]}))
    cluster.ingest_files("retracted", [path], "--schema", "edge", "--retract")
    assert sort_dataset(cluster, "retracted", ["src_device"])[1]["sign"].to_pylist() == [-1, 1]


@pytest.mark.parametrize(
    ("array", "column_type", "expected"),
    [
        (pa.array([255], pa.int64()), "u8", 255),
        (pa.array([-(2**31)], pa.int64()), "i32", -(2**31)),
        (pa.array([443.0]), "u16", 443),
        (pa.array([2**53]), "f64", 2.0**53),
        (pa.array([decimal.Decimal(2**64 - 1)]), "u64", 2**64 - 1),
        (pa.array([True]), "u8", 1),
        (pa.array([-1_000_000], pa.timestamp("ns")), "timestamp", "1969-12-31T23:59:59.999Z"),
        (pa.array([datetime.date(2024, 2, 29)]), "timestamp", "2024-02-29T00:00:00.000Z"),
        (pa.array(["10.0.0.1"]).dictionary_encode(), "ip", "10.0.0.1"),
        (pa.array([0x0A000001], pa.uint32()), "ipv4", "10.0.0.1"),
        (pa.array([0xC000022C], pa.uint32()), "ip", "192.0.2.44"),
        (pa.array([b"ABCD"], pa.binary(4)), "ip", "65.66.67.68"),
        (pa.array([b"2001:db8:10::100"]), "ip", "2001:db8:10::100"),
        (pa.array([b"192.0.2.1".ljust(16, b"\0")], pa.binary(16)), "ip", "192.0.2.1"),
        (pa.array([b"443"]), "u16", 443),
        (pa.array([decimal.Decimal("50.000")]), "u64", 50),
        (pa.array([b"ab"]), "bytes(2)", "6162"),
        (pa.array([" '=a"]), "string(4)", " '=a"),
    ],
)
def test_parquet_value_converts_exactly(cluster, array, column_type, expected):
    assert preview_value(cluster, array, column_type)["records"] == [{"value": expected, "sign": 1}]


@pytest.mark.parametrize(
    ("array", "column_type"),
    [
        (pa.array([1, None]), "u8"),
        (pa.array(["a", None]), "string(4)"),
        (pa.array([1, 256]), "u8"),
        (pa.array([1, -1]), "u64"),
        (pa.array([1, 2**63], pa.uint64()), "i64"),
        (pa.array([1, 1.5]), "u8"),
        (pa.array([1, float("nan")]), "u8"),
        (pa.array([1, 2.0**60]), "u64"),
        (pa.array([1, 2**53 + 1]), "f64"),
        (pa.array([1000, 1001], pa.timestamp("us")), "timestamp"),
        (pa.array([bytes(16), bytes(15)]), "ip"),
        (pa.array([b"10.0.0.1", b"NULL"]), "ip"),
        (pa.array([1, 2**32]), "ip"),
        (pa.array([decimal.Decimal("1.000"), decimal.Decimal("1.500")]), "u64"),
        (pa.array([b"a", b"\xff"]), "string(4)"),
        (pa.array(["a", "abcde"]), "string(4)"),
    ],
)
def test_parquet_value_that_does_not_fit_is_rejected(cluster, array, column_type):
    message = preview_value(cluster, array, column_type, expected_status=2)["error"]["message"]
    assert '.parquet: row 2, column "value", value ' in message


def test_timezone_applies_to_parquet_times_without_a_zone(cluster):
    for zone, expected in [(None, "1969-12-31T23:00:00.000Z"), ("UTC", "1970-01-01T00:00:00.000Z")]:
        preview = preview_value(
            cluster, pa.array([0], pa.timestamp("us", zone)), "timestamp", "--timezone", "Europe/Paris"
        )
        assert preview["records"][0]["value"] == expected


def test_raw_records_export_as_they_were_ingested(cluster, tmp_path):
    random = np.random.default_rng(1)
    records = [random.bytes(100) for _ in range(10_000)]
    (tmp_path / "input").write_bytes(b"".join(records))
    cluster.ingest_files("raw", [tmp_path / "input"], "--format", "gensort")
    report = cluster.run_batch([{"name": "all", "kind": "sort", "dataset": "raw", "key": ["key"]}])
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", tmp_path / "output", "--format", "raw")
    assert b"".join(path.read_bytes() for path in sorted(tmp_path.glob("output/part-*"))) == b"".join(sorted(records))
    assert ingest_stdin(cluster, "raw", b"".join(records)[:-1]).returncode == 2


def measure_ingest(cluster, dataset, path, *options):
    """Return the receipt and the client's peak memory in bytes."""
    # ru_maxrss would include the memory of this process at the fork.
    process = cluster.start_command("ingest", dataset, path, "--threads", 16, "--json", *options)
    peak_bytes = 0
    while os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
        peak_bytes = max(peak_bytes, read_peak_memory_bytes(process.pid))
        time.sleep(0.01)
    assert peak_bytes > 0
    return json.loads(cluster.finish_command(process).stdout), peak_bytes


def ingest_within_memory_limit(cluster, dataset, path, *options, limit_bytes=512 << 20):
    """Return the receipt, and check that the client stayed under `limit_bytes`."""
    receipt, peak_bytes = measure_ingest(cluster, dataset, path, *options)
    assert peak_bytes < limit_bytes
    return receipt


def test_memory_does_not_follow_the_row_group_size(cluster, tmp_path):
    """One row group of 1 GiB once decoded."""
    values = pa.DictionaryArray.from_arrays(np.zeros(2**20, np.int32), ["x" * 1024])
    pq.write_table(pa.table({"text": values}), tmp_path / "wide.parquet", store_schema=False)
    assert ingest_within_memory_limit(cluster, "wide", tmp_path / "wide.parquet")["record_count"] == 2**20


def test_memory_does_not_follow_the_string_length(cluster, tmp_path):
    random = np.random.default_rng(1)
    table = pa.table({f"s{index}": [random.bytes(8).hex() * 60 for _ in range(5000)] for index in range(4)})
    with pq.ParquetWriter(tmp_path / "strings.parquet", table.schema) as writer:
        for _ in range(20):
            writer.write_table(table)
    receipt = ingest_within_memory_limit(cluster, "strings", tmp_path / "strings.parquet", "--replicas", 2)
    assert receipt["record_count"] == 100_000
    cluster.run_command("dataset", "drop", "strings")


def test_memory_does_not_follow_the_column_count(cluster, tmp_path):
    """Each column's reader needs over 3 MiB, so the row group is decoded in groups of columns."""
    values = np.random.default_rng(1).permutation(200_000)
    columns = {f"c{index}": values + index for index in range(200)}
    table = pa.table(columns | {"label": pa.array((values % 7).astype(str)).dictionary_encode()})
    for name, row_group_size in (("spooled", len(table)), ("direct", 10_000)):
        pq.write_table(table, tmp_path / f"{name}.parquet", row_group_size=row_group_size)
    receipt = ingest_within_memory_limit(cluster, "columns", tmp_path / "spooled.parquet", "--batch-id", "a")
    assert receipt["record_count"] == len(table)
    assert cluster.ingest_files("columns", [tmp_path / "direct.parquet"], "--batch-id", "a")["duplicate"]


@pytest.mark.skipif(not shutil.which("zstd"), reason="zstd is not installed")
def test_memory_does_not_follow_the_zstd_window(cluster, tmp_path):
    rows = b"".join(b"%d,%s\n" % (index, b"x" * 1000) for index in range(1000))
    directory = cluster.create_path()
    directory.mkdir()
    subprocess.run(
        ["zstd", "-q", "-1", "--long", "-o", directory / "0.zst"], input=b"n,note\n" + rows * 200, check=True
    )
    for index in range(1, 8):
        os.link(directory / "0.zst", directory / f"{index}.zst")
    options = ["--schema", cluster.write_schema({"n": "u64"}), "--batch-id", "a"]
    assert ingest_within_memory_limit(cluster, "windows", directory, *options)["record_count"] == 8 * 200_000


def test_memory_does_not_follow_the_file_count(cluster, tmp_path):
    """A file's mapper has the names of all its columns."""
    names = [f"{'c' * 120}{index}" for index in range(20)]
    (tmp_path / "0.csv").write_text(",".join(names) + "\n" + ",".join("1" * len(names)) + "\n")
    for index in range(1, 4000):
        os.link(tmp_path / "0.csv", tmp_path / f"{index}.csv")
    options = ["--schema", cluster.write_schema(dict.fromkeys(names, "u8")), "--batch-id", "a", "--dry-run"]
    assert (
        ingest_within_memory_limit(cluster, "files", tmp_path, *options, limit_bytes=64 << 20)["record_count"] == 4000
    )


def test_generate_is_seeded_skewed_and_retracts_only_its_own_records(cluster, tmp_path):
    def generate_datasets(name, seed):
        cluster.run_command(
            "generate", "--output", tmp_path / name, "--records", 50_000, "--links", 9999, "--seed", seed
        )
        return [pq.read_table(tmp_path / name / dataset) for dataset in ("flows", "links")]

    flows, links = generate_datasets("first", 1)
    assert generate_datasets("second", 1) == [flows, links]
    assert generate_datasets("third", 2)[0] != flows
    assert (len(flows), len(links)) == (50_000, 9999)
    assert flows.schema.types == generate_flows(1).schema.types
    for table in (flows, links):
        net_counts = table.group_by(table.column_names[:-1]).aggregate([("sign", "sum")])["sign_sum"]
        assert net_counts.to_numpy().min() == 0
    key_counts = flows.group_by(flows.column_names[2:7]).aggregate([("sign", "count")])["sign_count"]
    assert 0.07 < key_counts.to_numpy().max() / len(flows) < 0.09
    assert "not empty" in cluster.run_command("generate", "--output", tmp_path / "first", expected_status=2).stderr


@pytest.mark.parametrize(
    "options",
    [
        {"compression": "zstd"},
        {"compression": "zstd", "use_dictionary": False, "data_page_version": "2.0", "write_page_checksum": True},
        {"compression": "none", "use_dictionary": False, "use_byte_stream_split": ["u16", "i64", "f64", "bytes"]},
        {"compression": "snappy", "dictionary_pagesize_limit": 1000, "write_statistics": False},
    ],
)
def test_parquet_pages_give_the_records_of_an_arrow_stream(cluster, tmp_path, options):
    random = np.random.default_rng(5)
    row_count = 30_011
    bits = random.integers(0, 2**64, row_count, np.uint64)
    names = ["u8", "i8", "u16", "i16", "u32", "i32", "u64", "i64"]
    columns = {name: bits.astype(f"{name[0]}{int(name[1:]) // 8}") for name in names}
    columns |= {
        "text": [f"t{value % 977}" for value in bits.tolist()],
        "f32": random.normal(size=row_count).astype(np.float32),
        "f64": random.normal(size=row_count),
        "time": pa.array((bits >> np.uint64(24)).astype(np.int64), pa.timestamp("ms", "UTC")),
        "bytes": pa.array([(value % 50).to_bytes(3) for value in bits.tolist()], pa.binary(3)),
    }
    table = pa.table(columns)
    (tmp_path / "rows.arrows").write_bytes(encode_arrow_stream(table))
    cluster.ingest_files("pages", [tmp_path / "rows.arrows"], "--batch-id", "rows")
    assert sort_dataset(cluster, "pages", ["u64"])[1].select(names).to_pylist() == (
        table.sort_by("u64").select(names).to_pylist()
    )
    nested_table = table.add_column(2, "ignored", pa.array([{"a": 1, "b": [2, 3]}] * row_count))
    for nullable in [True, False]:
        schema = pa.schema([field.with_nullable(nullable) for field in nested_table.schema])
        path = tmp_path / f"{nullable}.parquet"
        pq.write_table(nested_table.cast(schema), path, row_group_size=17_001, max_rows_per_page=2999, **options)
        assert cluster.ingest_files("pages", [path], "--batch-id", "rows")["duplicate"]


def test_parquet_nulls_stay_in_their_rows(cluster, tmp_path):
    # The NODATA rows of a VPC flow log have nulls, and are skipped.
    row_count = 10_000
    has_data = np.random.default_rng(6).random(row_count) < 0.7
    has_data[3000:6000] = False
    numbers = np.arange(row_count)
    columns = {name: pa.array(numbers, pa.int32(), mask=~has_data) for name in ["srcport", "dstport"]}
    columns |= {name: pa.array(numbers + 1, mask=~has_data) for name in ["packets", "bytes"]}
    columns |= {name: pa.array(["10.0.0.1"] * row_count, mask=~has_data) for name in ["srcaddr", "dstaddr"]}
    columns |= {name: numbers + 1_700_000_000 for name in ["start", "end"]}
    columns |= {
        "protocol": pa.array([6] * row_count, pa.int32(), mask=~has_data),
        "log_status": np.where(has_data, "OK", "NODATA"),
    }
    pq.write_table(pa.table(columns), tmp_path / "vpc.parquet", max_rows_per_page=1100)
    cluster.ingest_files("nulls", [tmp_path / "vpc.parquet"], "--schema", "flow")
    records = sort_dataset(cluster, "nulls", ["start_time"])[1]
    assert records["src_port"].to_pylist() == numbers[has_data].tolist()
    assert records["bytes"].to_pylist() == (numbers[has_data] + 1).tolist()


@pytest.mark.parametrize(
    "addresses",
    [
        pa.array([0xC0000201, None, 0xC0000202], pa.uint32()),
        pa.array([b"192.0.2.1", None, b"192.0.2.2"]),
        pa.array(
            [host and ipaddress.ip_address(f"::ffff:192.0.2.{host}").packed for host in (1, None, 2)], pa.binary(16)
        ),
        pa.array([host and bytes([192, 0, 2, host]) + bytes(12) for host in (1, None, 2)], pa.binary(16)),
    ],
)
def test_collector_fields_may_have_any_parquet_type(cluster, addresses):
    columns = {name: addresses for name in ("SrcAddr", "DstAddr")} | {
        "TimeReceived": pa.array([1_700_000_000] * 3, pa.timestamp("s", "UTC")),
        "ExporterAddress": pa.array([ipaddress.ip_address("::ffff:0.0.1.1").packed] * 3, pa.binary(16)),
        "EType": [0x800] * 3,
        "Proto": [b"TCP"] * 3,
        "Bytes": [decimal.Decimal("70.000")] * 3,
        "SamplingRate": [10] * 3,
    }
    records = cluster.run_json("ingest", "preview", cluster.write_table(pa.table(columns)), "--dry-run")["records"]
    values = [[record[name] for name in ("dst_addr", "protocol", "bytes", "exporter_id")] for record in records]
    assert values == [["192.0.2.1", 6, 700, 257], ["192.0.2.2", 6, 700, 257]]


def test_parquet_duration_has_its_own_unit(cluster):
    durations = pa.array([datetime.timedelta(seconds=2)], pa.duration("us"))
    zeek_columns = {
        "ts": [1.7e9],
        "id.orig_h": ["::1"],
        "id.resp_h": ["::2"],
        "orig_ip_bytes": [1],
        "duration": durations,
    }
    for table in (generate_flows(1).set_column(1, "duration_ms", durations), pa.table(zeek_columns)):
        preview = cluster.run_json("ingest", "preview", cluster.write_table(table), "--dry-run")
        assert preview["records"][0]["duration_ms"] == 2000


def test_hive_partitions_give_the_same_batch(cluster, tmp_path):
    table = generate_flows(5000)
    pq.write_to_dataset(table, tmp_path, partition_cols=["sign", "protocol"], use_deprecated_int96_timestamps=True)
    # The dataset's zone must not shift INT96 times.
    cluster.ingest_files("hive", [cluster.write_table(table)], "--batch-id", "day", "--timezone", "Asia/Tokyo")
    assert cluster.ingest_files("hive", [tmp_path], "--batch-id", "day")["duplicate"]
