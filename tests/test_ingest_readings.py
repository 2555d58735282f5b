"""Input has one reading, or is refused with an option for each. No guess overrides an option or a later row."""

import csv
import io
import json
import random
import re
import shlex
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.dry_run import preview_input, read_error, read_rows
from test_ingest_collectors import make_connection
from test_ingest_lldp import format_table
from test_ingest_misreads import format_lines
from test_stored_tables import put_table

SEPARATOR_NAMES = {",": ",", ";": ";", "|": "|", "\t": "tab", " ": "space"}
PREAMBLES = ["", "\n", "# nightly export\n", "Device inventory\n", "Weekly link report\n\n", "Racks in March 2026\n"]


def list_options(message):
    return [
        shlex.split(option) for option in re.findall(r"--(?:separator \S+|skip-lines \d+|no-header|header)", message)
    ]


def can_read_rows(text, expected_rows, options, true_options):
    """Follow only the refusals' options that describe `text`. Assert that no accepted reading differs."""
    document = preview_input(text, *(word for option in options for word in option))
    if "error" not in document:
        rows = [[str(value) for name, value in record.items() if name != "sign"] for record in document["records"]]
        assert rows == expected_rows, (text, options)
        return True
    named_options = list_options(document["error"]["message"])
    new_options = [option for option in true_options if option in named_options and option not in options]
    return bool(new_options) and can_read_rows(text, expected_rows, options + new_options, true_options)


@pytest.mark.parametrize("has_header", [True, False])
@pytest.mark.parametrize("seed", range(5))
def test_every_dialect_of_a_table_gives_its_records_or_a_working_option(seed, has_header):
    generator = random.Random(seed)
    patterns = [["Switch {}", "Switch {}"], ["web{}", "Rack {}"], ["Core Switch {}", "{} West", "{}"], ["sw{}", "{}"]]
    patterns = patterns[seed] if seed < len(patterns) else generator.sample(sum(patterns, []), 3)
    rows = [[pattern.format(generator.randint(1, 99)) for pattern in patterns] for _ in range(6)]
    names = [["Host", "Site", "Port"][index] + " Name" * (" " in pattern) for index, pattern in enumerate(patterns)]
    for separator, separator_name in SEPARATOR_NAMES.items():
        for quoting in (csv.QUOTE_MINIMAL, csv.QUOTE_ALL):
            stream = io.StringIO()
            csv.writer(stream, delimiter=separator, quoting=quoting).writerows([names] * has_header + rows)
            for preamble in PREAMBLES:
                text = preamble + stream.getvalue()
                header_option = ["--header" if has_header else "--no-header"]
                skip_options = [["--skip-lines", str(preamble.count("\n"))]]
                if preamble.endswith("\n\n"):
                    skip_options.append(["--skip-lines", "1"])
                true_options = [["--separator", separator_name], header_option, *skip_options]
                # A title with a record's field count is a record or a header, which only --skip-lines can refute.
                is_title_a_row = separator == " " and len(preamble.split()) == len(patterns) and preamble[0] != "#"
                options = ([] if has_header else [header_option]) + (skip_options[:1] if is_title_a_row else [])
                assert can_read_rows(text, rows, options, true_options), text


@pytest.mark.parametrize("separator", ",;|\t")
@pytest.mark.parametrize("rows", [["web1,Rack 12", "web2,Rack 14"], ["Ann Lee,30", "Bo Park,41"]])
def test_a_header_with_spaces_needs_no_option(separator, rows):
    header = "Host,Rack Name" if rows[0].startswith("web") else "Full Name,Age"
    assert read_rows("\n".join([header, *rows, ""]).replace(",", separator)) == rows


def test_the_refusal_of_one_column_with_spaces_names_its_option():
    text = "Device\nSwitch 1\nSwitch 2\nSwitch 3\n"
    assert "single column, pass only --header" in read_error(text)
    assert read_rows(text, "--header") == ["Switch 1", "Switch 2", "Switch 3"]


def test_quotes_in_a_table_with_a_header_need_no_option():
    assert read_rows('Host,Rack Name\nweb1,"Rack 1\nrow 2"\nweb2,Rack 3\n') == ["web1,Rack 1\nrow 2", "web2,Rack 3"]
    assert read_rows('Host,Rack Name\nweb1,Rack "A"\nweb2,Rack 3\n') == ['web1,Rack "A"', "web2,Rack 3"]


@pytest.mark.parametrize(
    ("text", "readings"),
    [
        ("Switch 1,Switch 2\n", {",": ["Switch 1", "Switch 2"], "space": ["Switch", "1,Switch", 2]}),
        ("r1;r2;v1,5\n", {",": ["r1;r2;v1", 5], ";": ["r1", "r2", "v1,5"]}),
        ("Lee,A\tPark\n", {",": ["Lee", "A\tPark"], "tab": ["Lee,A", "Park"]}),
    ],
)
def test_two_separators_that_fit_are_both_named(text, readings):
    assert list_options(read_error(text * 3, "--no-header")) == [["--separator", name] for name in readings]
    for name, values in readings.items():
        record = preview_input(text * 3, "--no-header", "--separator", name)["records"][0]
        assert list(record.values()) == [*values, 1]


@pytest.mark.parametrize("separator", [";", "\t", " "])
def test_the_decimal_comma_option_excludes_the_comma_as_a_separator(separator):
    text = "r1;r2;1,5\nr2;r3;2,5\n".replace(";", separator)
    assert read_rows(text, "--no-header", "--decimal-comma") == ["r1,r2,1.5", "r2,r3,2.5"]


def test_a_graph_file_can_have_tabs_or_the_names_of_rocketfuel():
    assert read_rows("Perth,+Australia1 San+Jose,+CA2 7\n" * 2) == ["Perth,+Australia1,San+Jose,+CA2"] * 2
    assert read_rows("r1\tr2\t5\nr2\t\tr3\t6\nr3\tr4\t7\nr4 r5 8\n") == ["r1,r2", "r2,r3", "r3,r4", "r4,r5"]
    assert read_rows("1 2\t1 1000\n2 3\t1 2000\n") == ["1,2", "2,3"]


@pytest.mark.parametrize(
    "header", ["Device name, Site name, Rack number", 'name,site,"bytes, total"', "Role:,site,rack", ", Site, Rack"]
)
def test_the_header_option_skips_no_row_that_can_be_the_header(header):
    text = f"{header}\ngateway,local,default\nmail,lyon,5\nproxy,nice,6\ndns,rome,8\n"
    message = read_error(text, "--header")
    assert "--skip-lines 1 for a title, or --skip-lines 0 with --header" in message
    assert '"default"' in read_error(text, "--header", "--skip-lines=0")
    assert read_rows(text, "--header", "--skip-lines=1") == ["mail,lyon,5", "proxy,nice,6", "dns,rome,8"]


def test_skip_lines_selects_the_header_above_a_row_of_known_names():
    text = "Old name, New name\nsrc_device,dst_device\nsrc,dst\n"
    assert read_rows(text, "--header", "--skip-lines=0") == ["src_device,dst_device", "src,dst"]


@pytest.mark.parametrize(
    ("prompt", "command"),
    [
        ("root@jump:~# ", 'ssh sw1 "show lldp neighbors"'),
        ("root@jump:~# ", "show lldp neighbors"),
        ("jump# ", "ssh sw1 show lldp neighbors"),
        ("C:\\Users\\ops>", "plink sw1 show lldp neighbors"),
        ("[08:00:01]sw1#", "show lldp neighbors"),
        ("sw2#show lldp neighbors\n% LLDP is not enabled\n[ops@jump ~]$ ", "ssh sw1 show lldp neighbors"),
    ],
)
def test_only_a_switch_that_runs_the_command_is_the_local_device(prompt, command):
    text = format_table(prompt, ["fw1"], command=command)
    for prefix in ["", format_table("sw3# ", ["fw3"])]:
        assert "no prompt that names its device" in read_error(prefix + text)


def test_a_key_above_the_header_of_a_stored_table_is_refused(start_cluster):
    cluster = start_cluster()
    for lines in [
        ["17,53,dns", "6,22,ssh", "key1,key2,label"],
        ["Services", '"a, b",-5', "label,key", "c,6"],
        ['"443";"https"', "key;label", "22;ssh"],
    ]:
        assert "precedes the header" in put_table(cluster, "names", lines, expected_status=2)["error"]["message"]
    for title in ["2026", "Services,2026", '"Top" 10 services,']:
        put_table(cluster, "names", [title, "key,label", "22,ssh"])


@pytest.mark.parametrize("padding_size", [0, 40_000])
def test_a_json_key_overrides_its_directory_in_any_record(tmp_path, padding_size):
    path = tmp_path / "sign=-1/site=x/rows.json"
    path.parent.mkdir(parents=True)
    # Eight padded records exceed the 256 KiB from which the keys are listed.
    row = '{"number": 1' + " " * padding_size + "}\n"
    path.write_text(row * 8 + '{"number": 2, "sign": 1, "Site": "y"}\n' + row)
    records = [{name.lower(): value for name, value in record.items()} for record in preview_input(path)["records"]]
    default_record = {"number": 1, "site": "x", "sign": -1}
    assert records == [default_record] * 8 + [{"number": 2, "site": "y", "sign": 1}, default_record]


def test_a_data_file_of_iceberg_is_refused_without_its_metadata(tmp_path):
    table = pa.table({"n": [1, 2]})
    with pq.ParquetWriter(tmp_path / "0.parquet", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"iceberg.schema": '{"type": "struct", "fields": []}'})
    assert "0.parquet: this is a data file of an Iceberg table" in read_error(tmp_path)


def make_google_entry(reporter, port, byte_count, is_wrapped):
    connection = {"src_ip": "10.0.0.1", "dest_ip": "10.0.0.2", "src_port": port, "dest_port": 443, "protocol": 6}
    times = {"start_time": f"2026-01-05T00:00:0{len(reporter)}Z", "end_time": "2026-01-05T00:00:09Z"}
    payload = {"connection": connection, **times, "bytes_sent": byte_count, "packets_sent": 2, "reporter": reporter}
    return {"jsonPayload": payload} if is_wrapped else payload


def list_byte_counts(content, *options):
    document = preview_input(content, *options)
    assert "error" not in document, document
    return [record["bytes"] for record in document["records"]]


@pytest.mark.parametrize("is_wrapped", [True, False])
def test_a_google_flow_that_both_ends_report_needs_an_option(tmp_path, is_wrapped):
    entries = [("SRC", 1, 100), ("SRC", 1, 200), ("DEST", 2, 300), ("DEST", 1, 110)]
    lines = [format_lines(make_google_entry(*entry, is_wrapped)) for entry in entries]
    assert list_byte_counts("".join(lines[:3])) == [100, 200, 300]
    for index, line in enumerate(lines):
        (tmp_path / f"{index}.json").write_text(line)
    text = "".join(lines)
    for content in (text, tmp_path):
        assert "--skip-type DEST" in read_error(content) and "--store-type DEST" in read_error(content)
    assert list_byte_counts(text, "--skip-type=DEST") == [100, 200]
    assert list_byte_counts(text, "--store-type=DEST") == [100, 200, 300, 110]
    assert list_byte_counts(text, "--keep", "jsonPayload." * is_wrapped + "reporter") == [100, 200, 300, 110]


@pytest.mark.parametrize("is_wrapped", [True, False])
@pytest.mark.parametrize(
    "columns", [{}, {"dst_port": "u16"}, {"src_addr": "ip"}, {"src_addr": "ip", "dst_addr": "ip", "protocol": "u8"}]
)
def test_google_connections_are_compared_by_fields_that_the_schema_lacks(tmp_path, is_wrapped, columns):
    schema_path = tmp_path / "schema.json"
    columns = columns | {"bytes": "u64"}
    schema_path.write_text(json.dumps({"columns": [{"name": name, "type": kind} for name, kind in columns.items()]}))
    source_line = format_lines(make_google_entry("SRC", 1, 100, is_wrapped))
    changes = {"src_ip": "10.0.0.3", "dest_ip": "2001:db8::1", "src_port": 2, "dest_port": 80, "protocol": 17}
    for key, value in [*changes.items(), ("src_port", "1")]:
        entry = make_google_entry("DEST", 1, 200, is_wrapped)
        entry.get("jsonPayload", entry)["connection"][key] = value
        text = source_line + format_lines(entry)
        if value == "1":
            assert "--skip-type DEST" in read_error(text, "--schema", schema_path)
        else:
            assert list_byte_counts(text, "--schema", schema_path) == [100, 200]


def test_an_unnamed_zeek_log_of_only_long_open_connections_needs_an_option(tmp_path):
    rows = [make_connection(3, duration=600, conn_state="S1"), make_connection(5, duration=1800, proto="udp")]
    text = format_lines(*rows)
    assert "--store-type conn " in read_error(text) and "--skip-type conn_long" in read_error(text)
    expected_counts = list_byte_counts(format_lines(*(row | {"_path": "conn"} for row in rows)))
    assert list_byte_counts(text, "--store-type=conn") == expected_counts and len(expected_counts) == 2
    for name, options, counts in [("conn.log", [], expected_counts), ("conn_long.log", ["--skip-type=conn_long"], [])]:
        (tmp_path / name).write_text(text)
        assert list_byte_counts(tmp_path / name, *options) == counts
    for row in [make_connection(7, duration=900), make_connection(7, duration=599, conn_state="S1")]:
        assert len(list_byte_counts(format_lines(*rows, row))) == 3


@pytest.mark.parametrize(
    "pattern", ["00000-0-{}.parquet", "00012-345-{}-0-00001.parquet", "20260105_120000_00042_ab3de-{}.parquet"]
)
def test_a_data_file_of_iceberg_is_recognized_by_its_name_and_field_ids(tmp_path, pattern):
    name = pattern.format(uuid.UUID(int=1))
    schema = pa.schema([pa.field("n", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    pq.write_table(pa.table({"n": [1]}, schema), tmp_path / name, store_schema=False)
    assert "this is a data file of an Iceberg table" in read_error(tmp_path)
    (tmp_path / name).rename(tmp_path / f"part-{name}")
    pq.write_table(pa.table({"n": [2]}), tmp_path / name)
    assert read_rows(tmp_path) == ["2", "1"]


def test_a_comma_that_can_be_a_decimal_mark_needs_an_option():
    text = "r1 r2 1,5\nr2 r3 -2,25\n"
    assert list_options(read_error(text, "--no-header")) == [["--separator", ","], ["--separator", "space"]]
    assert "--decimal-comma" in read_error(text, "--no-header", "--separator=space")
    assert read_rows(text, "--no-header", "--decimal-comma") == ["r1,r2,1.5", "r2,r3,-2.25"]
    assert read_rows(text, "--no-header", "--separator=,") == ["r1 r2 1,5", "r2 r3 -2,25"]
    assert read_rows("name,count\n" + text) == ["r1 r2 1,5", "r2 r3 -2,25"]
    for row in ["Ann Lee,30", "core sw1,5"]:
        assert read_rows(f"{row}\n{row}\n", "--no-header") == [row, row]


@pytest.mark.parametrize("record_count", [1, 5000], ids=["early", "late"])
def test_a_collectors_record_without_a_kept_number_needs_an_option(record_count):
    row = {"time_received_ns": 1767571200 * 10**9, "src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "bytes": 15}
    text = format_lines(*[row | {"n": 7, "site": "a", "src_as": 1}] * record_count, row)
    message = read_error(text, "--keep=n")
    assert f'line {record_count + 1}, column "n", the key is absent' in message and "--optional n " in message
    document = preview_input(text, "--keep=n,site,src_as", "--optional=n")
    assert document["record_count"] == record_count + 1
    if record_count == 1:
        assert [(record["n"], record["site"]) for record in document["records"]] == [(7, "a"), (0, "")]
    assert "typo" in read_error(text, "--optional=typo")


@pytest.mark.parametrize("separator", ",;|\t ")
@pytest.mark.parametrize("line_end", ["\r\r\n", "\r\r\r\n"])
def test_no_carriage_return_of_a_line_ending_is_stored(separator, line_end):
    text = 'bytes,customer\n5,acme\n6,"globex"\n'.replace(",", separator).replace("\n", line_end)
    assert read_rows(text) == ["5,acme", "6,globex"]


@pytest.mark.parametrize(
    ("text", "expected_rows"),
    [
        ("\r\nStartDevice EndDevice\r\n----------- ---------\r\nsw1         sw2\r\n\r\n", ["sw1,sw2"]),
        ("src_device,dst_device\n------------,------------\nsw1,sw2\n", ["sw1,sw2"]),
        ("region,bytes\n------,-----\nnord,5\nsud,6\n", ["nord,5", "sud,6"]),
        ("src_device dst_device\n========== ==========\nsw1        sw2\n", ["sw1,sw2"]),
    ],
)
def test_the_underline_of_a_header_is_no_record(text, expected_rows):
    assert read_rows(text * 2, "--header") == expected_rows * 2
    assert preview_input(text, "--header")["skipped_rows"]["underline"] == 1


def test_the_underline_of_a_markdown_table_is_no_link():
    text = "| src_device | dst_device |\n|:---|---|\n| sw1 | sw2 |\n"
    assert preview_input(text)["record_count"] == 1


@pytest.mark.parametrize("padding_size", range(0, 45, 15))
def test_the_underline_of_a_wider_repeated_header_is_no_record(padding_size):
    text = "host site\n---- ----\nweb  paris\n" + "\n" * padding_size
    text += "host     site\n----     ----\ndatabase lyon\n" * 60_000
    assert preview_input(text, "--header")["record_count"] == 60_001


def test_an_underline_stays_with_a_header_whose_first_name_is_empty():
    header = ",host,b\n,----,---\n"
    text = header + "".join(f"x{index},h,c\n{header}" for index in range(120_000))
    assert preview_input(text, "--header")["record_count"] == 120_000


def test_an_underline_stays_with_a_wider_header_in_a_partition_directory(tmp_path):
    (directory := tmp_path / "collector_site=1").mkdir()
    rows = "".join(f"h{index},c\nhost ,site \n-----,-----\n" for index in range(200_000))
    (directory / "a.csv").write_text(f"host,site\n----,----\n{rows}")
    assert preview_input(tmp_path, "--header")["record_count"] == 200_000


@pytest.mark.parametrize("character", "-=")
def test_the_underline_of_a_short_name_is_no_record(character):
    text = "ip,device\n--,------\n10.0.0.1,r1\n".replace("-", character)
    assert read_rows(text, "--header") == ["10.0.0.1,r1"]


def test_a_short_run_of_equals_signs_is_a_value():
    assert read_rows("op,x\n===,=\nlt,y\n", "--header") == ["===,=", "lt,y"]


def test_dashes_that_underline_no_header_are_values():
    assert read_rows('host,site\n-,---\n"----","----"\nweb,paris\n') == ["-,---", "----,----", "web,paris"]
    assert read_rows("host,site\nweb,paris\n----,----\n") == ["web,paris", "----,----"]


@pytest.mark.parametrize("padding_size", range(0, 30, 10))
def test_an_underline_stays_with_its_header_at_the_end_of_a_chunk(padding_size):
    table = "host,site\n----,----\nweb,paris\n"
    assert preview_input(table + "\n" * padding_size + table * 60_000, "--header")["record_count"] == 60_001


def test_the_date_order_applies_to_dates_without_a_year():
    text = "time,n\n05/01 10:00:00,1\n"
    assert "--date-order" in read_error(text, "--year=2026")
    argus_text = "StartTime,SrcAddr,DstAddr,TotBytes\n05/01 10:00:00,10.0.0.1,10.0.0.2,1\n"
    for content, options, date in [
        (text, ["--date-order=dmy"], "2026-01-05"),
        (text, ["--date-order=mdy"], "2026-05-01"),
        (argus_text, ["--date-order=dmy"], "2026-01-05"),
        (argus_text, [], "2026-05-01"),
    ]:
        assert read_rows(content, "--year=2026", "--timezone=UTC", *options)[0].startswith(date)


@pytest.mark.parametrize("name", ["NULL", "null", "#N/A", "<NA>"])
def test_the_null_of_a_database_or_spreadsheet_is_no_device(name):
    assert read_rows(f"src_device,dst_device\nsw1,{name}\nsw2,{name}\nNA,EU\n") == ["NA,EU"]


@pytest.mark.parametrize("name", ["None", "nan"])
def test_the_missing_value_of_python_is_no_device(name):
    assert read_rows(f"src_device,dst_device\nsw1,{name}\n{name},sw2\nNAN,Nan\n") == ["NAN,Nan"]
