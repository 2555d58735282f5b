"""A job that cannot run fails no other job of its plan or scan."""

import re

import numpy as np
import pytest
from support.commands import read_log, try_jobs, write_text
from support.data import build_table
from support.failpoint_gate import FailpointGate
from support.storage import list_segment_files

SCHEMA = {"value": "u64", "noise": "u64"}


def start_with_lost_table(start_cluster, record_count, **options):
    """Return a cluster with the dataset "t", whose table "site" has no copy."""
    cluster = start_cluster(2, **options)
    cluster.run_command("table", "put", "site", write_text(cluster, "key,label\n1,paris\n"))
    cluster.run_command("cluster", "wait")
    table_paths = list_segment_files(cluster)
    noise = np.random.default_rng(1).integers(0, 2**63, record_count)
    cluster.ingest_table("t", build_table(SCHEMA, {"value": np.arange(record_count) % 1000, "noise": noise}), SCHEMA)
    for path in table_paths:
        path.unlink()
    return cluster


def build_jobs(job):
    job = job | {"dataset": "t"}
    return [job | {"name": "all"}, job | {"name": "paris", "where": "site(value) = 'paris'"}]


def check_only_table_user_is_aborted(cluster, jobs, report, output_directory=None):
    assert [job["state"] for job in report["jobs"]] == ["succeeded", "aborted"], report
    assert "a stored table cannot be read" in report["jobs"][1]["error"]
    cluster.oracle.check_batch(jobs[:1], {"jobs": report["jobs"][:1]}, output_directory)


@pytest.mark.parametrize("record_count", [1000, 2_500_000], ids=["own_scans", "shared_scans"])
@pytest.mark.parametrize(
    "job",
    [
        {"kind": "distinct", "key": ["value"]},
        {"kind": "percentiles", "column": "value", "percentiles": [50]},
        {"kind": "sort", "key": ["value"]},
    ],
    ids=lambda job: job["kind"],
)
def test_a_lost_table_aborts_only_the_jobs_that_use_it(start_cluster, job, record_count):
    cluster = start_with_lost_table(start_cluster, record_count, memory="256MiB")
    jobs, directory = build_jobs(job), cluster.create_path()
    manifest_path = cluster.write_json({"stall_timeout_seconds": 5, "jobs": jobs})
    report = cluster.run_json("run", manifest_path, "--output", directory, expected_status=None)
    check_only_table_user_is_aborted(cluster, jobs, report, directory)


def test_jobs_with_the_same_stored_tables_stay_in_one_plan(start_cluster):
    cluster = start_with_lost_table(start_cluster, 1000, options=["--coordinator-memory", "128MiB"])
    cluster.run_command("table", "put", "new_site", write_text(cluster, "key,label\n2,paris\n"))
    fields_by_group = {
        "lost_filter": {"where": "site(value) = 'paris'"},
        "lost_key": {"key": ["site(value)"]},
        "kept_filter": {"where": "new_site(value) = 'paris'"},
        "kept_key": {"key": ["new_site(value)"]},
        "plain": {},
    }
    job = {"dataset": "t", "kind": "distinct", "key": ["value"]}
    jobs = [
        job | fields | {"name": f"{group}{index}", "seed": index}
        for index in range(20)
        for group, fields in fields_by_group.items()
    ]
    for name, report in try_jobs(cluster, jobs, stall_timeout_seconds=5).items():
        assert report["state"] == ("aborted" if name.startswith("lost") else "succeeded"), report
    job_counts = [int(count) for count in re.findall(r"plans_revised \S+ job_count=(\d+)", read_log(cluster))]
    assert job_counts
    assert min(job_counts) > 1, job_counts


def test_a_new_leader_keeps_separated_jobs_apart(start_cluster):
    cluster = start_with_lost_table(start_cluster, 1000, coordinator_count=3)
    jobs, leader_id = build_jobs({"kind": "distinct", "key": ["value"]}), cluster.wait_for_leader()
    gate = FailpointGate(cluster, "batch.after_revision")
    process = cluster.start_command("run", cluster.write_json({"stall_timeout_seconds": 8, "jobs": jobs}), "--json")
    gate.wait_for_thread()
    cluster.kill_process(leader_id)
    gate.release_thread()
    check_only_table_user_is_aborted(cluster, jobs, cluster.finish_batch(process, expected_status=None))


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
    assert {report["error"] for report in reports.values()} == {None}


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
    assert reports["addresses"]["state"] == "succeeded", reports["addresses"]["error"]
    assert reports["talkers"]["state"] == "succeeded", reports["talkers"]["error"]
