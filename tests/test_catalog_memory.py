"""A capped leader refuses catalog growth that it could not checkpoint or load, and accepts deletions."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.commands import write_text
from support.storage import DAY_MS
from test_small_leader import count_leader_starts, parse_required_cap, restart_with_cap

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")

COLUMN_NAMES = [f"counter_{index}" for index in range(400)]


def write_wide_file(cluster, row_count, seed):
    generator = random.Random(seed)
    rows = [",".join(map(str, generator.choices(range(10**6), k=len(COLUMN_NAMES)))) for _ in range(row_count)]
    return write_text(cluster, "\n".join([",".join(COLUMN_NAMES), *rows, ""]))


def ingest_until_refused(cluster, dataset_names, row_count):
    """Return the number of stored ingests, and the arguments and the error of the refused one."""
    pid = cluster.get_pid("coordinator-0")

    def has_leader_failed():
        return read_process_state(pid) is None or count_leader_starts(cluster) > 1

    for index, name in enumerate(itertools.islice(dataset_names, 200)):
        arguments = ["ingest", name, write_wide_file(cluster, row_count, index)]
        process = cluster.start_command(*arguments)
        wait_until(lambda process=process: process.poll() is not None or has_leader_failed(), "the ingest ends")
        assert not has_leader_failed(), f"after {index} ingests"
        result = cluster.finish_command(process, expected_status=None)
        if result.returncode != 0:
            return index, arguments, result.stdout + result.stderr
    pytest.fail("no ingest was refused")


# The statistics of many rows compress less.
@pytest.mark.parametrize("row_count", [1, 500])
def test_ingests_into_a_wide_dataset_end_no_capped_leader(start_cluster, row_count):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    ingest_count, arguments, message = ingest_until_refused(cluster, itertools.repeat("counters"), row_count)
    assert ingest_count >= 16
    assert "catalog" in message
    cluster.run_command("ingest", "narrow", write_text(cluster, "value\n1\n"))

    restart_with_cap(cluster, "32MiB")
    report = cluster.run_batch([{"name": "count", "kind": "totals", "dataset": "counters"}])
    assert report["jobs"][0]["result"]["rows"] == [{"count": ingest_count * row_count}]
    cluster.run_command("dataset", "drop", "counters")
    wait_until(lambda: cluster.run_command(*arguments, expected_status=None).returncode == 0, "the drop frees memory")
    assert count_leader_starts(cluster) == 2


def test_a_refused_dataset_fits_the_cap_that_the_refusal_names(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    dataset_names = (f"counters_{index}" for index in itertools.count())
    ingest_count, arguments, message = ingest_until_refused(cluster, dataset_names, 1)
    assert len(cluster.run_json("dataset", "list")["datasets"]) == ingest_count
    restart_with_cap(cluster, parse_required_cap(message))
    cluster.run_command(*arguments)


def test_a_catalog_beyond_a_lowered_cap_refuses_a_column_and_can_be_dropped(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "36MiB"])
    ingest_until_refused(cluster, itertools.repeat("counters"), 1)
    restart_with_cap(cluster, "32MiB")
    arguments = ["dataset", "add-column", "counters", "added", "--type", "u64", "--default", "0"]
    assert "catalog" in cluster.run_command(*arguments, expected_status=1).stderr
    cluster.run_command("dataset", "drop", "counters")
    assert count_leader_starts(cluster) == 2


def write_daily_files(cluster, day_count):
    directory = cluster.create_path()
    cluster.run_command("generate", "--output", directory, "--records", 2000, "--links", 10)
    table = pq.read_table(next((directory / "flows").iterdir()))
    index, times = table.column_names.index("start_time"), table["start_time"]
    offsets = (pa.scalar(day * DAY_MS, pa.duration("ms")) for day in range(day_count))
    return [cluster.write_table(table.set_column(index, "start_time", pc.add(times, offset))) for offset in offsets]


def fill_catalog(cluster, dataset_count):
    """Return the number of datasets of 64 days before the first refusal or restart."""
    paths = write_daily_files(cluster, 64)
    for index in range(dataset_count):

        def ingest_file(path, dataset=f"flows_{index}"):
            return cluster.run_command("ingest", dataset, path, expected_status=None).returncode

        with ThreadPoolExecutor(4) as pool:
            if any(pool.map(ingest_file, paths)) or count_leader_starts(cluster) > 1:
                return index
    return dataset_count


def test_daily_flow_ingests_restart_no_capped_leader(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    dataset_count = fill_catalog(cluster, 40)
    assert count_leader_starts(cluster) == 1, f"after {dataset_count} datasets"
    assert 16 <= dataset_count < 40


def test_large_batches_beside_a_large_catalog_restart_no_capped_leader(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    assert fill_catalog(cluster, 20) == 20
    job = {"kind": "f2", "dataset": "flows_0", "key": ["src_addr"]}
    jobs = [job | {"name": f"job-{index}", "where": f"bytes > {index}"} for index in range(500)]

    def ingest_files(paths):  # They cause checkpoints.
        for path in paths:
            cluster.run_command("ingest", "later", path)

    with ThreadPoolExecutor(1) as pool:
        ingests = pool.submit(ingest_files, write_daily_files(cluster, 128))
        for job_count in itertools.cycle([500, 400, 100]):
            result = cluster.run_command("run", cluster.write_json({"jobs": jobs[:job_count]}), expected_status=None)
            assert result.returncode == 0 or (job_count > 100 and parse_required_cap(result.stderr)), result.stderr
            if job_count == 100 and ingests.done():
                break
        ingests.result()
    assert count_leader_starts(cluster) == 1
