"""Runs the tutorial's nightly script on recent days."""

import time
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
from support.daily_log import DAY_MS, get_reuse_counts
from support.data import REPOSITORY_DIRECTORY, generate_flows
from test_docs import read_examples, run_example, run_script

DAY_RECORD_COUNT = 3000
MAX_TEST_MS = 120_000


def generate_day_flows(day_index, seed):
    flows = generate_flows(DAY_RECORD_COUNT, seed)
    times = flows["start_time"].cast(pa.int64()).to_numpy() % DAY_MS + day_index * DAY_MS
    column = pa.array(times).cast(flows["start_time"].type)
    return flows.set_column(flows.schema.get_field_index("start_time"), "start_time", column)


def test_the_nightly_script_reuses_old_days_and_can_be_repeated(start_cluster):
    cluster = start_cluster(worker_count=2)
    # 'today' must not change during the test.
    today_index = int(time.time() * 1000 + MAX_TEST_MS) // DAY_MS
    time.sleep(max(0, today_index * DAY_MS / 1000 - time.time()))
    yesterday = f"{datetime.fromtimestamp((today_index - 1) * DAY_MS / 1000, UTC):%F}"
    for example in read_examples(REPOSITORY_DIRECTORY / "docs/guide/first-night.md"):
        if example.file_name:
            run_example(cluster, example)
    tables = {age: generate_day_flows(today_index - age, seed=age) for age in (31, 30, 2, 1)}
    for age in (31, 30, 2):
        cluster.ingest_files("flows", [cluster.write_table(tables[age])], "--schema", "flow")
    output_directory = cluster.directory / "month"
    report = cluster.run_json("run", cluster.directory / "month.json", "--output", output_directory, expected_status=1)
    assert [job["name"] for job in report["jobs"] if job["state"] != "succeeded"] == ["sources-yesterday"]

    spool_directory = cluster.directory / "spool" / yesterday
    spool_directory.mkdir(parents=True)
    pq.write_table(tables[1], spool_directory / "flows.parquet")
    expected_count = sum(tables[age]["sign"].to_numpy().sum() for age in (30, 2, 1))
    for _ in range(2):
        run_script(cluster, ["bash", "night.sh"])
        reuse_counts = get_reuse_counts(cluster.run_json("batch", "show", f"night-{yesterday}"))
        assert reuse_counts.pop("sources-yesterday") == (0, DAY_RECORD_COUNT)
        assert set(reuse_counts.values()) == {(2 * DAY_RECORD_COUNT, DAY_RECORD_COUNT)}
        paths = output_directory.glob("by-flow/*/*.parquet")
        assert sum(pq.read_metadata(path).num_rows for path in paths) == expected_count
        assert pq.read_metadata(cluster.directory / f"results-{yesterday}.parquet").num_rows > 0
        assert cluster.run_json("dataset", "describe", "flows")["record_count"] == 3 * DAY_RECORD_COUNT
