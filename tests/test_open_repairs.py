"""Open bugs of `batch repair` and of distributed exports."""

import os

import numpy as np
from support.cluster import wait_until
from support.commands import ingest_values, try_command, try_finish_command
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug
from support.storage import list_segment_files


def count_staging_jobs(directory):
    return len({path.parent for path in directory.glob("*/_staging-*/[0-9]*-*-*")})


@mark_open_bug("the client waits for a silent exporter once for each job", is_strict=False)
def test_a_silent_exporter_delays_a_batch_only_once(start_cluster, tmp_path):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(memory="256MiB", options=["--export-root", tmp_path / "machines"])
    ingest_values(cluster, "t", np.arange(1_500_000) * 7919 % 1_000_003)
    jobs = [
        {"name": f"sort{index}", "kind": "sort", "dataset": "t", "key": ["value"], "where": f"value >= {index}"}
        for index in range(40)
    ]
    output_directory = tmp_path / "machines/output"
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": jobs}), "--output", output_directory, "--distributed"
    )
    wait_until(
        lambda: process.poll() is not None or count_staging_jobs(output_directory) >= 15,
        "15 jobs have staged parts",
        600,
        0.002,
    )
    cluster.pause_process("exporter-0")
    result = try_finish_command(process, 30)
    cluster.resume_process("exporter-0")
    with raise_as_bug():
        assert result.returncode == 0, result.stderr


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
