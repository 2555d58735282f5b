"""Open bugs of the readers of table formats, collectors' output and text files."""

import uuid

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.commands import count_records, sum_column, try_command, write_text
from support.dry_run import preview_input
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_misreads import format_lines
from test_ingest_table_formats import write_log_file, write_values

ZEEK_ROW = {"ts": 1767571200.0, "uid": "CHhAvVGS1DHFjwGM9", "id.orig_h": "10.0.0.1", "id.orig_p": 40000}
ZEEK_ROW |= {"id.resp_h": "10.0.0.2", "id.resp_p": 443, "proto": "tcp", "duration": 900.0, "conn_state": "SF"}
ZEEK_ROW |= {"orig_pkts": 2, "orig_ip_bytes": 1000, "resp_pkts": 0, "resp_ip_bytes": 0}
GOFLOW_ROW = {"time_received_ns": 1767571200 * 10**9, "src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "bytes": 15}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def dataset():
    return f"events_{uuid.uuid4().hex[:8]}"


def write_commit(directory, version, added):
    """Write a commit of a Delta Lake table. `added` maps each new file's name to its values."""
    for name, values in added.items():
        write_values(directory / name, values)
    write_log_file(directory, f"{version:020}.json", [{"add": {"path": name}} for name in added])


def check_nothing_is_added(cluster, dataset, *arguments):
    expected_count = count_records(cluster, dataset)
    try_command(cluster, "ingest", dataset, *arguments)
    record_count = count_records(cluster, dataset)
    with raise_as_bug():
        assert record_count == expected_count


@mark_open_bug("the files that an expired commit deleted are unknown")
def test_rows_that_a_delta_table_reloads_after_an_expired_deletion_are_not_stored_twice(cluster, dataset, tmp_path):
    write_commit(tmp_path, 0, {"0.parquet": [1], "1.parquet": [2], "2.parquet": [3]})
    cluster.run_command("ingest", dataset, tmp_path, "--skip-stored")
    write_log_file(tmp_path, f"{1:020}.checkpoint.parquet", [{"add": {"path": "0.parquet"}}])
    (tmp_path / f"_delta_log/{0:020}.json").unlink()
    write_commit(tmp_path, 2, {"3.parquet": [3, 2]})
    check_nothing_is_added(cluster, dataset, tmp_path, "--skip-stored")


def check_refusal_or_count(content, expected_count, *options):
    document = preview_input(content, *options)
    with raise_as_bug():
        assert "error" in document or document["record_count"] == expected_count, document["records"]


@mark_open_bug("the files equal plain Parquet files")
def test_the_superseded_files_of_an_iceberg_table_without_metadata_are_not_read(tmp_path):
    schema = pa.schema([pa.field("n", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    for values in ([1, 2, 3], [1, 2, 30]):  # An update has rewritten the file.
        path = tmp_path / f"00000-0-{uuid.uuid4()}-0-00001.parquet"
        pq.write_table(pa.table({"n": values}, schema), path, store_schema=False)
    check_refusal_or_count(tmp_path, 3)


def format_google_entry(reporter, end_time):
    connection = {"src_ip": "10.0.0.1", "dest_ip": "10.0.0.2", "src_port": 40000, "dest_port": 443, "protocol": 6}
    payload = {"connection": connection, "start_time": "2026-01-05T00:00:00Z", "end_time": end_time}
    payload |= {"bytes_sent": "1000", "packets_sent": "2"}
    return format_lines({"insertId": reporter, "jsonPayload": payload | {"reporter": reporter}})


def format_suricata_event(event_type, **counters):
    time = "2026-01-05T08:00:00.250000+0000"
    event = {"timestamp": time, "flow_id": 1, "event_type": event_type, "proto": "TCP"}
    event |= {"src_ip": "192.0.2.1", "src_port": 40000, "dest_ip": "10.0.0.1", "dest_port": 443}
    return format_lines(event | {event_type: counters | {"start": time, "end": time}})


# The files of each input describe 1,000 bytes of traffic.
REPEATED_TRAFFIC = {
    "google_both_reporters": [
        format_google_entry("SRC", "2026-01-05T00:00:04Z"),
        format_google_entry("DEST", "2026-01-05T00:00:05Z"),
    ],
    "zeek_conn_long": [
        format_lines(ZEEK_ROW | {"duration": 60.0, "conn_state": "S1", "orig_ip_bytes": 800}),
        format_lines(ZEEK_ROW),
    ],
    "suricata_netflow": [
        format_suricata_event("flow", pkts_toserver=2, pkts_toclient=1, bytes_toserver=600, bytes_toclient=400),
        format_suricata_event("netflow", pkts=2, bytes=600),
    ],
    "asa_update": [
        "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows\n"
        "2026-01-05 00:00:00.000,0.000,6,10.0.0.1,40000,10.0.0.2,443,1,800,1\n"
        "2026-01-05 00:00:00.000,0.000,6,10.0.0.1,40000,10.0.0.2,443,2,1000,1\n"
    ],
    "nfdump_out_counters": [
        "ts,te,td,sa,da,sp,dp,pr,ipkt,ibyt,opkt,obyt\n"
        "2026-01-05 00:00:00,2026-01-05 00:00:04,4.000,10.0.0.1,10.0.0.2,40000,443,TCP,2,1000,2,1000\n"
        "Summary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n1,2000,4,0,0,0\n"
    ],
}


def check_refusal_or_bytes(cluster, dataset, contents, expected_bytes, *options):
    """Ingest each of `contents` in turn."""
    for content in contents:
        if try_command(cluster, "ingest", dataset, write_text(cluster, content, ".log"), *options).returncode != 0:
            return
    stored_bytes = sum_column(cluster, dataset, "bytes")
    with raise_as_bug():
        assert stored_bytes == expected_bytes


@mark_open_bug("the rows are taken for separate traffic")
@pytest.mark.parametrize("name", REPEATED_TRAFFIC)
def test_repeated_traffic_is_counted_once(cluster, dataset, name):
    check_refusal_or_bytes(cluster, dataset, REPEATED_TRAFFIC[name], 1000)


@mark_open_bug("a rate is recognized only by its field's name")
def test_a_rate_under_an_unknown_name_is_applied_or_refused(cluster, dataset):
    check_refusal_or_bytes(cluster, dataset, [format_lines(GOFLOW_ROW | {"sampling_ratio": 100})], 1500)


@mark_open_bug("the name resembles that of an attribute, such as `backend_port`")
def test_a_counter_that_ends_in_an_attribute_is_scaled_or_refused():
    row = GOFLOW_ROW | {"sampling_rate": 100, "retransmits_port": 3}
    document = preview_input(format_lines(row), "--keep", "retransmits_port")
    with raise_as_bug():
        assert "error" in document or document["records"][0]["retransmits_port"] == 300


@mark_open_bug("an export has the rate that was applied, and then equals a collector's output")
def test_a_converted_export_is_not_scaled_again(cluster, dataset, tmp_path):
    schema = {"time_received_ns": "timestamp", "src_addr": "ip", "bytes": "u64", "sampling_rate": "u32"}
    options = ["--schema", cluster.write_schema(schema)]
    cluster.run_command(
        "ingest", dataset, write_text(cluster, format_lines(GOFLOW_ROW | {"sampling_rate": 100}), ".json"), *options
    )
    cluster.run_command("sort", dataset, "--key", "bytes", "--output", tmp_path, "--addresses", "text")
    frame = pd.read_parquet(next(tmp_path.glob("sort/part-*"))).drop(columns="sign")
    check_refusal_or_bytes(
        cluster, f"{dataset}_copy", [frame.to_json(orient="records", lines=True, date_unit="ns")], 1500, *options
    )


@mark_open_bug("the file equals an ordinary one with another meaning")
@pytest.mark.parametrize(
    ("content", "expected_count"),
    [
        pytest.param("web,paris,dell\nmail,lyon,cisco\nproxy,nice,juniper\n", 3, id="record_like_a_header"),
        pytest.param("DC1,core,2026\nr1,r2,5\nr2,r3,6\n", 2, id="title_like_a_link"),
    ],
)
def test_an_ambiguous_first_line_is_refused(content, expected_count):
    check_refusal_or_count(content, expected_count)


@mark_open_bug("the lines equal those of names with spaces before a comma")
def test_links_with_a_decimal_comma_are_not_split_at_it():
    document = preview_input("r1 r2 1,5\nr2 r3 2,5\n", "--no-header")
    with raise_as_bug():
        assert "error" in document or "r1" in document["records"][0].values(), document["records"]


@mark_open_bug("text has no end marker")
@pytest.mark.parametrize("cut_bytes", [3, 5], ids=["within_the_last_field", "between_rows"])
def test_a_truncated_text_file_is_refused(cut_bytes):
    document = preview_input("n\n1500\n2500\n3500\n"[:-cut_bytes])
    with raise_as_bug():
        assert "error" in document or [record["n"] for record in document["records"]] == [1500, 2500, 3500]


@mark_open_bug("the record equals that of a collector that omits zeros")
def test_a_collectors_record_without_a_kept_key_is_not_stored_with_zero():
    content = format_lines(GOFLOW_ROW | {"n": 1500}, GOFLOW_ROW, GOFLOW_ROW | {"n": 3500})
    check_refusal_or_count(content, 2, "--keep", "n")
