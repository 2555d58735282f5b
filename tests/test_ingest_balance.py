"""An ingest gives each worker the same share, whatever the order of its segments' sizes."""

import time

import numpy as np
import pyarrow as pa
from support.storage import configure_storage, generate_rows, ingest_rows, list_groups

WORKER_COUNT = 5
SEGMENT_ROW_COUNT = 32_768
SEGMENT_COUNT = 4 * WORKER_COUNT
INGEST_COUNT = 20
WRITE_TIMEOUT_SECONDS = 2


def test_full_segments_of_similar_size_are_divided_equally(start_cluster):
    cluster = start_cluster(WORKER_COUNT)
    cluster.wait_until_healthy()
    random = np.random.default_rng(0)
    for index in range(INGEST_COUNT):
        limits = np.repeat(2 ** random.integers(56, 60, SEGMENT_COUNT), SEGMENT_ROW_COUNT)
        table = pa.table({"value": random.integers(limits).astype(np.uint64)})
        start_time = time.monotonic()
        cluster.ingest_table(f"values_{index}", table, {"value": "u64"}, "--replicas", 2, "--threads", 1)
        may_have_timed_out = time.monotonic() - start_time >= WRITE_TIMEOUT_SECONDS
        row_counts = np.zeros(WORKER_COUNT, int)
        for group in list_groups(cluster, f"values_{index}"):
            row_counts[group["workers"]] += group["record_count"]
        # A write that times out goes to another worker.
        assert may_have_timed_out or set(row_counts) == {2 * len(table) // WORKER_COUNT}


def test_copysets_with_the_same_workers_get_equal_shares(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.wait_until_healthy()
    configure_storage(cluster, groups_per_worker=1)
    table = generate_rows(800_000, seed=1)
    for dataset in ("a", "b", "c", "d"):
        ingest_rows(cluster, dataset, table)
        cluster.run_command("dataset", "compact", dataset)
        # Each of the four copysets has one group, with a quarter of the records and at most one more segment.
        assert max(group["record_count"] for group in list_groups(cluster, dataset)) < len(table) / 3
