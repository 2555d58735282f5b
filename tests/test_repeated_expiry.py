"""A relative time means another time in each request."""

import json
import time

import pytest
from support.cluster import wait_until
from support.data import build_table
from support.http_api import send_request
from support.storage import SCHEMA, ingest_rows


def get_record_count(cluster):
    return cluster.run_json("dataset", "describe", "t")["record_count"]


def test_equal_relative_expiry_after_an_uncollected_one_removes_records(start_cluster):
    cluster = start_cluster()
    worker_ids = [f"worker-{index}" for index in range(3)]

    def send_expiry():
        return json.loads(send_request(cluster, "post", "/v1/datasets/t/expire", {"before": "now-1s"})[1])

    def ingest_times(times):
        ingest_rows(cluster, "t", build_table(SCHEMA, {"time": times, "value": range(len(times))}))

    # The records are on both sides of the bound, so the expiry needs a worker to rewrite their segment.
    start_ms = int(time.time() * 1000)
    ingest_times([start_ms - 10_000, start_ms + 1_800_000])
    cluster.pause_processes(worker_ids)
    response = send_expiry()
    for worker_id in worker_ids:
        cluster.resume_process(worker_id)
    if response != {"is_finished": False}:
        pytest.fail(f"the first expiry ended while all workers were paused: response={response}")
    wait_until(lambda: get_record_count(cluster) == 1, "the first expiry commits")
    ingest_ms = int(time.time() * 1000)
    ingest_times([ingest_ms] * 100)
    wait_until(lambda: time.time() * 1000 > ingest_ms + 2500, "the new records are below the bound")

    wait_until(lambda: send_expiry()["is_finished"], "the second expiry ends")

    assert get_record_count(cluster) == 1
