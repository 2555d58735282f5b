"""Damaged or ambiguous input is refused, or gives the intended records."""

import os

import pandas as pd
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from tercet import Client
from test_ingest_misreads import export_dataset, ingest_contents, read_records, write_files
from test_storage_safety import post_operation


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def get_refusal(cluster, *arguments):
    return cluster.run_command(*arguments, expected_status=2).stderr


@pytest.mark.parametrize(("codec", "extension"), [("gzip", ".gz"), ("zstd", ".zst")])
@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_a_truncated_compressed_part_is_refused(cluster, file_format, codec, extension):
    dataset, _ = ingest_contents(cluster, "n\n1\n2\n3\n", [])
    (path,) = export_dataset(cluster, dataset, "--key", "n", "--format", file_format).rglob("part-*")
    content, compressed_path = path.read_bytes(), path.with_name(path.name + extension)
    path.unlink()
    prefixes = [b"".join(content.splitlines(True)[:-1]), b""]
    complete = pa.compress(content, codec, asbytes=True)
    for damaged in [*(pa.compress(prefix, codec, asbytes=True) for prefix in prefixes), b"", complete[:-1]]:
        compressed_path.write_bytes(damaged)
        assert compressed_path.name in get_refusal(cluster, "ingest", f"{dataset}-copy", path.parent)
    compressed_path.write_bytes(complete)
    cluster.run_command("ingest", f"{dataset}-copy", path.parent)
    assert read_records(cluster, f"{dataset}-copy", ["n"]) == ["1", "2", "3"]


@pytest.mark.parametrize(
    ("first_row", "expected"),
    [
        ('b,"Paris, FR"', ["a", "a ", "b"]),
        ('b,"""Paris"", FR"', ["a", "a ", "b"]),
        ('"b, c",Paris', ["a", "a ", "b, c"]),
        ('"b", "Paris, FR"', ["a", "a", "b"]),
        ('b", Paris', ["a", "a", 'b"']),
    ],
)
def test_only_a_space_after_an_unquoted_separator_trims_other_strings(cluster, first_row, expected):
    schema = {"label": "string(16)", "site": "string(16)"}
    dataset, _ = ingest_contents(cluster, f"{first_row}\na ,Lyon\na,Nice\n", ["--no-header", schema])
    assert read_records(cluster, dataset, ["label"]) == expected


def test_an_undo_with_an_invalid_id_removes_only_its_ingest(cluster):
    latin1_id = os.fsdecode(b"caf\xe9")
    dataset, _ = ingest_contents(cluster, "n\n1\n", ["--batch-id", "caf\ufffd"])
    assert "error" in cluster.run_json("dataset", "undo", dataset, latin1_id, expected_status=None)
    cluster.run_json("ingest", dataset, write_files(cluster, "n\n2\n"), "--batch-id", latin1_id)
    cluster.run_command("dataset", "undo", dataset, latin1_id)
    for body in [{"batch_id_hex": "6"}, {"batch_id_hex": "xy"}, {"batch_id_hex": "61", "batch_id": "caf\ufffd"}]:
        assert post_operation(cluster, dataset, "undo", body)[0] == 400
    assert read_records(cluster, dataset, ["n"]) == ["1"]


def test_a_filter_with_invalid_bytes_is_refused(cluster):
    dataset, _ = ingest_contents(cluster, "site,n\ncaf\u00e9,1\n", [])
    assert "not UTF-8" in get_refusal(
        cluster, "distinct", dataset, "--key", "n", "--where", os.fsdecode(b"site = 'caf\xe9'")
    )


def test_an_index_with_the_name_of_another_column_is_refused(cluster):
    frame = pd.DataFrame({"port": [443, 443, 80]}).groupby("port").agg({"port": "count"})
    with pytest.raises(ValueError, match="the index 'port' differs"):
        Client(cluster.cluster_directory, TERCET_PROGRAM).ingest_table("ports", frame)


def test_an_index_that_repeats_a_column_is_stored_once(cluster):
    frame = pd.DataFrame({"port": [443, 80], "day": ["2026-01-05", "2026-01-06"], "host": pd.Categorical(["b", "a"])})
    frames = [frame.set_index(keys, drop=False) for keys in [*frame.columns, list(frame.columns)]]
    frames += [frame.set_index(pd.to_datetime(frame["day"], utc=is_utc)) for is_utc in (False, True)]
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    for index, indexed_frame in enumerate(frames):
        client.ingest_table(f"indexed-{index}", indexed_frame)
        columns = client.describe_dataset(f"indexed-{index}")["schema"]["columns"]
        assert [column["name"] for column in columns] == list(frame.columns)


def test_a_time_index_that_is_derived_from_its_column_is_ignored(cluster):
    times = pd.to_datetime(["2026-01-01 00:00:01", "2026-01-13 11:00:00"], utc=True)
    seconds = [int(time.timestamp()) for time in times]
    frame = pd.DataFrame(
        {"time": times, "s": seconds, "day": ["01/01/2026", "13/01/2026"], "date": [20260101, 20260113]}
    )
    frame["ms"] = frame.s * 1000
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    client.ingest_table("times", frame, batch_id="first")
    for index in [
        pd.to_datetime(frame.ms, unit="ms"),
        pd.to_datetime(frame.s, unit="s", utc=True).dt.tz_convert("-05:00"),
        pd.to_datetime(frame.s, unit="s").dt.to_period("M"),
        pd.to_datetime(frame.s, unit="s").dt.date,
        pd.to_datetime(frame.day, dayfirst=True),
        pd.to_datetime(frame.date, format="%Y%m%d"),
        frame.time.dt.floor("D"),
        frame.time.dt.floor("D").convert_dtypes(dtype_backend="pyarrow"),
        frame.time.dt.date,
        frame.time.dt.tz_localize(None),
        frame.time.dt.round("5min"),
        frame.time.dt.ceil("h"),
        frame.time.dt.tz_convert("Asia/Kathmandu").dt.tz_localize(None),
        frame.time.dt.tz_convert("America/Denver").dt.floor("D"),
        frame.time.dt.tz_convert("America/Denver").dt.date,
        frame.time.dt.tz_localize(None).dt.to_period("M").dt.to_timestamp(),
    ]:
        assert client.ingest_table("times", frame.set_index(index), batch_id="first")["duplicate"]
    with pytest.raises(ValueError, match="the index 'time' differs"):
        client.ingest_table("counts", frame.groupby("time").agg({"time": "count"}))


@pytest.mark.parametrize(
    ("time", "notation"), [("31122022", "DDMMYYYY"), ("05012023", "DDMMYYYY"), ("12312022", "MMDDYYYY")]
)
def test_a_date_that_ends_with_its_year_is_not_read_as_milliseconds(cluster, time, notation):
    dataset, _ = ingest_contents(cluster, "time,n\n2022-12-01T00:00:00Z,1\n2023-06-09T00:00:00Z,2\n", [])
    assert notation in get_refusal(cluster, "dataset", "expire", dataset, "--before", time)
    report = cluster.run_json("distinct", dataset, "--key", "n", "--where", f"time >= '{time}'", expected_status=None)
    assert notation in str(report)


@pytest.mark.parametrize("time", ["2023", "202301", "230105", "+20230105"])
def test_a_short_date_is_not_read_as_milliseconds(cluster, time):
    dataset, _ = ingest_contents(cluster, "time,n\n2022-12-01T00:00:00Z,1\n2023-01-09T00:00:00Z,2\n", [])
    assert "looks like YY" in get_refusal(cluster, "dataset", "expire", dataset, "--before", time)
    report = cluster.run_json("distinct", dataset, "--key", "n", "--where", f"time >= '{time}'", expected_status=None)
    assert "looks like YY" in str(report)
    for milliseconds, expected in [("1000", 0), ("1672531200000", 1)]:
        assert (
            cluster.run_json("dataset", "expire", dataset, "--before", milliseconds)["removed_record_count"] == expected
        )


START_TIMES = pd.DatetimeIndex(["2026-01-05 08:00:07", "2026-07-06 23:30:41"])
DAYS = START_TIMES.normalize()


@pytest.mark.parametrize(
    ("column", "index"),
    [
        (["morning", "evening"], DAYS),
        (["08:00", "23:30"], DAYS),
        ([2025, 2026], DAYS),
        (pd.to_timedelta([3, 4], unit="s"), START_TIMES),
        (DAYS, DAYS + pd.offsets.Day()),
        (DAYS.strftime("%Y-%m-%d"), START_TIMES),
        (START_TIMES, START_TIMES[::-1]),
        (START_TIMES, START_TIMES + pd.to_timedelta([3, 40], unit="s")),
        (START_TIMES.tz_localize("UTC"), START_TIMES.tz_localize("UTC") + pd.offsets.Hour()),
        (pd.DatetimeIndex([START_TIMES[0], None]), START_TIMES),
    ],
)
def test_a_time_index_with_the_name_of_an_unrelated_column_is_refused(cluster, column, index):
    frame = pd.DataFrame({"time": column}).set_index(index.rename("time"))
    with pytest.raises(ValueError, match="the index 'time' differs"):
        Client(cluster.cluster_directory, TERCET_PROGRAM).ingest_table("unrelated", frame)


def test_an_unrelated_index_is_stored_under_another_name_or_dropped(cluster):
    frame = pd.DataFrame({"time": ["morning", "evening"]}, DAYS.tz_localize("UTC").rename("time"))
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    client.ingest_table("renamed", frame.rename_axis("day"))
    expected = ["evening|2026-07-06T00:00:00.000Z", "morning|2026-01-05T00:00:00.000Z"]
    assert read_records(cluster, "renamed", ["time", "day"]) == expected
    client.ingest_table("dropped", frame.reset_index(drop=True))
    assert read_records(cluster, "dropped", ["time"]) == ["evening", "morning"]
