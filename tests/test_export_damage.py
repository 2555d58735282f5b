"""A published file that is damaged, but keeps its size and modification time, is computed again."""

import os

import pytest
import test_incremental_sort
from support.exports import read_manifest
from support.failpoint_gate import FailpointGate
from test_incremental_sort import PLAIN_JOB

cluster = test_incremental_sort.cluster
create_nights = test_incremental_sort.create_nights
export_root = test_incremental_sort.export_root


def flip_digit_bit(path):
    """Change a digit in the second half of a CSV file."""
    status, content = path.stat(), bytearray(path.read_bytes())
    content[content.index(b"1", len(content) // 2)] = ord("9")
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("layout", ["client", "shared", "local"])
def test_a_night_replaces_only_the_damaged_file(create_nights, layout):
    nights = create_nights({"plain": PLAIN_JOB}, layout, "csv")
    nights.ingest_days([0, 1])
    nights.cluster.run_command(*nights.make_command())
    file_ids = nights.list_file_ids("plain")
    flip_digit_bit(nights.list_paths("plain")[0])
    nights.ingest_days([2])
    nights.run_night()
    assert len(file_ids - nights.list_file_ids("plain")) == 1


@pytest.mark.parametrize("layout", ["client", "shared", "local"])
@pytest.mark.parametrize("kind", ["plain", "partitioned", "incremental"])
def test_a_repair_replaces_a_damaged_file(create_nights, kind, layout):
    nights = create_nights({"sorted": PLAIN_JOB | {"incremental": kind == "incremental"}}, layout, "csv")
    if kind == "plain":
        del nights.jobs[0]["partition_by"]
    nights.ingest_days([0, 1])
    batch_id = nights.cluster.run_json(*nights.make_command())["batch_id"]

    def read_rows():
        return nights.read_rows(read_manifest(nights.get_directory("sorted")), nights.list_paths("sorted"))

    expected_rows = read_rows()
    for index in (0, -1):  # The second repair needs the hashes that the first has carried over.
        flip_digit_bit(nights.list_paths("sorted")[index])
        nights.cluster.run_command("batch", "repair", batch_id, *nights.options)
        assert read_rows().equals(expected_rows)


def test_a_sort_that_is_planned_again_replaces_a_damaged_file(cluster, create_nights):
    nights = create_nights({"net": test_incremental_sort.NET_JOB | {"on_unmatched": "drop"}}, format_name="csv")
    nights.ingest_days([0, 1])
    nights.ingest_rows(nights.generate_rows([0], 1), -1)
    cluster.run_command(*nights.make_command())
    damaged_path, *_, deleted_path = nights.list_paths("net")
    flip_digit_bit(damaged_path)
    damaged_content = damaged_path.read_bytes()
    nights.ingest_days([2])

    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_command(*nights.make_command())
    gate.wait_for_thread()
    deleted_path.unlink()
    gate.release_thread()
    cluster.finish_batch(process)
    damaged_paths = [path for path in nights.list_paths("net") if path.read_bytes() == damaged_content]
    assert not damaged_paths
