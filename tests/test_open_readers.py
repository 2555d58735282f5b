"""Open bugs of the readers of table formats, collectors' output and text files."""

import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.commands import sum_column, try_command, write_text
from support.dry_run import preview_input
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_misreads import format_lines
from test_ingest_repeated_traffic import RUNNING_FIELDS, ZEEK_ROW, format_google_entries

GOFLOW_ROW = {"time_received_ns": 1767571200 * 10**9, "src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "bytes": 15}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def dataset():
    return f"events_{uuid.uuid4().hex[:8]}"


def check_refusal_or_count(content, expected_count, *options):
    document = preview_input(content, *options)
    with raise_as_bug():
        assert "error" in document or document["record_count"] == expected_count, document["records"]


@mark_open_bug("the files equal plain Parquet files")
def test_the_superseded_and_renamed_files_of_an_iceberg_table_without_metadata_are_not_read(tmp_path):
    schema = pa.schema([pa.field("n", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    for values in ([1, 2, 3], [1, 2, 30]):  # An update has rewritten the file.
        path = tmp_path / f"{uuid.uuid4()}.parquet"
        pq.write_table(pa.table({"n": values}, schema), path, store_schema=False)
    check_refusal_or_count(tmp_path, 3)


# The files of each input describe 1,000 bytes of traffic.
REPEATED_TRAFFIC = {
    # Of each day, the dataset remembers the 128 longest Zeek connections, and the 128 Google ones with the lowest hash.
    "google_unsampled": [
        format_google_entries("SRC", range(2, 20_000), 0) + format_google_entries("SRC", [1], 1000),
        format_google_entries("DEST", [1], 1000),
    ],
    "zeek_unsampled": [
        format_lines(*(ZEEK_ROW | {"uid": f"C{index}", "orig_ip_bytes": 0} for index in range(128)))
        + format_lines(ZEEK_ROW | RUNNING_FIELDS),
        format_lines(ZEEK_ROW),
    ],
    "asa_update": [
        "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows\n"
        "2026-01-05 00:00:00.000,0.000,6,10.0.0.1,40000,10.0.0.2,443,1,800,1\n"
        "2026-01-05 00:00:00.000,0.000,6,10.0.0.1,40000,10.0.0.2,443,2,1000,1\n"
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
    check_refusal_or_bytes(cluster, dataset, [format_lines(GOFLOW_ROW | {"one_in": 100})], 1500)


@mark_open_bug("the row equals a collector's one sampled packet of 1,500 bytes")
def test_a_converted_export_is_not_scaled_again_in_another_schema(cluster, dataset):
    check_refusal_or_bytes(cluster, dataset, [format_lines(GOFLOW_ROW | {"bytes": 1500, "sampling_rate": 100})], 1500)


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


@mark_open_bug("text has no end marker")
@pytest.mark.parametrize("cut_bytes", [3, 5], ids=["within_the_last_field", "between_rows"])
def test_a_truncated_text_file_is_refused(cut_bytes):
    document = preview_input("n\n1500\n2500\n3500\n"[:-cut_bytes])
    with raise_as_bug():
        assert "error" in document or [record["n"] for record in document["records"]] == [1500, 2500, 3500]


@mark_open_bug("short runs of dashes or equals signs can also be values")
@pytest.mark.parametrize(
    "content",
    ["src_device | dst_device\n--- | ---\nr1 | r2\nr2 | r3\n", "id,device\n==,========\na,r1\nb,r2\n"],
    ids=["markdown_without_outer_bars", "uneven_equals_signs"],
)
def test_a_short_underline_is_no_record(content):
    check_refusal_or_count(content, 2, "--header")
