"""Open bugs of work on disks that are partly full."""

from support.commands import ingest_random_values, try_job
from support.disks import limit_free_space, start_on_small_disks
from support.open_bugs import mark_open_bug, raise_as_bug

TOTALS_JOB = {"kind": "totals", "dataset": "t", "group_by": ["value"]}


@mark_open_bug("the space check omits the spills of a grouped job that keeps summaries")
def test_an_incremental_grouped_job_that_cannot_fit_is_refused(start_cluster, tmp_path):
    cluster = start_on_small_disks(start_cluster, 2, 96 << 20, memory="32MiB")
    ingest_random_values(cluster, "t", 900_000)  # A job with over a million groups keeps no summaries.
    cluster.wait_until_healthy()
    limit_free_space(cluster, 7_700_000)  # Enough for the shuffle, but not for its spills.
    report = try_job(
        cluster,
        TOTALS_JOB | {"order_by": "count", "limit": 1},
        "--output",
        tmp_path / "output",
        incremental=True,
        stall_timeout_seconds=5,
    )
    with raise_as_bug():
        assert report["state"] in ("succeeded", "refused"), report["error"]
