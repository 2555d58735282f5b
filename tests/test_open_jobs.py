"""Open bugs of jobs and their plans."""

import pytest
from support.commands import read_log, try_job, try_jobs
from support.links import ingest_links
from support.open_bugs import mark_open_bug, raise_as_bug
from test_round_budget import start_with_probed_sort_input
from test_statistics_disk_space import (
    build_jobs,
    run_beside_other_summaries,
    run_many_percentiles,
    run_unselective_jobs,
    start_with_records,
)


@mark_open_bug("`compact --net` drops the devices whose links are all down")
def test_a_net_compaction_keeps_the_isolated_devices(cluster):
    ingest_links(cluster, "links", [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)])
    cluster.run_command("dataset", "compact", "links", "--net")
    report = try_job(cluster, {"kind": "components", "dataset": "links"})
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["isolated_device_count"] == 2


@mark_open_bug("no round counts the records that these jobs select before their full shuffle")
@pytest.mark.parametrize(
    "job",
    [
        {"kind": "components", "columns": ["flow", "bytes"]},
        {"kind": "heavy_hitters", "key": ["flow"], "phi": 0.01, "rounds": 1},
    ],
    ids=lambda job: job["kind"],
)
def test_filtered_full_shuffles_take_turns(start_cluster, job):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs, reports = run_unselective_jobs(cluster, job)
    with raise_as_bug():
        assert {report["error"] for report in reports.values()} == {None}
    assert try_jobs(cluster, jobs[-1:])["job23"]["result"] == reports["job23"]["result"]


@mark_open_bug("the limit on new summaries applies to each plan separately", is_strict=False)
def test_the_summaries_of_several_plans_fit_the_disks(start_cluster):
    cluster = start_with_records(start_cluster, "64MiB")
    jobs = [job | {"priority": index % 8} for index, job in enumerate(build_jobs("distinct", 60))]
    with raise_as_bug():
        assert run_beside_other_summaries(cluster, jobs)
        assert "No space left" not in read_log(cluster)


@mark_open_bug("only a sort's sample shows whether it needs a size probe")
def test_the_plan_of_a_sort_includes_its_probe(start_cluster):
    cluster = start_with_probed_sort_input(start_cluster)
    jobs = [{"name": "sorted", "kind": "sort", "dataset": "t", "key": ["key"]}]
    (plan,) = cluster.run_json("plan", cluster.write_json({"jobs": jobs}))["jobs"]
    (report,) = cluster.run_batch(jobs)["jobs"]
    with raise_as_bug():
        assert report["rounds"]["used"] <= plan["rounds"]["planned"]


@mark_open_bug("a series without a sample counts as 0 bytes of its group")
def test_many_filtered_percentiles_of_one_round_take_turns(start_cluster):
    _, reports = run_many_percentiles(start_with_records(start_cluster, "64MiB"), 1)
    with raise_as_bug():
        assert {report["error"] for report in reports.values()} == {None}
