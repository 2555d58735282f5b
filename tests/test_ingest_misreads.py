"""Every row of a file is stored as it was written, counted as skipped, or the cause of an error."""

import csv
import datetime
import decimal
import gzip
import json
import os
import tempfile

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench.oracle import FLOW_SCHEMA

START_SECONDS = 1_767_600_000
LABEL_SCHEMA = {"label": "string(16)", "size": "u64"}
NAMED_LINKS = "src_device,dst_device\n"
GOFLOW_HEADER = "time_received_ns,src_addr,dst_addr,src_port,dst_port,proto,packets,bytes\n"


def format_lines(*documents):
    return "".join(json.dumps(document) + "\n" for document in documents)


def format_vpc_row(size):
    return f"2 123456789010 eni-1 192.0.2.1 10.0.0.1 1 2 6 3 {size} {START_SECONDS} {START_SECONDS} ACCEPT OK"


def make_flow(size, **fields):
    addresses = {"start_time": "2026-01-05T00:00:00Z", "src_addr": "192.0.2.1", "dst_addr": "10.0.0.1"}
    return dict.fromkeys(FLOW_SCHEMA, 1) | addresses | {"bytes": size} | fields


def make_subscription(*messages):
    return json.dumps({"owner": "x", "logEvents": [{"id": "1", "timestamp": 1, "message": text} for text in messages]})


def make_pmacct_flow(**fields):
    flow = {"event_type": "purge", "ip_src": "192.0.2.1", "ip_dst": "10.0.0.1", "packets": 1, "bytes": 7}
    return flow | {"timestamp_start": "2026-01-05 00:00:00"} | fields


def make_suricata_event(event_type):
    time = "2026-01-05T00:00:00.000000+0000"
    event = {"timestamp": time, "flow_id": 1, "event_type": event_type, "src_ip": "192.0.2.1", "dest_ip": "10.0.0.1"}
    return event | {"proto": "TCP", event_type: {"pkts": 1, "bytes": 7, "start": time, "end": time}}


def write_files(cluster, contents):
    directory = cluster.create_path()
    directory.mkdir()
    for index, content in enumerate(contents if isinstance(contents, list) else [contents]):
        if isinstance(content, pa.Table):
            pq.write_table(content, directory / f"file-{index}")
        else:
            (directory / f"file-{index}").write_bytes(content.encode() if isinstance(content, str) else content)
    return directory


def ingest_contents(cluster, contents, options, expected_status=0):
    """Ingest into a new dataset, and return its name and the command's document. A dictionary option is a schema."""
    directory = write_files(cluster, contents)
    options = [f"--schema={cluster.write_schema(option)}" if isinstance(option, dict) else option for option in options]
    return directory.name, cluster.run_json(
        "ingest", directory.name, directory, *options, expected_status=expected_status
    )


def export_dataset(cluster, dataset, *options):
    directory = cluster.create_path()
    cluster.run_command("sort", dataset, "--output", directory, *options)
    return directory


def read_records(cluster, dataset, columns):
    directory = export_dataset(cluster, dataset, "--key", columns[0], "--format", "csv")
    rows = [row for path in directory.rglob("part-*.csv") for row in csv.DictReader(path.read_text().splitlines())]
    return sorted("|".join(row.get(column, "1") for column in columns) for row in rows)


def encode_arrow_file(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_file(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


PMACCT_MARKERS = [{"event_type": "purge_init", "writer_id": "a"}, {"event_type": "purge_close", "purged_entries": 0}]
SIGNED_ROWS = [(format_vpc_row(5), 1), (format_vpc_row(7), -1)]
ARROW_FILE = encode_arrow_file(pa.table({"x": [1, 2]}))
NAN_LINKS = pa.table({"src_device": [1.0, 3.0], "dst_device": [2.0, float("nan")]})
CATEGORIES = pa.DictionaryArray.from_arrays(pa.array([1, 0], pa.uint32()), pa.array(["a", "b"], pa.string_view()))

# Contents, options, the columns to compare, the expected records, and the expected number of skipped rows.
STORED_CASES = {
    # pandas' to_json(double_precision=15) rounds this double's last digit the wrong way.
    "double_from_pandas": ('{"x":937476.573471953044646}\n', [], "x", [repr(937476.573471953044646)], 0),
    "page_token_after_events": (
        format_lines({"message": format_vpc_row(5)}, {"nextToken": "x"}),
        [],
        "bytes",
        ["5"],
        1,
    ),
    "events_without_message": (
        json.dumps([{"message": format_vpc_row(5)}, {"timestamp": 2}, {"timestamp": 3, "message": None}]),
        [],
        "bytes",
        ["5"],
        2,
    ),
    "magic_number_in_arrow_value": (encode_arrow_file(pa.table({"x": ["ARROW1ARROW1"]})), [], "x", ["ARROW1ARROW1"], 0),
    "comment_with_separator_above_links": ("#,comment\n1,2\n3,4\n", [], "src_device dst_device", ["1|2", "3|4"], 1),
    "comment_with_tab_above_links": ("#\tcomment\n1\t2\n3\t4\n", [], "src_device dst_device", ["1|2", "3|4"], 1),
    "comment_with_tabs_above_weighted_links": (
        "#\tsource\ttarget\n1\t2\t9\n1\t3\t9\n",
        [],
        "src_device dst_device",
        ["1|2", "1|3"],
        1,
    ),
    "comment_above_links_with_trailing_tabs": (
        "#\tsource\ttarget\n1\t2\t\n2\t3\t\n",
        [],
        "src_device dst_device",
        ["1|2", "2|3"],
        1,
    ),
    "sentence_above_list_header": (
        "# generated by tool\ndomain\na.org\nb.org\n",
        ["--header"],
        "domain",
        ["a.org", "b.org"],
        1,
    ),
    "comment_above_numbered_links": (
        "#,comment\n1,2\n2,3\n",
        ["--no-header"],
        "src_device dst_device",
        ["1|2", "2|3"],
        1,
    ),
    "row_number_and_one_field": ("#,size\n1,20\n2,40\n", ["--header"], "size", ["20", "40"], 0),
    "row_number_field_with_tabs": ("#\thost\tbytes\n1\tr1\t500\n2\tr2\t600\n", ["--header"], "host", ["r1", "r2"], 0),
    "row_number_field_of_links_with_tabs": (
        "#\tsource\ttarget\n1\t10\t20\n",
        ["--schema=edge", "--header"],
        "src_device",
        ["10"],
        0,
    ),
    "commented_header_with_unnamed_field": (
        "#port,,size\n22,0,5\n80,0,6\n",
        ["--header"],
        "port size",
        ["22|5", "80|6"],
        0,
    ),
    "two_lines_between_spaces": ('tag note\na "b c\nd"\ne f\n', ["--header"], "tag", ["a", "e"], 0),
    "comments_in_list": (
        "####\n# list\nb.org\n# new\na.org\n",
        [{"x": "string(8)"}, "--no-header"],
        "x",
        ["a.org", "b.org"],
        3,
    ),
    "comment_above_labels": ("# label,size\nweb,5\n", [LABEL_SCHEMA, "--no-header"], "label", ["web"], 1),
    "quoted_label": ('"#alerts",1\nweb,2\n', [LABEL_SCHEMA, "--no-header"], "label", ["#alerts", "web"], 0),
    "label_below_header": ("label,size\n#alerts,1\nweb,2\n", [], "label", ["#alerts", "web"], 0),
    "label_before_quotes": (
        'tag name\n#1 "a b"\n#2 "c"\nx d\n',
        ["--header"],
        "tag name",
        ["#1|a b", "#2|c", "x|d"],
        0,
    ),
    "label_before_two_lines": ('label,size,note\n#1,5,"a\n# b"\nx,6,c\n', [LABEL_SCHEMA], "label", ["#1", "x"], 0),
    "settings_above_header": ("#v=1,tool=x,day=2\nsite,owner,role\naa,bb,cc\n", ["--header"], "site", ["aa"], 1),
    "padded_comment": ("#inventory,,\nrack,vendor,model\naa,bb,cc\n", [], "rack", ["aa"], 1),
    "quotes_in_comments_with_tabs": (
        'a\tb\n# rack\t"A\nc\td\n# width\t19"\n',
        ["--no-header"],
        "src_device",
        ["a", "c"],
        2,
    ),
    "disabled_link": ("a,b\n#c,d\ne,f\n", ["--no-header"], "src_device", ["a", "e"], 1),
    "signed_code": ("x\n-1\n-007\n", ["--header"], "x", ["'-007", "'-1"], 0),
    "quotes_in_comments": ('# rack "A\n1 2\n# width 19"\n3 4\n# "as-733", v2\n', [], "src_device", ["1", "3"], 3),
    "comment_that_repeats_the_header": ("#host,site\nhost,site\nalpha,lyon\n", [], "host", ["alpha"], 1),
    "prose_above_the_header": ("#exported by netbox, do not edit\nhost,site\nr1,a\n", ["--header"], "host", ["r1"], 1),
    "value_like_the_header": ("user\nUSER\nbob\n", ["--header"], "user", ["USER", "bob"], 0),
    "title_above_named_links": (f"Link inventory, March\n{NAMED_LINKS}r1,r2\n", [], "src_device", ["r1"], 1),
    "azure_category_without_tuples": (format_lines(make_flow(7, category="FlowLogFlowEvent")), [], "bytes", ["7"], 0),
    "sign_beside_csv_message": (
        "timestamp,message,sign\n" + "".join(f"1,{row},{sign}\n" for row, sign in SIGNED_ROWS),
        [],
        "bytes sign",
        ["5|1", "7|-1"],
        0,
    ),
    "sign_beside_json_message": (
        json.dumps({"events": [{"message": format_vpc_row(5)}, {"message": format_vpc_row(7), "Sign": -1}]}),
        [],
        "bytes sign",
        ["5|1", "7|-1"],
        0,
    ),
    "control_message_first": (
        [make_subscription("CWL CONTROL MESSAGE: Checking"), make_subscription(format_vpc_row(7))],
        [],
        "bytes",
        ["7"],
        0,
    ),
    "cloudwatch_without_events": (
        ["timestamp,message\n", f"timestamp,message\n1,{format_vpc_row(7)}\n"],
        [],
        "bytes",
        ["7"],
        0,
    ),
    "pmacct_without_flows": (
        [format_lines(*PMACCT_MARKERS * 60), format_lines(make_pmacct_flow())],
        [],
        "bytes",
        ["7"],
        120,
    ),
    "end_at_local_epoch": (
        format_lines(make_pmacct_flow(timestamp_end="1969-12-31 16:00:00")),
        [],
        "duration_ms",
        ["0"],
        0,
    ),
    "icmp_port_with_fraction": (
        GOFLOW_HEADER + f"{START_SECONDS}000000000,192.0.2.1,10.0.0.1,0.0,3.0,1,1,84\n",
        [],
        "dst_port",
        ["3"],
        0,
    ),
    "ambiguous_protocol_name": (
        "StartTime,Dur,Proto,SrcAddr,Sport,Dir,DstAddr,Dport,TotPkts,TotBytes\n"
        "2026/01/05 00:00:00,1,merit-inp,192.0.2.1,,->,10.0.0.1,,1,7\n",
        [],
        "protocol",
        ["0"],
        0,
    ),
    "header_with_byte_order_mark": (
        f"\ufeff{NAMED_LINKS}a,b\n\ufeff{NAMED_LINKS}c,d\n",
        [],
        "src_device",
        ["a", "c"],
        1,
    ),
    "header_with_other_quotes": (
        f'{NAMED_LINKS}a,b\n"SRC_DEVICE","dst_device"\nc,d\n',
        [],
        "src_device",
        ["a", "c"],
        1,
    ),
    "header_among_strings": ("site,owner,role\na,b,c\n,,\nsite,owner,role\nd,e,f\n", [], "site", ["a", "d"], 2),
    "label_like_a_comment": (
        "#alerts,1\nweb,2\n#1 uplink,3\n",
        [LABEL_SCHEMA, "--no-header"],
        "label",
        ["#1 uplink", "#alerts", "web"],
        0,
    ),
    "inferred_label_like_a_comment": ("#alerts,1\nweb,2\n", ["--no-header"], "column1", ["#alerts", "web"], 0),
    "comment_in_edge_list": ("# from\tto\n1\t2\n", [], "src_device", ["1"], 1),
    "spaces_without_header": ("a,1\na ,2\n", [LABEL_SCHEMA, "--no-header"], "label", ["a", "a "], 0),
    "header_like_a_comment": ("# port,size\n80,1\n443,2\n", ["--header"], "port", ["443", "80"], 0),
    "row_number_field": ("#,source,target\n1,10,20\n", ["--schema=edge"], "src_device", ["10"], 0),
    "quotes_between_spaces": (
        '"src_device" "dst_device"\n"core 1" "edge ""2"""\n',
        [],
        "src_device dst_device",
        ['core 1|edge "2"'],
        0,
    ),
    "one_column_with_spaces": (
        "name\ncore router one\nedge switch two\n",
        ["--header"],
        "name",
        ["core router one", "edge switch two"],
        0,
    ),
    "carriage_returns_and_final_line_feed": ("size,note\r1,a\r2,b\n", [{"size": "u64"}], "size", ["1", "2"], 0),
    "link_with_one_numeric_device": (f"{NAMED_LINKS}1,2\n3,\n", ["--schema=edge"], "src_device", ["1"], 1),
    "link_with_null_device": (
        pa.table({"src_device": [1, 3], "dst_device": [2, None]}),
        ["--schema=edge"],
        "src_device",
        ["1"],
        1,
    ),
    "link_with_nan_device": (NAN_LINKS, [], "src_device dst_device", ["1|2"], 1),
    "link_with_nan_name": (
        NAN_LINKS,
        [{"src_device": "string(8)", "dst_device": "string(8)"}],
        "src_device dst_device",
        ["1|2"],
        1,
    ),
    "printable_address": (
        pa.table({"address": pa.array([b"::11"], pa.binary(4))}),
        [{"address": "ip"}],
        "address",
        ["58.58.49.49"],
        0,
    ),
    "time_as_double": (
        pa.table({"time": [1767600000120.0]}),
        [{"time": "timestamp"}],
        "time",
        ["2026-01-05T08:00:00.120Z"],
        0,
    ),
    "fraction_in_declared_double": ("x\n0.12345678901234567891\n", [{"x": "f64"}], "x", ["0.12345678901234568"], 0),
    "double_printed_in_full": ("x\n1.000000000000000056e-01\n", [], "x", ["0.1"], 0),
    "skippable_zstd_frame": (
        b"\x50\x2a\x4d\x18\x04\0\0\0size" + pa.compress(b"x\n1\n", "zstd", asbytes=True),
        [],
        "x",
        ["1"],
        0,
    ),
    "dictionary_of_views": (encode_arrow_file(pa.table({"x": CATEGORIES})), [], "x", ["a", "b"], 0),
    # Polars omits the marker before a file's leading schema, which the footer repeats.
    "arrow_file_without_leading_marker": (ARROW_FILE.replace(b"\xff" * 4, bytes(4), 1), [], "x", ["1", "2"], 0),
}

# Contents, options, and a part of the expected message.
REFUSED_CASES = {
    "unpaired_quotes_between_spaces": (
        'src_device dst_device note\na b "\nc d x\ne f "\n',
        [],
        "is text or opens a field",
    ),
    "row_number_field_with_spaces": ("# host bytes\n1 r1 500\n2 r2 600\n", ["--header"], "names only 2 of 3"),
    "commented_header_below_plain_header": ("port,size\n80,1\n22,2\n# size,port\n9000,443\n", [], "another order"),
    "row_numbers_or_weighted_links": (
        "#\tsource\ttarget\n1\t10\t20\n2\t30\t40\n",
        ["--schema=edge"],
        "pass --header or",
    ),
    "reordered_header_with_quotes_and_hashes": (
        'port,size\n80,1\n22,2\n## "size","port"\n9,443\n',
        [],
        "another order",
    ),
    "reordered_commented_short_names": ("a,b\n1,2\n3,4\n# b,a\n6,5\n", [], "another order"),
    "row_numbers_or_links": ("#,asn\n1,64500\n2,64501\n", [], "pass --header or"),
    "sentence_above_list_values": ("# name of site\nlyon\nnice\n", ["--header"], "a comment or the header"),
    "labels_above_a_number": ("ticket,count\n# 101,1\n# 102,2\n7,3\n", ["--header"], "a comment or a record"),
    "fraction_beside_a_double": ("x\n1.000000000000000001\n", [], "would change the value"),
    "comment_like_a_link": (f"{NAMED_LINKS}r1,r2\n# rack 2, row 3\n", [], "a comment or a record"),
    "comment_below_commented_header": ("# src_device dst_device\nr1 r2\n# r1\n", [], "a comment or a record"),
    "spreadsheet_error_value": ("port,size\n80,1\n22,1\n#N/A,2\n", [], "expected u64"),
    "header_like_a_comment_above_strings": (
        "#Site Name,Owner,Role\naa,bb,cc\ndd,ee,ff\n",
        [],
        "a comment or the header",
    ),
    "record_of_field_names": ("#role\nrouter\nswitch\n", ["--header"], "a comment or the header"),
    "field_name_among_similar_values": ("# function\nrouter\nfirewall\n", [], "a comment or the header"),
    "field_name_among_numbered_values": ("#hostname\nrouter\nr1\nr2\n", [], "a comment or the header"),
    "field_names_below_names_with_spaces": (
        "#Job Function,Scope\nrouter,local\nfirewall,global\n",
        [],
        "a comment or the header",
    ),
    "first_record_with_missing_number": ("#fqdn,bytes\nr1,N/A\nr2,5\nr3,6\n", [], "a comment or the header"),
    "header_like_prose": ("# src port,bytes\n22,5\n80,1\n", ["--header"], "a comment or the header"),
    "header_like_a_comment_above_one_column": ("#hostname\nr1\nr2\n", [], "a comment or the header"),
    "header_above_another_comment": ("#a,b,c\n# today\naa,bb,cc\ndd,ee,ff\n", [], "a comment or the header"),
    "reordered_header_with_short_name": (
        "src_device,dst_device,id\na,b,c\nid,src_device,dst_device\n",
        [],
        "another order",
    ),
    "reordered_commented_header": ("# port,size\n80,1\n# size,port\n2,22\n", ["--header"], "another order"),
    "compact_time": ("time\n202607051200\n", [{"time": "timestamp"}], "YYYYMMDDhhmm"),
    "late_signed_code": ("x\n" + "-1\n" * 100_000 + "-007\n", [], "would change the value"),
    "records_after_events": (
        format_lines({"message": format_vpc_row(5)}, make_flow(7)),
        [],
        "1 JSON objects have no rows",
    ),
    "late_netflow_events": (
        format_lines(*[make_suricata_event("dns")] * 1500, make_suricata_event("netflow")),
        [],
        "netflow events",
    ),
    "late_state_key": (
        format_lines(
            *[{"src_device": "a", "dst_device": "b"}] * 8000, {"src_device": "a", "dst_device": "b", "state": "down"}
        ),
        [],
        "--map sign=state",
    ),
    "reordered_header": (f"{NAMED_LINKS}a,b\ndst_device,src_device\nc,d\n", [], "another order"),
    "links_above_the_header": (f"a,b\nc,d\n{NAMED_LINKS}x,y\n", [], "precedes the header"),
    "dates_in_both_orders": ("time\n01.11.2026\n01.14.2026\n", [], "--date-order"),
    "rounded_integer": (format_lines({"x": 2**53 + 1}), [{"x": "f64"}], "would round"),
    "rounded_fraction": ("x\n1767571200.123456781\n", [], "would change the value"),
    "rounded_decimal": (pa.table({"x": [decimal.Decimal("1767571200.123456781")]}), [], "would change the value"),
    "truncated_compressed_arrow_file": (
        gzip.compress(encode_arrow_file(pa.table({"x": range(500_000)})))[:-4],
        [],
        "truncated",
    ),
}


@pytest.mark.parametrize("name", STORED_CASES)
def test_rows_are_stored_as_written(cluster, name):
    contents, options, columns, expected_records, expected_skipped_count = STORED_CASES[name]
    dataset, receipt = ingest_contents(cluster, contents, options)
    assert read_records(cluster, dataset, columns.split()) == expected_records
    assert receipt["skipped_row_count"] == expected_skipped_count


@pytest.mark.parametrize("name", REFUSED_CASES)
def test_input_that_would_be_misread_is_refused(cluster, name):
    contents, options, expected_message = REFUSED_CASES[name]
    _, document = ingest_contents(cluster, contents, options, expected_status=2)
    assert expected_message in document["error"]["message"]


def test_typed_times_use_the_zone_that_the_dataset_remembers(cluster):
    tables = [pa.table({"time": [datetime.datetime(2026, 1, day, 12)]}) for day in (5, 6)]
    dataset, _ = ingest_contents(cluster, tables[0], ["--timezone", "+01:00"])
    cluster.ingest_files(dataset, [write_files(cluster, tables[1])])
    assert read_records(cluster, dataset, ["time"]) == ["2026-01-05T11:00:00.000Z", "2026-01-06T11:00:00.000Z"]


def test_only_int96_times_ignore_the_zone_that_the_dataset_remembers(cluster, tmp_path):
    dataset, _ = ingest_contents(cluster, "seen,loaded\n2026-01-05 12:00,2026-01-05 12:00\n", ["--timezone", "+01:00"])
    table = pa.table({"seen": ["2026-01-06 12:00"], "loaded": [datetime.datetime(2026, 1, 6, 12)]})
    pq.write_table(table, tmp_path / "day.parquet", use_deprecated_int96_timestamps=True)
    cluster.ingest_files(dataset, [tmp_path / "day.parquet"])
    assert read_records(cluster, dataset, ["seen", "loaded"])[1] == "2026-01-06T11:00:00.000Z|2026-01-06T12:00:00.000Z"


def test_int96_time_with_nanoseconds_is_refused(cluster, tmp_path):
    table = pa.table({"time": pa.array([START_SECONDS * 10**9 + 500], pa.timestamp("ns", "UTC"))})
    pq.write_table(table, tmp_path / "day.parquet", use_deprecated_int96_timestamps=True)
    assert "not exactly" in cluster.run_command("ingest", "int96", tmp_path / "day.parquet", expected_status=2).stderr


def test_sign_of_a_cloudwatch_table_is_mapped_from_a_directory(cluster, tmp_path):
    (tmp_path / "op=remove").mkdir()
    (tmp_path / "op=remove/events.csv").write_text(f"timestamp,message\n1,{format_vpc_row(7)}\n")
    cluster.ingest_files("removed", [tmp_path / "op=remove"], "--map", "sign=op")
    assert read_records(cluster, "removed", ["bytes", "sign"]) == ["7|-1"]


def test_quote_in_a_comment_does_not_join_chunks(cluster):
    _, receipt = ingest_contents(cluster, '# rack,"A\n' + "1000000,2000000\n" * 400_000, [])
    assert receipt["record_count"] == 400_000


@pytest.mark.parametrize("value", ["01020304", "1f8b0800"])  # The second is the start of a gzip file.
def test_raw_export_is_read_with_its_own_columns(cluster, value):
    schema = {"key": "bytes(2)", "value": "bytes(4)"}
    dataset, _ = ingest_contents(cluster, f"key,value\naabb,{value}\n", [schema])
    directory = export_dataset(cluster, dataset, "--key", "key", "--columns", "value,key", "--format", "raw")
    cluster.ingest_files(f"{dataset}-copy", [directory], "--schema", cluster.write_schema(schema))
    assert read_records(cluster, f"{dataset}-copy", ["key", "value"]) == [f"aabb|{value}"]


def test_export_with_equal_parts_is_ingested(cluster):
    dataset, _ = ingest_contents(cluster, pa.table({"x": [7] * 1_000_000 + list(range(200_000))}), [])
    directory = export_dataset(cluster, dataset, "--key", "x", "--net", "--seed", 0)
    row_counts = [pq.read_metadata(path).num_rows for path in directory.rglob("part-*")]
    assert len(set(row_counts)) < len(row_counts)
    assert cluster.ingest_files(f"{dataset}-copy", [directory])["record_count"] == 1_200_000


def test_write_test_file_of_a_cloudwatch_export_is_not_read(cluster):
    directory = write_files(cluster, f"2026-01-05T08:00:00.000Z {format_vpc_row(7)}\n")
    (directory / "aws-logs-write-test").write_text("Permission Check Successful")
    cluster.ingest_files(directory.name, [directory])
    assert read_records(cluster, directory.name, ["bytes"]) == ["7"]


def test_file_that_a_symbolic_link_repeats_is_refused(cluster):
    directory = write_files(cluster, "x\n1\n")
    (directory / "latest").symlink_to("file-0")
    result = cluster.run_command("ingest", directory.name, directory, "--batch-id", "a", expected_status=2)
    assert "named twice" in result.stderr


@pytest.mark.parametrize("export_format", ["csv", "parquet"])
def test_export_with_sums_is_ingested(cluster, export_format):
    dataset, _ = ingest_contents(cluster, "port,size\n80,1\n80,2\n443,4\n", [])
    directory = cluster.create_path()
    cluster.run_command(
        "totals", dataset, "--group-by", "port", "--sum", "size", "--output", directory, "--format", export_format
    )
    cluster.ingest_files(f"{dataset}-copy", [directory])
    assert read_records(cluster, f"{dataset}-copy", ["port", "sum_size"]) == ["443|4", "80|3"]


def test_partitions_of_a_column_with_a_leading_underscore_are_visible(cluster):
    dataset, _ = ingest_contents(cluster, "_cell,size\n1,5\n2,7\n", [{"_cell": "u8", "size": "u64"}])
    directory = export_dataset(cluster, dataset, "--key", "size", "--partition-by", "_cell")
    assert pq.read_table(directory / "sort")["size"].to_pylist() == [5, 7]


def test_sign_of_a_directory_applies_to_embedded_rows(cluster, tmp_path):
    (tmp_path / "sign=-1").mkdir()
    (tmp_path / "sign=-1/events").write_text(format_lines({"message": format_vpc_row(7)}))
    cluster.ingest_files("signed", [tmp_path])
    assert read_records(cluster, "signed", ["bytes", "sign"]) == ["7|-1"]


def test_compressed_file_named_raw_is_decompressed(cluster, tmp_path):
    (tmp_path / "keys.raw").write_bytes(gzip.compress(b"\xaa"))
    cluster.ingest_files("keys", [tmp_path], "--schema", cluster.write_schema({"key": "bytes(1)"}))
    assert read_records(cluster, "keys", ["key"]) == ["aa"]


def test_unlinked_file_is_ingested(cluster):
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b"x\n1\n")
        cluster.ingest_files("unlinked", [f"/proc/{os.getpid()}/fd/{file.fileno()}"])
    assert read_records(cluster, "unlinked", ["x"]) == ["1"]


def test_export_that_has_lost_every_part_is_refused(cluster):
    dataset, _ = ingest_contents(cluster, "x\n1\n", [])
    directory = export_dataset(cluster, dataset, "--key", "x")
    next(directory.rglob("part-*")).rename(directory / "other.parquet")
    assert "missing" in cluster.run_command("ingest", f"{dataset}-copy", directory, expected_status=2).stderr
