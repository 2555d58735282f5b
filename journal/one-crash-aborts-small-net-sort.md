# One crash aborted a small `net` sort with `limit` (TC3)

**Found by** a core tester (a model).

**Symptom.** Retractions cancelled the first candidates, so the job used all three rounds. With at most 100,000 records, one crash in its `shuffle` aborted it.

**Cause.** That round had one task, whose loss is charged as a whole shuffle.

**Fix.** Without a spare round it has at least three tasks, or one per thread of a smaller cluster, as [grouped jobs](one-crash-aborts-grouped-jobs.md) do.

**Cost.** Up to two more tasks in that round.

**Not covered.** A filter that selects one row still gives one task all bytes, as in [a selective grouped job](one-crash-aborts-selective-grouped-job.md).

**Test.** `last_round_faults: a_small_net_sort_with_a_limit_survives_one_crash`.
