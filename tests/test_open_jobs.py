"""Open bugs of jobs and their plans."""

from support.commands import try_job
from support.links import ingest_links
from support.open_bugs import mark_open_bug, raise_as_bug
from test_round_budget import start_with_probed_sort_input


@mark_open_bug("`compact --net` drops the devices whose links are all down")
def test_a_net_compaction_keeps_the_isolated_devices(cluster):
    ingest_links(cluster, "links", [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)])
    cluster.run_command("dataset", "compact", "links", "--net")
    report = try_job(cluster, {"kind": "components", "dataset": "links"})
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["isolated_device_count"] == 2


@mark_open_bug("only a sort's sample shows whether it needs a size probe")
def test_the_plan_of_a_sort_includes_its_probe(start_cluster):
    cluster = start_with_probed_sort_input(start_cluster)
    jobs = [{"name": "sorted", "kind": "sort", "dataset": "t", "key": ["key"]}]
    (plan,) = cluster.run_json("plan", cluster.write_json({"jobs": jobs}))["jobs"]
    (report,) = cluster.run_batch(jobs)["jobs"]
    with raise_as_bug():
        assert report["rounds"]["used"] <= plan["rounds"]["planned"]
