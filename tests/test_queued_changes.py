"""A change of a dataset that has waited for another one reads that one's result."""

import time

from support.commands import ingest_values
from support.failpoint_gate import FailpointGate
from support.links import ingest_links


def test_a_net_compaction_succeeds_behind_a_deletion(start_cluster):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(1000))
    for value in range(5):  # The compaction can arrive after the deletion has ended.
        gate = FailpointGate(cluster, "deletion.before_match")
        deletion = cluster.start_command("dataset", "delete", "t", "--where", f"value = {value}")
        gate.wait_for_thread()
        compaction = cluster.start_command("dataset", "compact", "t", "--net")
        time.sleep(1)
        cluster.set_failpoint("catalog.after_write", "once sleep 1000")
        gate.release_thread()
        cluster.finish_command(deletion)
        result = cluster.finish_command(compaction, expected_status=None)
        assert result.returncode == 0, result.stderr


def test_expiry_of_a_link_log_succeeds_beside_a_deletion(start_cluster):
    cluster = start_cluster()
    ingest_links(cluster, "links", [(day, day, day + 1, 1) for day in range(30)])
    for day in range(2, 22):
        deletion = cluster.start_command("dataset", "delete", "links", "--where", f"src_device = {day}")
        expiry = cluster.run_command(
            "dataset", "expire", "links", "--before", f"1970-01-{day:02}", expected_status=None
        )
        cluster.finish_command(deletion)
        assert expiry.returncode == 0, expiry.stderr
