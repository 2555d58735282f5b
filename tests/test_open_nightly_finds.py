"""Open bugs of incremental jobs and stored tables. Each test fails on its last assertion."""

import numpy as np
from support.open_bugs import mark_open_bug, raise_as_bug
from test_incremental_second_pass import ingest_day, make_job


@mark_open_bug("journal/one-crash-aborts-moved-deciles.md")
def test_moved_deciles_have_no_task_whose_loss_exceeds_the_budget(cluster):
    generator, jobs = np.random.default_rng(1), [make_job("deciles", percentiles=list(range(10, 100, 10)))]
    ingest_day(cluster, "deciles", 0, generator.integers(10**9, size=600_000))
    cluster.run_batch(jobs)
    ingest_day(cluster, "deciles", 1, generator.integers(4 * 10**8, size=200_000))
    (report,) = cluster.run_batch(jobs)["jobs"]
    task_counts = [entry["task_count"] for entry in report["round_details"] if entry["is_full_shuffle"]]
    with raise_as_bug():
        assert len(report["round_details"]) < report["rounds"]["budget"] or 1 not in task_counts
