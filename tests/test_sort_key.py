"""A dataset's sort key: its commands, and that no result depends on it."""

import ipaddress
import json

import numpy as np
import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM, Cluster, get_comparable_results
from support.data import build_table, generate_flows, load_nightly_jobs
from support.http_api import send_request
from support.storage import DAY_MS, SCHEMA, assert_dataset_equals, generate_rows, ingest_rows
from tercet import Client
from upgrade.archives import extract_archive
from upgrade.create_fixture import get_archive_path

from bench.values import FLOW_SCHEMA

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]


def get_sort_key(cluster, dataset):
    return cluster.run_json("dataset", "describe", dataset)["sort_key"]


def test_only_flows_have_a_default_sort_key(cluster):
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    flows = generate_flows(100)
    client.ingest_table("kept", flows.append_column("as", flows["exporter_id"]), schema="flow", keep=["as"])
    client.ingest_table("unordered", flows, schema="flow", sort_key="none")
    client.ingest_table("chosen", flows, schema="flow", sort_key=["dst_addr", "bytes"])
    ingest_rows(cluster, "other", generate_rows(10, seed=1))
    keys = [get_sort_key(cluster, dataset) for dataset in ("kept", "unordered", "chosen", "other")]
    assert keys == [FLOW_KEY, [], ["dst_addr", "bytes"], []]
    assert ",".join(FLOW_KEY) in cluster.run_command("dataset", "describe", "kept").stdout
    assert client.set_sort_key("kept", None) == {"sort_key": []}
    client.set_sort_key("unordered", ["exporter_id", "start_time"])
    assert [get_sort_key(cluster, dataset) for dataset in ("kept", "unordered")] == [[], ["exporter_id", "start_time"]]


def test_an_invalid_or_conflicting_sort_key_changes_nothing(cluster):
    tables = [generate_rows(10, seed) for seed in range(3)]
    assert "absent" in json.dumps(ingest_rows(cluster, "t", tables[0], "--sort-key", "absent", expected_status=2))
    cluster.run_command("dataset", "set-sort-key", "t", "value", expected_status=1)
    ingest_rows(cluster, "t", tables[0], "--sort-key", "value,time")
    ingest_rows(cluster, "t", tables[1], "--sort-key", "value,time")
    assert "set-sort-key" in json.dumps(ingest_rows(cluster, "t", tables[2], "--sort-key", "time", expected_status=2))
    for columns in ("absent", "time,time", "sign", ""):
        cluster.run_command("dataset", "set-sort-key", "t", columns, expected_status=2)
    for body in ({}, {"sort_key": "time"}, {"sort_key": [1]}):
        assert send_request(cluster, "post", "/v1/datasets/t/set-sort-key", body)[0] == 400
    assert get_sort_key(cluster, "t") == ["value", "time"]

    cluster.run_command("dataset", "set-sort-key", "t", "time")
    ingest_rows(cluster, "t", tables[2], "--sort-key", "time")
    assert_dataset_equals(cluster, "t", tables)


def measure_bytes_per_record(cluster, dataset):
    description = cluster.run_json("dataset", "describe", dataset)
    return description["size_bytes"] / description["record_count"]


def test_results_are_equal_for_any_sort_key(cluster):
    flows = generate_flows(240_000, seed=5)
    jobs = [job for job in load_nightly_jobs() if job["dataset"] == "flows"]
    jobs = jobs[:4] + jobs[12::16]
    results = []
    for dataset, keys in {
        "none": ["none"],
        "default": [",".join(FLOW_KEY)],
        "mixed": ["bytes", "none", "src_addr"],
    }.items():
        row_count = len(flows) // len(keys)
        for index, key in enumerate(keys):
            if index > 0:
                cluster.run_command("dataset", "set-sort-key", dataset, key)
            cluster.ingest_table(dataset, flows.slice(index * row_count, row_count), FLOW_SCHEMA, "--sort-key", key)
        results.append(get_comparable_results(cluster.run_checked_batch([job | {"dataset": dataset} for job in jobs])))
    assert results[0] == results[1] == results[2]
    assert measure_bytes_per_record(cluster, "default") < 0.9 * measure_bytes_per_record(cluster, "none")


@pytest.mark.parametrize("later_key", ["value", "time", "none"])
def test_compaction_orders_small_ingests_and_keeps_them_removable(cluster, later_key):
    dataset = f"compacted-{later_key}"
    base = generate_rows(60_000, seed=9, first_day=5)
    ingest_rows(cluster, dataset, base, "--sort-key", "value")
    base_size = cluster.run_json("dataset", "describe", dataset)["size_bytes"]
    # Every ingest has the same 2,000 values, which only an order across the ingests makes adjacent.
    values = np.random.default_rng(1).integers(0, 2**63, 2000)
    tables = [build_table(SCHEMA, {"time": np.full(2000, DAY_MS + index), "value": values}) for index in range(8)]
    for index, table in enumerate(tables):
        ingest_rows(cluster, dataset, table, "--batch-id", index)
    cluster.run_command("dataset", "compact", dataset)
    assert cluster.run_json("dataset", "describe", dataset)["size_bytes"] - base_size < 2 * 16_000

    cluster.run_command("dataset", "set-sort-key", dataset, later_key)
    for index in (5, 3):
        assert cluster.run_json("dataset", "undo", dataset, index)["removed_record_count"] == len(tables.pop(index))
    cluster.run_command("dataset", "expire", dataset, "--before", "1970-01-02T00:00:00.002Z")
    assert_dataset_equals(cluster, dataset, [base, *tables[2:]])
    ingest_rows(cluster, dataset, tables.pop(), "--retract")
    cluster.run_command("dataset", "compact", dataset, "--net")
    assert_dataset_equals(cluster, dataset, [base, *tables[2:]])


def test_segments_of_the_previous_release_mix_with_ordered_ones(tmp_path, request):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, get_archive_path("0.3.1", 1), 1)
    old_flows = cluster.tables["flows"] = pq.read_table(tmp_path / "flows.parquet")
    cluster.run_command("cluster", "up")
    assert get_sort_key(cluster, "flows") == FLOW_KEY
    new_flows = generate_flows(100_000, seed=6)
    for table in (new_flows[:300], new_flows[300:]):
        cluster.ingest_table("flows", table, FLOW_SCHEMA)
    filters = ["protocol >= 0"] + [
        f"{column} = '{ipaddress.IPv6Address(table[column][row].as_py())}'"
        for column in ("src_addr", "dst_addr")
        for table in (old_flows, new_flows)
        for row in (0, 1, -1, -2)
    ]
    jobs = [
        {"name": f"sort-{index}", "kind": "sort", "dataset": "flows", "key": FLOW_KEY, "where": where}
        for index, where in enumerate(filters)
    ]
    for job in jobs:
        cluster.run_checked_batch([job])
    cluster.run_command("dataset", "compact", "flows")
    cluster.run_checked_batch(jobs)
