"""The threads of one part encode its fragments in parallel. run_checked_batch compares every row with the oracle."""

import numpy as np
import pytest
from support.data import build_table, generate_flows

from bench.oracle import FLOW_SCHEMA

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]
PAIR_SCHEMA = {"left": "u64", "right": "u64"}


def build_sort(name, **fields):
    return {"name": name, "kind": "sort", "dataset": "flows", "key": FLOW_KEY} | fields


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    cluster = start_module_cluster(2, "512MiB", thread_count=3)
    cluster.ingest_table("flows", generate_flows(400_000), FLOW_SCHEMA)
    # Each of 40 records has 2,000 insertions, where a splitter is likely to fall, and 10 or 2,100 retractions.
    insertions = np.repeat(np.arange(40), 2000)
    retractions = np.repeat(np.arange(40), np.where(np.isin(np.arange(40), [3, 7, 11, 39]), 2100, 10))
    values = np.concatenate([insertions, retractions])
    signs = np.concatenate([np.ones(len(insertions)), np.full(len(retractions), -1)])
    cluster.ingest_table("pairs", build_table(PAIR_SCHEMA, {"left": values, "right": values}, signs), PAIR_SCHEMA)
    return cluster


@pytest.fixture
def cluster(module_cluster):
    module_cluster.set_failpoint("sort.force_threads", "enable")
    module_cluster.set_failpoint("sort.force_fragments", "enable")
    yield module_cluster
    module_cluster.clear_failpoints()


@pytest.mark.parametrize("failpoint", [None, "sort.force_refinement", "sort.force_spill", "part.deny_fragment_memory"])
def test_fragments_keep_the_order_and_the_reports(cluster, failpoint):
    if failpoint:
        cluster.set_failpoint(failpoint, "enable")
    delay_path = cluster.set_failpoint("sort.before_fragment_commit", "once sleep 200")
    jobs = [
        build_sort("plain"),
        build_sort("tcp", where="protocol = 6"),
        build_sort("empty", where="protocol = 255"),
        build_sort("net", key=["protocol"], net=True),
        build_sort("unmatched", dataset="pairs", key=["right"], net=True, on_unmatched="keep"),
    ]
    reports = cluster.run_checked_batch(jobs)["jobs"]
    assert [report["state"] for report in reports] == ["succeeded"] * len(jobs)
    assert reports[-1]["result"]["unmatched_count"] == 400
    assert reports[-1]["result"]["unmatched_examples"] == [{"left": value, "right": value} for value in (3, 7, 11)]
    cluster.wait_for_failpoint(delay_path)


@pytest.mark.parametrize("failpoint", ["sort.before_fragment_commit", "part.before_write"])
def test_failed_fragment_restarts_its_part(cluster, failpoint):
    failpoint_path = cluster.set_failpoint(failpoint, "once error")
    assert cluster.run_checked_batch([build_sort("plain")])["jobs"][0]["state"] == "succeeded"
    cluster.wait_for_failpoint(failpoint_path)
