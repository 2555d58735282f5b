"""Merges of late rows stay within the client's 512 MiB and an exporter's `memory_bytes`."""

import contextlib
import json
import re
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
import test_object_storage
from support.cluster import is_sanitized_build, wait_until
from support.commands import read_log

from bench.minio import BUCKET

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer adds memory")
minio = test_object_storage.minio


def measure_peak_kibibytes(process):
    """Return the last VmHWM of `process` before it ends."""
    peaks = [0]

    def has_ended():
        with contextlib.suppress(OSError):
            peaks.extend(map(int, re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())))
        return process.poll() is not None

    wait_until(has_ended, "the command ends")
    return max(peaks)


def test_merges_in_a_bucket_keep_the_client_under_512_mib(minio, start_cluster):
    cluster = start_cluster(memory="512MiB")  # Its environment has the endpoint of `minio`.
    generator = np.random.default_rng(1)
    options = ["--key", "time", "--partition-by", "time/1d", "--incremental", "--output", f"s3://{BUCKET}/export"]
    for row_count in [2_400_000, 240_000]:
        times = 1_767_225_600_000 + generator.integers(16 * 86_400_000, size=row_count)
        columns = {"time": pa.array(times, pa.timestamp("ms", "UTC"))}
        columns |= {f"random_{index}": generator.integers(1 << 63, size=row_count) for index in range(4)}
        values = generator.integers(1 << 63, size=1 << 16)
        columns |= {f"repeated_{index}": values[generator.zipf(1.1, row_count) % len(values)] for index in range(10)}
        cluster.run_command("ingest", "events", cluster.write_table(pa.table(columns)))
        process = cluster.start_command("sort", "events", *options)
        peak_kibibytes = measure_peak_kibibytes(process)
        cluster.finish_command(process)
    assert peak_kibibytes < 512 << 10


def test_an_exporter_merges_within_its_cap(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=2, memory="512MiB", options=["--export-root", tmp_path / "exports"])
    exporter_ids = cluster.list_process_ids("exporter")
    for process_id in exporter_ids:
        path = cluster.cluster_directory / f"config/{process_id}.json"
        cluster.run_command("cluster", "stop", process_id)
        path.write_text(json.dumps(json.loads(path.read_text()) | {"memory_bytes": 256 << 20, "thread_count": 8}))
        cluster.start_process(process_id)
    generator = np.random.default_rng(1)
    values = generator.integers(1 << 63, size=1 << 16)
    options = ["--key", "time", "--partition-by", "time/1d", "--incremental", "--distributed"]
    for row_count in [3_200_000, 320_000]:
        times = 1_767_225_600_000 + generator.integers(32 * 86_400_000, size=row_count)
        columns = {"time": pa.array(times, pa.timestamp("ms", "UTC"))}
        columns |= {f"random_{index}": generator.integers(1 << 63, size=row_count) for index in range(2)}
        columns |= {f"repeated_{index}": values[generator.zipf(1.1, row_count) % len(values)] for index in range(22)}
        path = cluster.write_table(pa.table(columns))
        cluster.run_command("ingest", "events", path)
        path.unlink()
        (report,) = cluster.run_json("sort", "events", *options, "--output", tmp_path / "exports/night")["jobs"]
    assert report["result"]["record_count"] == 3_520_000
    assert not any("bad_alloc" in read_log(cluster, process_id) for process_id in exporter_ids)
