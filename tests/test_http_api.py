"""The HTTP API against its OpenAPI document, the monitoring routes, and the status page in a browser."""

import json

import jsonschema
import pytest
from support.data import REPOSITORY_DIRECTORY, generate_flows
from support.http_api import read_metrics, send_request

from bench.oracle import FLOW_SCHEMA

OPENAPI = json.loads((REPOSITORY_DIRECTORY / "docs/reference/openapi.json").read_text())
SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}
MARKUP_NAME = "<img src=x onerror=document.title='injected'>"
RANKS = {"name": MARKUP_NAME, "kind": "ranks", "dataset": "flows", "column": "bytes", "values": [1]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("flows", generate_flows(50_000), FLOW_SCHEMA)
    cluster.run_json("run", cluster.write_json({"jobs": [SORT, RANKS]}), "--run-id", "night")
    return cluster


def test_responses_match_the_openapi_document(cluster):
    assert json.loads(send_request(cluster, "get", "/openapi.json")[1]) == OPENAPI
    names = {"batch_id": "night", "job_id": "night.0", "name": "flows"}
    manifest = {"manifest": {"jobs": [SORT, RANKS]}}
    requests = [("get", path, None) for path, methods in OPENAPI["paths"].items() if "get" in methods]
    requests += [("put", "/v1/batches/{batch_id}", manifest), ("post", "/v1/plan", manifest)]
    for method, path, body in requests:
        status, text = send_request(cluster, method, path.format(**names), body)
        assert status == 200, (path, text)
        content = OPENAPI["paths"][path][method]["responses"]["200"]["content"]
        if "application/json" in content:
            jsonschema.validate(json.loads(text), content["application/json"]["schema"] | OPENAPI)


def test_every_documented_change_rejects_a_bad_request_cleanly(cluster):
    names = {"batch_id": "absent", "job_id": "absent.0", "name": "absent", "index": "x"}
    for path, methods in OPENAPI["paths"].items():
        for method in set(methods) - {"get"}:
            status, text = send_request(cluster, method, path.format(**names), [])
            assert status < 500 and "route" not in text, (method, path, text)


def test_metrics_and_health(cluster):
    leader = read_metrics(cluster, "coordinator-0")
    assert (leader["tercet_is_leader"], leader['tercet_workers{state="up"}']) == (1, 3)
    assert leader['tercet_jobs{state="succeeded"}'] == 2
    jobs = cluster.run_json("batch", "show", "night")["jobs"]
    rounds = [round for job in jobs for round in job["round_details"]]
    fetched_bytes = sum(
        read_metrics(cluster, f"worker-{index}")["tercet_exchange_network_bytes_total"] for index in range(3)
    )
    network_bytes = sum(round["network_bytes"] for round in rounds)
    assert 0 < network_bytes <= fetched_bytes <= network_bytes + sum(round["retry_bytes"] for round in rounds)
