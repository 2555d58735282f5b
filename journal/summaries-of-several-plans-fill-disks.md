# The new summaries of a batch filled the disks (JO1)

**Found by** the jobs tester (a model).

**Symptom.** 60 incremental distinct counts filled disks that were a quarter full. Concurrent ingests failed, and the summaries of all datasets were evicted.

**Cause.** The limit on new summaries applies to one plan, and the planner had divided the jobs among eight.

**Fix.** The statistics of one dataset and priority [share one plan](selective-jobs-lose-shared-scan.md). For several plans, the leader counts the summaries that all plans write,
and a plan stops keeping any when those since its batch's start, with its next round's, would exceed the limit. That decision is stored in the ledger.
The planner cannot size sliced rounds, so each also [requests space](incremental-round-waits-for-lower-priority.md) for its input, and waits while other plans' rounds take the share. A plan finishes its own rounds before it waits, so waits form no cycle.

**Failed attempt.** Comparing only the bytes already written let one round pass the limit by its whole size, and 24 one-round jobs still filled the disks.
Exempting a batch's first round from the limit then filled them on the second night (RD2, found by the tester of the fixes, a model).

**Cost.** A job whose new summaries alone exceed 15% of the free space keeps none. On tight disks, an incremental round can wait for another plan's. Grouped jobs and percentiles count toward the limit, but do not obey it.

**Tests.** `statistics_disk_space: a_large_batch_keeps_the_summaries_of_another_dataset` with `the_summaries_of_several_plans_fit_the_disks` and `repeated_incremental_batches_fill_no_disk`.
`the_summaries_of_concurrent_batches_fit_the_disks` also passed before the fix, and guards the wait.
