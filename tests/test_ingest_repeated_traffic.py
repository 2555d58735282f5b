"""Rows that repeat the traffic of other rows, also of an earlier ingest, need an option. Other rows need none."""

import json
import random
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from support.cluster import wait_until
from support.commands import sum_column, try_command, write_text
from support.dry_run import read_error
from support.storage import list_segment_files, read_if_present
from test_ingest_misreads import format_lines
from test_ingest_readings import list_byte_counts, make_google_entry

START_SECONDS = 1767571200
ZEEK_ROW = {"ts": START_SECONDS, "uid": "CHhAvVGS1DHFjwGM9", "id.orig_h": "10.0.0.1", "id.orig_p": 40000}
ZEEK_ROW |= {"id.resp_h": "10.0.0.2", "id.resp_p": 443, "proto": "tcp", "duration": 900.0, "conn_state": "SF"}
ZEEK_ROW |= {"orig_pkts": 2, "orig_ip_bytes": 1000, "resp_pkts": 0, "resp_ip_bytes": 0}
RUNNING_FIELDS = {"duration": 60.0, "conn_state": "S1", "orig_ip_bytes": 800}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def dataset():
    return f"flows_{uuid.uuid4().hex[:8]}"


def format_google_entries(reporter, ports, byte_count):
    return format_lines(*(make_google_entry(reporter, port, byte_count, is_wrapped=True) for port in ports))


def format_suricata_event(event_type, byte_count, hour=0, **fields):
    time = datetime.fromtimestamp(START_SECONDS + 3600 * hour, UTC).isoformat()
    event = {"timestamp": time, "flow_id": 1, "event_type": event_type, "proto": "TCP", **fields}
    event |= {"src_ip": "192.0.2.1", "src_port": 40000, "dest_ip": "10.0.0.1", "dest_port": 443}
    counters = {"pkts_toserver": 2, "pkts_toclient": 0, "bytes_toserver": byte_count, "bytes_toclient": 0}
    counters = counters if event_type == "flow" else {"pkts": 2, "bytes": byte_count}
    return format_lines(event | {event_type: counters | {"start": time, "end": time}})


# Two reports of one flow: each one's text, byte count and type.
REPORTS = {
    "google": [(format_google_entries(name, [1], size), size, name) for name, size in [("SRC", 1000), ("DEST", 800)]],
    "zeek": [(format_lines(ZEEK_ROW), 1000, "conn"), (format_lines(ZEEK_ROW | RUNNING_FIELDS), 800, "conn")],
    "named_zeek": [
        (format_lines(ZEEK_ROW | {"_path": "conn"}), 1000, "conn"),
        (format_lines(ZEEK_ROW | RUNNING_FIELDS), 800, "conn"),
    ],
    "suricata": [(format_suricata_event(name, size), size, name) for name, size in [("flow", 1000), ("netflow", 800)]],
}


def try_ingest(cluster, dataset, text, *options):
    return try_command(cluster, "ingest", dataset, write_text(cluster, text, ".log"), *options)


def ingest_text(cluster, dataset, text, *options):
    result = try_ingest(cluster, dataset, text, *options)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(("step", "option"), [(1, "--batch-id=second"), (-1, "--skip-stored")])
@pytest.mark.parametrize("name", REPORTS)
def test_a_second_report_in_another_ingest_needs_an_option(cluster, dataset, name, step, option):
    (first_text, first_size, _), (text, _, row_type) = REPORTS[name][::step]
    ingest_text(cluster, dataset, first_text)
    result = try_ingest(cluster, dataset, text, option)
    assert result.returncode == 2 and "--store-type" in result.stderr and row_type in result.stderr, result.stderr
    assert sum_column(cluster, dataset, "bytes") == first_size
    ingest_text(cluster, dataset, text, option, "--store-type", row_type)
    assert sum_column(cluster, dataset, "bytes") == 1800


@pytest.mark.parametrize(
    ("name", "removal"),
    [(name, removal) for name in ("google", "zeek", "suricata") for removal in ("undo", "replace")]
    + [("google", "retract"), ("zeek", "retract")],
)
def test_a_removed_report_is_not_repeated(cluster, dataset, name, removal):
    (text, size, _), (first_text, _, _) = REPORTS[name]
    ingest_text(cluster, dataset, first_text, "--batch-id=first")
    if removal == "undo":
        cluster.run_command("dataset", "undo", dataset, "first")
    elif removal == "retract":
        ingest_text(cluster, dataset, first_text, "--retract")
    ingest_text(cluster, dataset, text, "--batch-id=second", *["--replace=first"] * (removal == "replace"))
    assert sum_column(cluster, dataset, "bytes") == size


@pytest.mark.parametrize(
    "texts",
    [
        [format_google_entries("SRC", [1, 2], 5), format_google_entries("DEST", [3], 5)],
        [format_google_entries("SRC", [1], 5), format_google_entries("SRC", [1], 10)],
        [format_lines(ZEEK_ROW | {"orig_ip_bytes": 5}), format_lines(ZEEK_ROW | {"uid": "C2", "orig_ip_bytes": 10})],
        [format_suricata_event("netflow", 5), format_suricata_event("flow", 10, hour=1)],
        [format_suricata_event("netflow", 5, host="a"), format_suricata_event("flow", 10, host="b")],
    ],
)
def test_separate_traffic_needs_no_option(cluster, dataset, texts):
    for text in texts:
        ingest_text(cluster, dataset, text)
    assert sum_column(cluster, dataset, "bytes") == 15


@pytest.mark.parametrize("option", ["--skip-stored", "--replicas=2"])
def test_one_of_two_concurrent_reports_is_stored(cluster, dataset, option):
    def ingest_event(event_type, hour):
        return try_ingest(cluster, dataset, format_suricata_event(event_type, 1 + len(event_type), hour), option)

    with ThreadPoolExecutor(2) as pool:
        for hour in range(5):
            results = pool.map(ingest_event, ["flow", "netflow"], [hour] * 2)
            assert sorted(result.returncode for result in results) == [0, 2]


@pytest.mark.parametrize("step", [1, -1])
def test_repeated_connections_are_found_in_logs_that_exceed_the_sample(cluster, dataset, step):
    generator = random.Random(1)
    rows = [ZEEK_ROW | {"uid": f"C{index}", "duration": generator.expovariate(0.1)} for index in range(20_000)]
    running_rows = [row | RUNNING_FIELDS for row in rows if row["duration"] > 60]
    short_rows = [row for row in rows[10_000:] if row["duration"] <= 60]
    zeek_texts = [format_lines(*short_rows, *running_rows), format_lines(*rows[:10_000])]
    google_texts = [
        format_google_entries("SRC", range(10_000), 5),
        format_google_entries("DEST", range(9000, 19_000), 5),
    ]
    for texts in (zeek_texts, google_texts):
        assert [try_ingest(cluster, dataset, text).returncode for text in texts[::step]] == [0, 2]


@pytest.mark.parametrize("is_separate", [True, False])
@pytest.mark.parametrize("name", ["google", "zeek"])
def test_a_row_with_a_negative_sign_removes_its_connection(cluster, dataset, name, is_separate):
    (text, size, _), (first_text, _, _) = REPORTS[name]
    retraction = format_lines(json.loads(first_text) | {"sign": -1})
    for content in [first_text, retraction, text] if is_separate else [first_text, retraction + text]:
        ingest_text(cluster, dataset, content)
    assert sum_column(cluster, dataset, "bytes") == size


def test_a_stored_row_does_not_repeat_itself_after_an_added_duration(cluster, dataset, tmp_path):
    path = tmp_path / "conn.log"
    path.write_text(format_lines(ZEEK_ROW))
    schema_path = cluster.write_schema({"start_time": "timestamp", "bytes": "u64"})
    cluster.run_command("ingest", dataset, path, "--skip-stored", "--schema", schema_path)
    cluster.run_command("dataset", "add-column", dataset, "duration_ms", "--type=u32", "--default=0")
    path.write_text(format_lines(ZEEK_ROW, ZEEK_ROW | {"uid": "C2", "orig_ip_bytes": 5}))
    cluster.run_command("ingest", dataset, path, "--skip-stored")
    assert sum_column(cluster, dataset, "bytes") == 1005


def test_the_samples_of_many_days_fit_a_small_leader(start_cluster):
    cluster = start_cluster(2, options=["--coordinator-memory", "32MiB"])
    rows = (ZEEK_ROW | {"uid": f"C{index}", "ts": START_SECONDS - 675 * index} for index in range(128_000))
    ingest_text(cluster, "flows", format_lines(*rows))


def test_the_samples_of_ten_datasets_leave_a_small_leaders_catalog(start_cluster):
    cluster = start_cluster(2, options=["--coordinator-memory", "32MiB"])
    rows = [ZEEK_ROW | {"uid": f"C{index}", "ts": START_SECONDS - 675 * index} for index in range(128 * 255)]
    path = write_text(cluster, format_lines(*rows), ".log")
    for index in range(10):
        # The leader flushes the samples in the background.
        wait_until(
            lambda name=f"sensor_{index}": try_command(cluster, "ingest", name, path).returncode == 0, "the ingest"
        )
    result = try_ingest(cluster, "sensor_0", format_lines(rows[1000] | RUNNING_FIELDS))
    assert result.returncode == 2 and "an earlier ingest" in result.stderr


def test_an_index_file_of_samples_stays_near_the_size_of_a_shard(start_cluster):
    cluster, sizes = start_cluster(2), {}
    cluster.run_command("storage", "configure", "index_buffer_entry_count=256")  # A shard may then take 1.5 MiB.
    rows = (ZEEK_ROW | {"uid": f"C{index}", "ts": START_SECONDS - 675 * index} for index in range(128 * 250))
    ingest_text(cluster, "flows", format_lines(*rows))

    def has_flushed_samples():
        for path in list_segment_files(cluster, "worker-0"):
            if (content := read_if_present(path) or b"").startswith(b"TCTIDX"):
                sizes[path] = len(content)
        return sum(sizes.values()) > 250 * 4096

    wait_until(has_flushed_samples, "the leader has flushed samples")
    assert max(sizes.values()) <= 2 << 20


def format_nfdump_rows(*rows):
    """Each of `rows` has an exporter, a protocol, and the in and out counters."""
    lines = [f"2026-01-05 00:00:00,10.0.0.1,10.0.0.2,{row}\n" for row in rows]
    return "firstSeen,srcAddr,dstAddr,exporterID,proto,packets,bytes,outPackets,outBytes\n" + "".join(lines)


def test_an_exporter_that_repeats_its_counters_needs_an_option():
    text = format_nfdump_rows("1,6,2,1000,2,1000", "1,17,1,70,1,70", "2,6,2,500,1,40")
    assert "--skip-type out" in read_error(text) and "--store-type out" in read_error(text)
    assert list_byte_counts(text, "--skip-type=out") == [1000, 70, 540]
    assert list_byte_counts(text, "--store-type=out") == [2000, 140, 540]
    assert list_byte_counts(text, "--map=bytes=bytes", "--map=packets=packets") == [1000, 70, 500]


@pytest.mark.parametrize(
    ("rows", "expected_counts"),
    [(["1,1,3,3000,3,3000", "1,6,1,40,1,40"], [6000, 80]), (["1,6,2,1000,2,1000", "1,17,1,70,1,90"], [2000, 160])],
    ids=["echo_and_reset", "one_symmetric_flow"],
)
def test_symmetric_traffic_needs_no_option(rows, expected_counts):
    assert list_byte_counts(format_nfdump_rows(*rows)) == expected_counts


@pytest.mark.parametrize("first_count", [0, 1], ids=["one_ingest", "two_ingests"])
@pytest.mark.parametrize(
    ("entries", "expected_byte_count"),
    [
        ([("SRC", 1000, 1), ("DEST", 1000, 1), ("SRC", 5, 1), ("SRC", 5, -1)], None),
        ([("SRC", 1000, 1), ("DEST", 1000, 1), ("SRC", 5, -1)], None),
        ([("SRC", 1000, 1), ("DEST", 1000, 1), ("DEST", 5, 1), ("DEST", 5, -1)], None),
        ([("SRC", 1000, 1), ("SRC", 1000, -1), ("DEST", 800, 1)], 800),
        ([("SRC", 1000, 1), ("SRC", 5, 1), ("SRC", 5, -1)], 1000),
    ],
)
def test_a_retracted_entry_does_not_hide_the_second_reporter(
    cluster, dataset, entries, expected_byte_count, first_count
):
    rows = [make_google_entry(name, 1, size, is_wrapped=True) | {"sign": sign} for name, size, sign in entries]
    if first_count > 0:
        ingest_text(cluster, dataset, format_lines(*rows[:first_count]))
    result = try_ingest(cluster, dataset, format_lines(*rows[first_count:]))
    if expected_byte_count is None:
        assert result.returncode == 2
        assert "would be stored twice" in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        assert sum_column(cluster, dataset, "bytes") == expected_byte_count
