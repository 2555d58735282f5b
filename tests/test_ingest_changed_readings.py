"""A file that an earlier release has read with other values is not stored again."""

import time

import pytest
import test_ingest_before_finalize
from support.cluster import wait_until
from support.commands import try_command, write_text
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest_misreads import format_lines
from test_ingest_skip_stored import Spool

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster
FLOW = {"time_received_ns": 1767571200 * 10**9, "src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "bytes": 70}


@pytest.mark.parametrize("remedy", ["skip", "replace", "undo"])
def test_an_unchanged_file_is_not_stored_again_with_other_values(unfinalized_cluster, remedy):
    cluster = unfinalized_cluster
    path = write_text(cluster, format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 10}), ".json")
    # The registry records no status of a file that changed within the last 20 ms.
    wait_until(lambda: time.time() > path.stat().st_ctime + 0.1, "the file's status is settled")
    command = ["ingest", "reread", path, "--keep", "out_bytes"]

    def read_sums():
        (report,) = cluster.run_json("totals", "reread", "--sum", "out_bytes")["jobs"]
        (row,) = report["result"]["rows"]
        return row["count"], int(row["sum_out_bytes"])

    # Gives the records and the registry entry of release 0.4.0.
    cluster.run_command(*command, "--no-scale-column", "out_bytes", "--batch-id", "old")
    cluster.run_command("cluster", "finalize")
    result = try_command(cluster, *command)
    assert read_sums() == (1, 10)
    assert (result.returncode, "is now read with other values" in result.stderr) == (2, True)

    if remedy == "undo":
        cluster.run_command("dataset", "undo", "reread", "old")
    options = {"skip": ["--skip-stored"], "replace": ["--batch-id", "new", "--replace", "old"], "undo": []}
    cluster.run_command(*command, *options[remedy])
    assert read_sums() == (1, 10 if remedy == "skip" else 10_000)


@pytest.mark.parametrize("options", [[], ["--skip-stored"]], ids=["plain", "skip_stored"])
@pytest.mark.parametrize("change", ["touch", "rotate"])
def test_a_touched_or_rotated_file_is_not_stored_again_with_other_values(unfinalized_cluster, change, options):
    spool = Spool(unfinalized_cluster)
    path = spool.directory / "log.json"
    path.write_text(format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 10}))
    spool.run_ingest("--keep", "out_bytes", "--no-scale-column", "out_bytes")
    unfinalized_cluster.run_command("cluster", "finalize")
    if change == "rotate":
        path.rename(path.with_name("log-1.json"))
        path.write_text(format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 20}))
    path.touch()
    assert "is now read with other values, so nothing is stored; omit it" in spool.get_error(*options)
    if change == "rotate":
        path.with_name("log-1.json").unlink()
        assert spool.run_ingest(*options)["record_count"] == 1


def test_the_same_bytes_are_stored_with_another_constant(unfinalized_cluster):
    spool = Spool(unfinalized_cluster)
    schema_path = unfinalized_cluster.write_schema({"n": "u64", "day": "u8"})
    for day in (1, 2):
        spool.write_file("ports.csv", [7])
        spool.run_ingest("--schema", schema_path, "--set", f"day={day}")
    assert spool.read_values() == [7, 7]


@mark_open_bug("a file at another path is recognized only by its records")
def test_a_copy_is_not_stored_again_with_other_values(unfinalized_cluster):
    cluster = unfinalized_cluster
    text = format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 10})
    for options in (["--no-scale-column", "out_bytes"], ["--skip-stored"]):
        try_command(cluster, "ingest", "reread", write_text(cluster, text, ".json"), "--keep", "out_bytes", *options)
    record_count = cluster.run_json("dataset", "describe", "reread")["record_count"]
    with raise_as_bug():
        assert record_count == 1


def test_a_rotated_file_with_an_unchanged_constant_is_not_stored_again(unfinalized_cluster):
    spool, options = Spool(unfinalized_cluster), ["--set", "exporter_id=4"]
    path = spool.directory / "log.json"
    path.write_text(format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 10}))
    spool.run_ingest("--keep", "out_bytes", "--no-scale-column", "out_bytes", *options)
    unfinalized_cluster.run_command("cluster", "finalize")
    path.rename(path.with_name("log-1.json"))
    path.write_text(format_lines(FLOW | {"sampling_rate": 1000, "out_bytes": 20}))
    assert "is now read with other values" in spool.get_error("--skip-stored", *options)
