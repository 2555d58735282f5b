"""Open bugs of `batch repair`."""

import os

from support.commands import ingest_values, try_command
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.storage import list_segment_files


@mark_open_bug("only an export to local directories holds its snapshot")
def test_an_export_is_repaired_after_a_compaction(start_cluster, tmp_path):
    cluster, output_directory = start_cluster(), tmp_path / "output"
    for day in range(3):
        ingest_values(cluster, "t", range(1000), day)
    cluster.run_command("sort", "t", "--key", "value", "--run-id", "night", "--output", output_directory)
    segment_paths = list_segment_files(cluster)
    ingest_values(cluster, "t", [3000])
    cluster.run_command("dataset", "compact", "t")
    poll_until(lambda: not all(map(os.path.exists, segment_paths)), 15)
    next(output_directory.glob("sort/part-*")).unlink()
    result = try_command(cluster, "batch", "repair", "night", "--output", output_directory)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
