"""Open bugs of jobs whose result a net compaction changes."""

from support.commands import try_job
from support.links import ingest_links
from support.open_bugs import mark_open_bug, raise_as_bug


@mark_open_bug("`compact --net` keeps the devices only of a link log")
def test_a_net_compaction_keeps_the_isolated_devices_of_other_columns(cluster):
    events = [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)]
    ingest_links(cluster, "peers", events, columns=("left", "right"))
    cluster.run_command("dataset", "compact", "peers", "--net")
    report = try_job(cluster, {"kind": "components", "dataset": "peers", "columns": ["left", "right"]})
    with raise_as_bug():
        assert report["state"] == "failed" or report["result"]["isolated_device_count"] == 2
