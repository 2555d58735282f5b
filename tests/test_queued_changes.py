"""A change of a dataset that has waited for another one reads that one's result."""

from support.links import ingest_links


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
