"""A command that omits `--format` and `--addresses` takes those of its batch, and never those of another."""

import shutil

import pytest
import test_export_remedies
from support.failpoint_gate import FailpointGate
from test_export_remedies import ROW_COUNT, SORT

night = test_export_remedies.night

ENCODINGS = {"parquet": [], "csv": ["--format", "csv"], "text": ["--addresses", "text"]}


def check_encoding(night, encoding, batch_id):
    night.check_exports(["sorted"], ".csv" if encoding == "csv" else ".parquet", batch_id)
    assert night.read_manifest("sorted").get("addresses") == ("text" if encoding == "text" else None)


@pytest.mark.parametrize("earlier, encoding", [("csv", "parquet"), ("parquet", "csv"), ("csv", "text")])
def test_the_rerun_of_a_batch_that_published_nothing_keeps_its_encoding(night, earlier, encoding):
    cluster = night.cluster
    cluster.run_command(*night.make_command({"sorted": SORT})[:2], *night.options, *ENCODINGS[earlier])
    command = night.make_command({"sorted": SORT | {"min_record_count": 2 * ROW_COUNT}})
    cluster.run_command(*command, *ENCODINGS[encoding], expected_status=1)
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    night.ingest_values(range(ROW_COUNT, 2 * ROW_COUNT))
    cluster.run_command("batch", "rerun", "night", "--current-data", "--run-id", "rerun", *night.options)
    check_encoding(night, encoding, "rerun")


def test_a_rerun_as_parquet_inherits_no_addresses_from_a_csv_batch(night):
    command = night.make_command({"sorted": SORT})
    night.cluster.run_command(*command, "--format", "csv", "--addresses", "text")
    shutil.rmtree("output")
    night.cluster.run_command("batch", "rerun", "night", "--all", "--format", "parquet", *night.options)
    assert night.read_manifest("sorted").get("addresses", "binary") == "binary"


def test_a_repair_without_any_manifest_keeps_the_encoding(night):
    night.cluster.run_command(*night.make_command({"sorted": SORT}), "--format", "csv")
    shutil.rmtree("output")
    night.cluster.run_command("batch", "repair", "night", *night.options)
    check_encoding(night, "csv", "night")


def test_batch_wait_continues_an_interrupted_export_in_its_encoding(night):
    gate = FailpointGate(night.cluster, "export.before_publish")
    process = night.cluster.start_command(*night.make_command({"sorted": SORT}), "--format", "csv")
    gate.wait_for_thread()
    process.kill()
    process.wait()
    gate.release_thread()
    night.cluster.run_command("batch", "wait", "night", *night.options)
    check_encoding(night, "csv", "night")
