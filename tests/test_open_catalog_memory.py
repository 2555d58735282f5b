"""Open bug: ordinary flow datasets restart a capped leader before it refuses their growth."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from support.cluster import is_sanitized_build
from support.commands import try_finish_command
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import DAY_MS
from test_small_leader import count_leader_starts

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")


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
            return try_finish_command(cluster.start_command("ingest", dataset, path), 10).returncode

        with ThreadPoolExecutor(4) as pool:
            if any(pool.map(ingest_file, paths)) or count_leader_starts(cluster) > 1:
                return index
    return dataset_count


@mark_open_bug("the catalog check admits more flow datasets than a checkpoint has memory for", is_strict=False)
def test_daily_flow_ingests_restart_no_capped_leader(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    dataset_count = fill_catalog(cluster, 40)
    with raise_as_bug():
        assert count_leader_starts(cluster) == 1, f"after {dataset_count} datasets"
