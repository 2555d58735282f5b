"""A collector's traffic is stored once and at its scale, or the error names the options that decide it."""

import csv
import gzip
import io
import json
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.dry_run import preview_input
from test_ingest_misreads import (
    START_SECONDS,
    format_lines,
    format_vpc_row,
    make_flow,
    make_subscription,
    make_suricata_event,
)

from bench.oracle import FLOW_SCHEMA

HEAD_RECORD_COUNT = 5000  # More records than the 256 KiB from which a file is recognized.
MAX_DURATION = 2**32 - 1


@pytest.fixture
def preview_files(tmp_path_factory):
    """Return a function that gives the document of `ingest --dry-run` for one content, or for contents by file name."""

    def run_ingest(contents, *options, schema=None, is_refused=False):
        directory = tmp_path_factory.mktemp("input")
        for name, content in (contents if isinstance(contents, dict) else {"file": contents}).items():
            if isinstance(content, pa.Table):
                pq.write_table(content, directory / name)
            else:
                (directory / name).write_bytes(content.encode() if isinstance(content, str) else content)
        if schema:
            path = tmp_path_factory.mktemp("schema") / "schema.json"
            path.write_text(json.dumps({"columns": [{"name": name, "type": kind} for name, kind in schema.items()]}))
            options += (f"--schema={path}",)
        document = preview_input(directory, *options)
        assert ("error" in document) == is_refused, document
        return document["error"]["message"] if is_refused else document

    return run_ingest


def list_values(document, column="bytes"):
    assert document["record_count"] == len(document["records"])
    return [record[column] for record in document["records"]]


def format_csv(*rows):
    output = io.StringIO()
    writer = csv.DictWriter(output, rows[0])
    writer.writeheader()
    writer.writerows(rows)
    return output.getvalue()


def make_table(*rows):
    return pa.Table.from_pylist(list(rows))


def make_connection(size, **fields):
    ends = {"id.orig_h": "192.0.2.1", "id.orig_p": 40000, "id.resp_h": "10.0.0.1", "id.resp_p": 179}
    counters = {"orig_pkts": 1, "orig_ip_bytes": size, "resp_pkts": 0, "resp_ip_bytes": 0}
    return {"ts": START_SECONDS, **ends, "proto": "tcp", "duration": 1.5, "conn_state": "SF", **counters, **fields}


def omit_keys(row, *keys):
    return {key: value for key, value in row.items() if key not in keys}


def format_zeek_log(name, *rows):
    lines = [["#separator \\x09"], ["#path", name], ["#fields", *rows[0]], *(row.values() for row in rows), ["#close"]]
    return "".join("\t".join(map(str, line)) + "\n" for line in lines)


def format_zeek_json(name, *rows):
    return format_lines(*({"_path": name} | row for row in rows))


ENCODERS = pytest.mark.parametrize("encode", [format_csv, format_lines, make_table])
ZEEK_ENCODERS = pytest.mark.parametrize("encode", [format_zeek_log, format_zeek_json])
SMB_FILE = {"ts": START_SECONDS, "id.orig_h": "192.0.2.1", "id.resp_h": "10.0.0.1", "path": "share"}
CAPTURE_LOSS = {"ts": START_SECONDS, "peer": "zeek", "gaps": 0}


@ZEEK_ENCODERS
def test_only_the_conn_log_of_a_directory_is_stored(preview_files, encode):
    logs = {"conn": make_connection(9), "conn_long": make_connection(3), "open_conn": make_connection(6)}
    files = {f"{name}.log": encode(name, row) for name, row in (logs | {"smb_files": SMB_FILE}).items()}
    document = preview_files(files)
    assert list_values(document) == [9]
    assert document["skipped_rows"] == {f"not a flow ({name})": 1 for name in ("conn_long", "open_conn", "smb_files")}
    assert list_values(preview_files(files, "--store-type=conn_long", "--skip-type=conn")) == [3]
    files["capture_loss.log.gz"] = gzip.compress(encode("capture_loss", CAPTURE_LOSS).encode())
    assert "--schema flow" in preview_files(files, is_refused=True)
    assert list_values(preview_files(files, "--schema=flow")) == [9]
    assert list_values(preview_files(files["smb_files.log"]), "path") == ["share"]


@pytest.mark.parametrize("seed", range(3))
def test_only_the_conn_rows_of_a_mixed_stream_are_stored(preview_files, seed):
    rows = [make_connection(size, _path=name) for size in range(1, 9) for name in ("conn", "conn_long")]
    rows.append({"_path": "smb_files"} | SMB_FILE)
    random.Random(seed).shuffle(rows)
    head = [{"_path": "capture_loss"} | CAPTURE_LOSS] * (HEAD_RECORD_COUNT * seed)
    document = preview_files(format_lines(*head, *rows), "--schema=flow")
    assert list_values(document) == [row["orig_ip_bytes"] for row in rows if row["_path"] == "conn"]
    assert document["skipped_row_count"] == len(head) + 9


@ENCODERS
def test_the_log_name_is_read_from_the_exact_field(preview_files, encode):
    assert list_values(preview_files(encode(make_connection(9, path="conn_long")))) == [9]
    assert list_values(preview_files(encode(make_connection(9, _path="conn_long")))) == []


def test_concatenated_zeek_logs_must_have_one_name(preview_files):
    log = format_zeek_log("conn", make_connection(9))
    assert list_values(preview_files(log + log)) == [9, 9]
    interim_log = format_zeek_log("conn_long", make_connection(3))
    for content in (log + interim_log, interim_log + log):
        assert "separate files" in preview_files(content, is_refused=True)


NFDUMP_FLOW = {"first": "2026-01-05T00:00:00", "src4_addr": "192.0.2.1", "dst4_addr": "10.0.0.1"}
NFDUMP_CSV_FLOW = {"firstSeen": "2026-01-05 00:00:00", "srcAddr": "192.0.2.1", "dstAddr": "10.0.0.1"}
FIREWALL_EVENTS = {"DELETE": 9, "UPDATE": 3}
UNDECIDED_TYPES = [
    (
        "conn_red",
        {"a": format_zeek_log("conn", make_connection(9)), "b": format_zeek_log("conn_red", make_connection(3))},
    ),
    ("conn-2", format_lines(make_connection(9), make_connection(3, _path="conn-2"))),
    ("conn_long", {"conn.log": format_lines(make_connection(9)), "conn_long.log": format_lines(make_connection(3))}),
    (
        "UPDATE",
        format_lines(*(NFDUMP_FLOW | {"event": name, "in_bytes": size} for name, size in FIREWALL_EVENTS.items())),
    ),
    (
        "UPDATE",
        format_csv(*(NFDUMP_CSV_FLOW | {"event": name, "bytes": size} for name, size in FIREWALL_EVENTS.items())),
    ),
]


@pytest.mark.parametrize(("name", "contents"), UNDECIDED_TYPES, ids=[name for name, _ in UNDECIDED_TYPES])
def test_rows_that_can_repeat_traffic_need_an_option(preview_files, name, contents):
    message = preview_files(contents, is_refused=True)
    for option, expected in {"--skip-type": [9], "--store-type": [9, 3]}.items():
        assert f"{option} {name}" in message
        assert list_values(preview_files(contents, option, name)) == expected


def test_files_of_suricata_flow_and_netflow_events_need_an_option(preview_files):
    event = make_suricata_event("flow")
    event["flow"] |= {"pkts_toserver": 1, "bytes_toserver": 9}
    files = {"a": format_lines(event), "b": format_lines(make_suricata_event("netflow"))}
    message = preview_files(files, is_refused=True)
    for option, expected in {"--skip-type": [9], "--store-type": [9, 7]}.items():
        assert f"{option} netflow" in message
        assert list_values(preview_files(files, option, "netflow")) == expected


def test_a_conn_log_with_renamed_addresses_is_not_skipped(preview_files):
    row = omit_keys(make_connection(9, client="192.0.2.1"), "id.orig_h")
    content = format_zeek_json("conn", row)
    assert "--map" in preview_files(content, "--schema=flow", is_refused=True)
    assert list_values(preview_files(content, "--schema=flow", "--map=src_addr=client")) == [9]


SAMPLED_ROWS = {
    "flow_columns": (make_flow(7), "sampling_rate", "bytes"),
    "unknown_collector": ({"IPV4_SRC_ADDR": "192.0.2.1", "IN_BYTES": 7}, "SAMPLING_INTERVAL", "IN_BYTES"),
    "ipfix_names": ({"protocolIdentifier": 6, "octetDeltaCount": 7}, "samplingPacketInterval", "octetDeltaCount"),
    "added_to_zeek": (make_connection(7), "sample_rate", "bytes"),
    "pmacct_with_stored_rate": ({"SRC_AS": 1, "PACKETS": 1, "BYTES": 7}, "SAMPLING_RATE", "BYTES"),
    "collector_with_sign": (
        {"TimeReceived": START_SECONDS, "SrcAddr": "::1", "DstAddr": "::2", "Bytes": 7, "sign": -1},
        "SamplingRate",
        "bytes",
    ),
}


@ENCODERS
@pytest.mark.parametrize(("row", "rate_name", "column"), SAMPLED_ROWS.values(), ids=SAMPLED_ROWS)
def test_a_sampling_rate_of_an_unknown_writer_needs_an_option(preview_files, encode, row, rate_name, column):
    rows = [row | {rate_name: rate} for rate in (0, 1, 100)]
    assert list_values(preview_files(encode(*rows[:2])), column) == [7, 7]
    message = preview_files(encode(*rows), is_refused=True)
    for option, expected in {"--apply-sampling-rate": [7, 7, 700], "--no-sampling-rate": [7, 7, 7]}.items():
        assert option in message
        assert list_values(preview_files(encode(*rows), option), column) == expected


@pytest.mark.parametrize("fields", [{"sampling_rate": 0.01}, {"sampling_rate": "1:100"}, {"sflow": {"sample_rate": 2}}])
def test_a_sampling_rate_in_any_notation_is_noticed(preview_files, fields):
    assert "--no-sampling-rate" in preview_files(format_lines(make_flow(7) | fields), is_refused=True)


@pytest.mark.parametrize("row", [make_flow(7), make_connection(7)], ids=["flow", "zeek"])
def test_a_sampling_rate_after_the_first_records_is_noticed(preview_files, row):
    content = format_lines(*[row] * HEAD_RECORD_COUNT, row | {"SamplingRate": 2})
    assert "--no-sampling-rate" in preview_files(content, is_refused=True)


@pytest.mark.parametrize("header", ["bytes,sampling", "frame_size,sampling_rate"])
def test_apply_sampling_rate_is_refused_if_it_changes_no_value(preview_files, header):
    message = preview_files(f"{header}\n7,100\n", "--apply-sampling-rate", is_refused=True)
    assert "name these fields sampling_rate and bytes" in message
    assert list_values(preview_files("bytes,sampling_rate\n7,100\n", "--apply-sampling-rate"), "bytes") == [700]


def test_a_sampling_rate_multiplies_only_counters_and_never_overflows(preview_files):
    row = {"bytes_sent": 7, "pkts": 1.5, "bytes_per_packet": 7, "sample_rate": 100}
    (record,) = preview_files(format_csv(row), "--apply-sampling-rate")["records"]
    assert record == row | {"bytes_sent": 700, "pkts": 150, "sign": 1}
    schema = {"bytes_sent": "u8"}
    assert "exceeds 255" in preview_files(format_csv(row), "--apply-sampling-rate", schema=schema, is_refused=True)
    assert list_values(preview_files("track,sample_rate\n1,44100\n"), "sample_rate") == [44100]


@ENCODERS
@pytest.mark.parametrize("names", ["SRC_AS PACKETS BYTES SAMPLING_RATE", "as_src packets bytes sampling_rate"])
def test_a_pmacct_aggregate_without_a_time_is_multiplied(preview_files, encode, names):
    content = encode(dict(zip(names.split(), [64500, 2, 7, 100], strict=True)))
    (record,) = preview_files(content, "--map=size=bytes", schema={"packets": "u64", "size": "u64"})["records"]
    assert record == {"packets": 200, "size": 700, "sign": 1}


@pytest.mark.parametrize(
    ("row", "key"),
    [
        (make_connection(7), "service"),
        (NFDUMP_FLOW | {"in_bytes": 7}, "label"),
        (make_suricata_event("netflow"), "app_proto"),
    ],
    ids=["zeek", "nfdump", "suricata"],
)
def test_a_whole_file_may_lack_only_a_key_that_its_collector_omits(preview_files, row, key):
    assert list_values(preview_files(format_lines(row), schema={"src_addr": "ip", key: "string(8)"}), key) == [""]
    content = format_lines(row | {key: "dns"})
    schema = FLOW_SCHEMA | {"typo": "string(8)"}
    assert "--map typo=FIELD or --set typo=VALUE" in preview_files(content, schema=schema, is_refused=True)
    for option in (f"--map=typo={key}", "--set=typo=dns"):
        assert list_values(preview_files(content, option, schema=schema), "typo") == ["dns"]
    document = preview_files(format_lines(*[row] * HEAD_RECORD_COUNT, row | {"typo": "x"}), schema=schema)
    assert document["record_count"] == HEAD_RECORD_COUNT + 1 and "no key typo" in str(document["notes"])


def test_a_zeek_record_must_have_the_ports_that_the_others_have(preview_files):
    content = format_lines(make_connection(7), omit_keys(make_connection(8), "id.resp_p"))
    assert "--set dst_port=VALUE" in preview_files(content, is_refused=True)
    assert list_values(preview_files(content, "--set=dst_port=179"), "dst_port") == [179, 179]


LONG_FLOWS = {
    "duration": lambda milliseconds: make_connection(7, duration=milliseconds / 1000),
    "end_time": lambda milliseconds: (
        NFDUMP_FLOW | {"first": START_SECONDS * 1000, "last": START_SECONDS * 1000 + milliseconds, "in_bytes": 7}
    ),
    "flow_columns": lambda milliseconds: make_flow(7, duration_ms=milliseconds),
}


@ENCODERS
@pytest.mark.parametrize("make_row", LONG_FLOWS.values(), ids=LONG_FLOWS)
def test_a_flow_above_the_maximum_duration_is_clamped_or_stored_in_u64(preview_files, encode, make_row):
    durations = [1500, MAX_DURATION, MAX_DURATION + 1, 60 * 86_400_000]
    assert list_values(preview_files(encode(*map(make_row, durations[:2]))), "duration_ms") == durations[:2]
    content = encode(*map(make_row, durations))
    message = preview_files(content, is_refused=True)
    assert "--clamp-duration" in message and "--schema" in message
    assert list_values(preview_files(content, "--clamp-duration"), "duration_ms") == [1500] + [MAX_DURATION] * 3
    assert list_values(preview_files(content, schema=FLOW_SCHEMA | {"duration_ms": "u64"}), "duration_ms") == durations


def make_google_entry(size):
    connection = {"src_ip": "192.0.2.1", "dest_ip": "10.0.0.1", "protocol": 6}
    return {"jsonPayload": {"connection": connection, "start_time": "2026-01-05T00:00:00Z", "bytes_sent": str(size)}}


def make_azure_page(size):
    flow_tuple = f"{START_SECONDS},192.0.2.1,10.0.0.1,1,2,6,O,E,NX,1,{size},0,0"
    return {"records": [{"macAddress": "00224871C205", "flowRecords": {"flows": [{"flowTuples": [flow_tuple]}]}}]}


LONG_TOKEN = "t" * 20_000
# A function that gives a page with one flow, and the service's pages without flows.
CLOUD_PAGES = {
    "cloudwatch": (
        lambda size: {"events": [{"timestamp": 1, "message": format_vpc_row(size)}], "nextToken": "a"},
        [
            {"events": [], "nextToken": LONG_TOKEN},
            {"events": [], "nextForwardToken": "f/1", "nextBackwardToken": "b/1", "logGroupName": "flows"},
            {"events": [], "searchedLogStreams": [{"logStreamName": "eni-1", "searchedCompletely": True}] * 100},
            {"nextToken": "a", "ResponseMetadata": {"HTTPStatusCode": 200}},
        ],
    ),
    "firehose": (
        lambda size: json.loads(make_subscription(format_vpc_row(size))),
        [json.loads(make_subscription()), {"requestId": "a", "timestamp": 1, "records": []}],
    ),
    "google_pages": (
        lambda size: {"entries": [make_google_entry(size)], "nextPageToken": "a"},
        [{}, {"entries": []}, {"nextPageToken": LONG_TOKEN}],
    ),
    "google_entries": (make_google_entry, [{}, {"nextPageToken": "a"}]),
    "azure": (
        make_azure_page,
        [{"records": []}, {"records": [], "nextLink": LONG_TOKEN}, {"value": [], "nextLink": None}],
    ),
}


@pytest.mark.parametrize(("make_page", "empty_pages"), CLOUD_PAGES.values(), ids=CLOUD_PAGES)
@pytest.mark.parametrize(
    "encode",
    [
        format_lines,
        lambda *pages: json.dumps(pages, indent=1),
        lambda *pages: b"".join(gzip.compress(json.dumps(page, indent=4).encode()) for page in pages),
    ],
    ids=["lines", "array", "gzip_members"],
)
def test_an_empty_page_holds_no_records_at_any_position(preview_files, make_page, empty_pages, encode):
    for empty_page in empty_pages:
        document = preview_files(encode(empty_page))
        assert document["record_count"] == 0
        assert [column["name"] for column in document["schema"]["columns"]] == list(FLOW_SCHEMA)
        pages = [empty_page, empty_page, make_page(5), empty_page, make_page(7), empty_page]
        assert list_values(preview_files(encode(*pages))) == [5, 7]
        assert list_values(preview_files({str(index): encode(page) for index, page in enumerate(pages)})) == [5, 7]


@pytest.mark.parametrize(
    "content",
    [
        "[]\n",
        "CWL CONTROL MESSAGE: Checking health of destination Firehose.\n",
        '{"Records": [], "NextShardIterator": "a", "MillisBehindLatest": 0}',
        '{"results": [], "statistics": {"recordsMatched": 0.0}, "status": "Complete"}',
    ],
)
def test_an_empty_response_holds_no_records(preview_files, content):
    assert preview_files(content)["record_count"] == 0
    assert list_values(preview_files({"a": content, "b": format_vpc_row(5) + "\n"})) == [5]


GOOGLE_PAGE = json.dumps({"entries": [make_google_entry(5)]})


@pytest.mark.parametrize(
    "content",
    [
        '{"results": [], "statistics": {}, "status": "Running"}',
        '{"error": {"code": 429}}',
        '{"events": [], "nextToken": "a',
        '[{"events": []},',
        GOOGLE_PAGE + '{"error": {"code": 429}}',
        GOOGLE_PAGE + GOOGLE_PAGE[:-1],
        "[" + GOOGLE_PAGE,
    ],
)
def test_a_failed_or_truncated_response_is_not_an_empty_page(preview_files, content):
    assert "/file: " in preview_files(content, "--schema=flow", is_refused=True)


def test_a_record_with_an_empty_list_is_not_an_empty_page(preview_files):
    assert list_values(preview_files(format_lines({"timestamp": 5, "records": []})), "timestamp") == [5]


@ENCODERS
@pytest.mark.parametrize("devices", [{"src_device": 1, "dst_device": 2}, {"StartDevice": "a", "EndDevice": "b"}])
def test_a_link_file_keeps_its_further_fields(preview_files, encode, devices):
    fields = {"time": "2026-01-05T00:00:00.000Z", "bytes": 7, "sign": -1}
    expected = dict(zip(("src_device", "dst_device"), devices.values(), strict=True)) | fields
    assert preview_files(encode(fields | devices))["records"] == [expected]
    content = encode(fields | devices | {"vlan": 1}, fields | devices | {"vlan": None})
    if encode is format_csv:
        assert preview_files(content)["records"] == [expected | {"vlan": "1"}, expected | {"vlan": ""}]
    else:
        assert '--drop "vlan"' in preview_files(content, is_refused=True)
    assert preview_files(content, "--drop=vlan")["records"] == [expected] * 2


def test_a_mixed_or_repeated_field_of_a_link_file_loses_no_value(preview_files):
    assert list_values(preview_files("src_device,dst_device,vlan\na,b,1\nb,c,all\nc,d,2\n"), "vlan") == [
        "1",
        "all",
        "2",
    ]
    content = "src_device,port,dst_device,port\na,e1,b,e2\n"
    assert '--drop "port"' in preview_files(content, is_refused=True)
    assert preview_files(content, "--drop=port")["records"] == [{"src_device": "a", "dst_device": "b", "sign": 1}]


def test_drop_omits_a_field_that_no_column_holds(preview_files):
    table = make_table({"port": 1, "tags": [1, 2]})
    assert '--drop "tags"' in preview_files(table, is_refused=True)
    assert preview_files(table, "--drop=tags")["records"] == [{"port": 1, "sign": 1}]
    assert "names no field" in preview_files(table, "--drop=tag", is_refused=True)


@pytest.mark.parametrize("fields", [{}, {"_path": "conn"}])
def test_unnamed_zeek_rows_that_repeat_a_connection_need_an_option(preview_files, fields):
    interim_row, final_row = make_connection(3, uid="C1", duration=600), make_connection(9, uid="C1", duration=900)
    files = {"a.json": format_lines(interim_row), "b.json": format_lines(final_row | fields)}
    for contents in [files, "".join(files.values())]:
        assert "--skip-type conn_long" in preview_files(contents, is_refused=True)
        assert list_values(preview_files(contents, "--store-type=conn")) == [3, 9]
    files["conn_long.json"] = files.pop("a.json")
    assert list_values(preview_files(files, "--skip-type=conn_long")) == [9]
    assert list_values(preview_files(format_lines(interim_row | {"uid": "C2"}, final_row))) == [3, 9]


def test_output_with_the_content_of_a_collector_file_is_read_as_that_file(preview_files):
    row = {"time_received_ns": START_SECONDS * 10**9, "src_addr": "10.0.0.1", "bytes": 1500, "sampling_rate": 100}
    schema = {"src_addr": "ip", "bytes": "u64"}
    assert list_values(preview_files(format_lines(row), schema=schema)) == [150000]
    assert list_values(preview_files(format_lines(row), "--no-sampling-rate", schema=schema)) == [1500]
