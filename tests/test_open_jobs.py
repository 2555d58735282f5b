"""Open bugs of valid jobs that fail, fail others, or have a wrong result after a net compaction."""

import numpy as np
import pytest
from support.commands import ingest_values, try_job, try_jobs, write_text
from support.data import build_table, generate_flows
from support.links import ingest_links
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import list_segment_files
from test_sort_windows import FLOW_KEY, build_sort

from bench.oracle import FLOW_SCHEMA


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    ingest_values(cluster, "t", range(1000))
    return cluster


@mark_open_bug("`compact --net` drops the devices whose links are all down")
def test_a_net_compaction_keeps_the_isolated_devices(cluster):
    ingest_links(cluster, "links", [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)])
    cluster.run_command("dataset", "compact", "links", "--net")
    report = try_job(cluster, {"kind": "components", "dataset": "links"})
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["isolated_device_count"] == 2


@mark_open_bug("`values` are not parsed as relative times")
def test_the_value_of_a_rank_may_be_a_relative_time(cluster):
    report = cluster.run_json("ranks", "t", "--column", "time", "--values", "today+3650d", expected_status=None)
    with raise_as_bug():
        assert "not a valid timestamp" not in str(report)
    assert report["jobs"][0]["result"]["ranks"][0]["less"] == 1000


@mark_open_bug("the filters of a shared scan are compiled together")
@pytest.mark.parametrize(
    "job",
    [
        {"kind": "distinct", "key": ["value"]},
        {"kind": "percentiles", "column": "value", "percentiles": [50]},
        {"kind": "sort", "key": ["value"]},
    ],
    ids=lambda job: job["kind"],
)
def test_a_lost_table_aborts_only_the_jobs_that_use_it(start_cluster, job):
    cluster = start_cluster()
    cluster.run_command("table", "put", "site", write_text(cluster, "key,label\n1,paris\n"))
    cluster.run_command("cluster", "wait")
    table_paths = list_segment_files(cluster)
    ingest_values(cluster, "t", range(1000))
    for path in table_paths:
        path.unlink()
    jobs = [
        job | {"dataset": "t", "name": "paris", "where": "site(value) = 'paris'"},
        job | {"dataset": "t", "name": "all"},
    ]
    report = cluster.run_json(
        "run", cluster.write_json({"stall_timeout_seconds": 5, "jobs": jobs}), expected_status=None
    )
    with raise_as_bug():
        assert "error" in report or report["jobs"][1]["state"] == "succeeded", report["jobs"][1]["error"]


@mark_open_bug("no check covers the memory of a components plan's filters")
def test_a_components_job_with_a_large_table_fails_no_other(start_cluster):
    cluster = start_cluster(2, "32MiB", thread_count=2)
    schema = {"src_device": "u32", "dst_device": "u32"}
    cluster.ingest_table(
        "links",
        build_table(
            schema, dict(zip(schema, np.random.default_rng(1).integers(0, 100_000, (2, 600_000)) * 7, strict=True))
        ),
        schema,
    )
    jobs = [{"name": "all", "kind": "components", "dataset": "links"}]
    for index in range(8):
        rows = "".join(f"{7 * key},site{key % (index + 2)}\n" for key in range(100_000))
        cluster.run_command("table", "put", f"inventory{index}", write_text(cluster, f"key,label\n{rows}"))
        jobs.append(jobs[0] | {"name": f"site{index}", "where": f"inventory{index}(src_device) = 'site0'"})
    reports = try_jobs(cluster, jobs)
    with raise_as_bug():
        assert {report["error"] for report in reports.values()} == {None}


@mark_open_bug("the bucket filters of round 2 exceed the share of the parameter limit that the planner leaves")
def test_a_heavy_hitters_job_with_a_large_filter_fails_no_other(start_cluster):
    cluster = start_cluster(2, thread_count=2)
    random, schema = np.random.default_rng(1), {"address": "ipv4", "site": "u32", "bytes": "u64"}
    columns = {"address": random.integers(0, 2**32, 600_000), "site": random.integers(0, 60_000, 600_000)}
    cluster.ingest_table(
        "flows", build_table(schema, columns | {"bytes": (random.pareto(1.5, 600_000) * 1000).astype(int)}), schema
    )
    prefixes = np.random.default_rng(1).choice(2**24, 160_000, replace=False).tolist()
    content = "prefix,label\n" + "".join(f"{bits >> 16}.{bits >> 8 & 255}.{bits & 255}.0/24,c0\n" for bits in prefixes)
    jobs = [
        {
            "name": "talkers",
            "kind": "heavy_hitters",
            "key": ["site"],
            "weight": "bytes",
            "phi": 4e-5,
            "where": "customer(address) != 'c0'",
        },
        {"name": "addresses", "kind": "distinct", "key": ["address"]},
    ]
    tables = {"customer": {"file": str(write_text(cluster, content))}}
    reports = try_jobs(cluster, [job | {"dataset": "flows"} for job in jobs], incremental=True, seed=1, tables=tables)
    with raise_as_bug():
        assert reports["addresses"]["state"] == "succeeded", reports["addresses"]["error"]
        assert reports["talkers"]["state"] in ("succeeded", "refused"), reports["talkers"]["error"]


@mark_open_bug("only an unfiltered sort in key windows verifies its input count")
def test_a_block_that_no_window_reads_fails_a_filtered_sort(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    for name in ("sort.force_windows", "bug.skip_window_block"):
        cluster.set_failpoint(name, "enable")
    report = try_job(cluster, build_sort("job", FLOW_KEY, where="packets != 7"), "--output", tmp_path / "output")
    assert report["state"] == "failed" or report["window_count"] > 1
    with raise_as_bug():
        assert report["state"] == "failed"
