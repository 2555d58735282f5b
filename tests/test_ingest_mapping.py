"""Each column reads the intended field, in that field's unit."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_ingest_misreads import format_lines, ingest_contents, read_records

SECONDS = 1_767_607_200  # 2026-01-05T10:00:00Z
GOFLOW_ROW = {"time_received_ns": SECONDS * 10**9, "src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "bytes": 5}
ZEEK_ROW = {"ts": SECONDS, "id.orig_h": "10.0.0.1", "id.resp_h": "10.0.0.2", "orig_ip_bytes": 5}
NFDUMP_ROW = {"first": "2026-01-05T10:00:00Z", "src4_addr": "10.0.0.1", "dst4_addr": "10.0.0.2", "in_bytes": 5}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def preview_records(cluster, content, *options):
    return ingest_contents(cluster, content, [*options, "--dry-run"])[1]["records"]


@pytest.mark.parametrize(
    "columns", ["srcaddr pkt_srcaddr dstaddr pkt_dstaddr", "srcaddr src_addr", "src_addr srcaddr", "src_addr dstaddr"]
)
def test_a_column_with_the_name_of_an_aws_field_reads_that_field(cluster, columns):
    log = f"srcaddr dstaddr start pkt-srcaddr pkt-dstaddr\n::1 ::2 {SECONDS} ::3 ::4\n"
    expected = {"srcaddr": "::1", "dstaddr": "::2", "pkt_srcaddr": "::3", "pkt_dstaddr": "::4", "src_addr": "::3"}
    names = columns.split()
    dataset, _ = ingest_contents(cluster, log, [dict.fromkeys(names, "ip")])
    assert read_records(cluster, dataset, names) == ["|".join(expected[name] for name in names)]


def test_only_the_times_of_goflow2_itself_are_nanoseconds(cluster):
    log = format_lines(
        GOFLOW_ROW | {"date": SECONDS + 0.5, "time_flow_start_ns": 5 * 10**9, "time_flow_end_ns": (SECONDS + 2) * 10**9}
    )
    (record,) = preview_records(cluster, log, "--map", "start_time=date")
    assert (record["start_time"], record["duration_ms"]) == ("2026-01-05T10:00:00.500Z", 1500)
    (record,) = preview_records(cluster, log, {"date": "timestamp", "start_time": "timestamp"})
    assert (record["date"], record["start_time"]) == ("2026-01-05T10:00:00.500Z", "1970-01-01T00:00:05.000Z")


def test_goflow2_names_of_protocols_without_a_keyword_are_read(cluster):
    names = {
        61: "any-host-internal-protocol",
        63: "any-local-network",
        68: "any-distributed-file-system",
        99: "any-private-encryption-scheme",
        114: "any-0-hop-protocol",
    }
    records = preview_records(cluster, format_lines(*(GOFLOW_ROW | {"proto": name} for name in names.values())))
    assert [record["protocol"] for record in records] == list(names)


@pytest.mark.parametrize(("row", "key"), [(ZEEK_ROW, "service"), (NFDUMP_ROW, "label")], ids=["zeek", "nfdump"])
def test_a_later_file_may_omit_a_kept_key(cluster, row, key):
    dataset, _ = ingest_contents(cluster, format_lines(row | {key: "dns"}), ["--keep", key])
    for rows in [[row], [row] * 4000 + [row | {key: "ssh"}]]:
        path = cluster.create_path()
        path.write_text(format_lines(*rows))
        assert f"no key {key}" in str(cluster.run_json("ingest", dataset, path)["notes"])
    assert read_records(cluster, dataset, [key]) == [""] * 4001 + ["dns", "ssh"]


@pytest.mark.parametrize("row", [ZEEK_ROW, NFDUMP_ROW], ids=["zeek", "nfdump"])
def test_an_absent_key_is_refused_unless_the_collector_omits_it(cluster, row):
    dataset, _ = ingest_contents(cluster, "client,octets\n10.0.0.1,5\n", [{"client": "ip", "octets": "u64"}])
    path = cluster.create_path()
    path.write_text(format_lines(row))
    assert "--map client=FIELD" in cluster.run_command("ingest", dataset, path, expected_status=2).stderr


def make_duration_table(row, names, seconds, unit):
    durations = pa.array([datetime.timedelta(seconds=seconds)], pa.duration(unit))
    return pa.table({name: [value] for name, value in row.items()} | dict.fromkeys(names, durations))


@pytest.mark.parametrize("row", [{}, ZEEK_ROW], ids=["table", "collector"])
@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_a_duration_gets_the_unit_in_the_name_of_its_column(cluster, row, unit):
    expected = {"age_seconds": 2, "DelayMs": 2000, "rtt_us": 2 * 10**6, "JITTER_NS": 2 * 10**9}
    (record,) = preview_records(cluster, make_duration_table(row, expected, 2, unit), dict.fromkeys(expected, "u32"))
    assert {name: record[name] for name in expected} == expected


@pytest.mark.parametrize("row", [{}, ZEEK_ROW], ids=["table", "collector"])
@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["rtt"], "has no unit"),
        (["status"], "has no unit"),
        (["rtt_s"], "not a whole number"),
        (["rtt_ms", "rtt_us"], "another unit"),
    ],
)
def test_a_duration_without_an_exact_unit_is_refused(cluster, row, names, message):
    options = [dict.fromkeys(names, "u64"), *(f"--map={name}=rtt" for name in names)]
    _, document = ingest_contents(cluster, make_duration_table(row, ["rtt"], 1.5, "ns"), options, expected_status=2)
    assert message in document["error"]["message"]


@pytest.mark.parametrize("open_writer", [pa.ipc.new_stream, pa.ipc.new_file, pq.ParquetWriter])
@pytest.mark.parametrize(
    ("columns", "expected_type"),
    [({"addr": ["9.0.0.1"]}, "ip"), ({"src_device": ["a"], "dst_device": ["b"]}, "string(64)")],
)
def test_empty_batches_do_not_determine_the_schema(cluster, open_writer, columns, expected_type):
    batch = pa.record_batch(columns)
    contents = []
    for batches in [[batch[:0]], [batch[:0], batch[:0], batch]]:
        sink = pa.BufferOutputStream()
        with open_writer(sink, batch.schema) as writer:
            for rows in batches:
                writer.write_batch(rows)
        contents.append(sink.getvalue().to_pybytes())
    _, preview = ingest_contents(cluster, contents, ["--dry-run"])
    assert (preview["record_count"], preview["schema"]["columns"][0]["type"]) == (1, expected_type)


def test_a_link_with_inferred_further_columns_is_retracted_at_another_time(cluster):
    events = [("2026-01-05", 1, 2, 1), ("2026-01-05", 2, 3, 1), ("2026-01-05", 3, 4, 1), ("2026-01-06", 2, 3, -1)]
    content = "time,src_device,dst_device,sign\n" + "".join(",".join(map(str, event)) + "\n" for event in events)
    dataset, _ = ingest_contents(cluster, content, ["--timezone=UTC"])
    assert len(set(read_records(cluster, dataset, ["time"]))) == 2
    assert cluster.run_json("components", dataset)["jobs"][0]["result"]["component_count"] == 2


def test_a_zeek_log_without_times_is_skipped(cluster, tmp_path):
    (tmp_path / "conn.log").write_text(format_lines(ZEEK_ROW | {"_path": "conn"}))
    row = {"_path": "loaded_scripts", "_write_ts": "2026-01-05T08:00:00.000000Z", "name": "base/init-bare.zeek"}
    (tmp_path / "loaded_scripts.log").write_text(format_lines(row))
    assert cluster.run_json("ingest", "scripts", tmp_path, "--schema", "flow")["record_count"] == 1
