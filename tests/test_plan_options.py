"""The site options of `tercet plan` on a running cluster, through Python and HTTP."""

import json

import pytest
from support.cluster import TERCET_PROGRAM
from support.http_api import send_request
from support.storage import build_sort_job, generate_rows, ingest_rows
from tercet import Client

MANIFEST = {"jobs": [build_sort_job("events")]}


def test_site_options_reach_the_planner(start_cluster):
    cluster = start_cluster(coordinator_count=1)
    ingest_rows(cluster, "events", generate_rows(1000, seed=1))
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    fields = {"rack_size": 2, "rack_bytes_per_second": 5e6, "export_to_worker_disks": True}
    _, text = send_request(cluster, "post", "/v1/plan", {"manifest": MANIFEST} | fields)
    python_plan = client.plan_batch(MANIFEST, rack_size=2, rack_bandwidth="5MB", export_to_worker_disks=True)
    for plan in (json.loads(text), python_plan):
        assert fields.items() <= plan["cluster"].items()
    for name, value in [("rack_size", 0), ("rack_size", 2**32), ("rack_size", None), ("export_to_worker_disks", "yes")]:
        status, text = send_request(cluster, "post", "/v1/plan", {"manifest": MANIFEST} | fields | {name: value})
        assert status == 400 and name in text

    where = "start_time >= '2026-01-05' and start_time < '2026-01-06'"
    manifest = {"jobs": [{"name": "day", "kind": "sort", "dataset": "flows", "key": ["bytes"], "where": where}]}
    plan = client.plan_batch(manifest, workers=10, bytes={"flows": "1TB"}, days=10)
    assert plan["io"]["storage_read_bytes"] == pytest.approx(1e11)
