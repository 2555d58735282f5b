"""A dataset's sort key: its commands, and that no result depends on it."""

import json

from support.cluster import TERCET_PROGRAM
from support.data import generate_flows
from support.http_api import send_request
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from tercet import Client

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
