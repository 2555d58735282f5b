"""Open bugs of jobs and their plans."""

from support.commands import try_job
from support.links import ingest_links
from support.open_bugs import mark_open_bug, raise_as_bug


@mark_open_bug("`compact --net` drops the devices whose links are all down")
def test_a_net_compaction_keeps_the_isolated_devices(cluster):
    ingest_links(cluster, "links", [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)])
    cluster.run_command("dataset", "compact", "links", "--net")
    report = try_job(cluster, {"kind": "components", "dataset": "links"})
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["isolated_device_count"] == 2
