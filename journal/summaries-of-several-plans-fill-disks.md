# The new summaries of a batch filled the disks (JO1)

**Found by** the jobs tester (a model).

**Symptom.** 60 incremental distinct counts filled disks that were a quarter full. Concurrent ingests failed, and the summaries of all datasets were evicted.

**Cause.** The limit on new summaries applies to one plan, and the planner had divided the jobs among eight.

**Fix.** The statistics of one dataset and priority [share one plan](selective-jobs-lose-shared-scan.md). For several plans, the leader counts the summaries that all plans write,
and a plan stops keeping any when those since its batch's start, with its next round's, would exceed the limit. That decision is stored in the ledger.
The planner cannot size sliced rounds, so each also [requests space](incremental-round-waits-for-lower-priority.md) for its input, and waits while other plans' rounds take the share. A plan finishes its own rounds before it waits, so waits form no cycle.

**Failed attempt.** Comparing only the bytes already written let one round pass the limit by its whole size, and 24 one-round jobs still filled the disks.
Exempting a batch's first round from the limit then filled them on the second night (RD2, found by the tester of the fixes, a model).

Without any exemption, the upper bound on a lone job's summaries kept it from ever having small ones (TS1, found by the last tester, a model). The bound now decides only once the measured
summaries, the new ones or the dataset's, take half of the limit.

That exemption let a lone job's two copies fill the disks beside its own shuffle, so the job aborted (TC1, found by a core tester, a model). It now also needs space for all copies of the
upper bound and twice the round's shuffle. A refusal by each holder below 15% was rejected: a worker does not know its capacity on a shared disk, and the spills need more than that.

**Cost.** A lone job whose upper bound exceeds a quarter of the free space keeps no summaries, even if they would be small. On tight disks, an incremental round can wait for another plan's. Grouped jobs and percentiles count toward the limit, but do not obey it.

**Not covered.** The limits compare totals. With two days on eight workers, a day's holders still filled enough to evict another dataset's summaries.
There, an incremental `heavy_hitters` job with `rounds: 1`, whose shuffle needed 76% of the free space, also aborted twice on one worker's full disk, where the plain job succeeded. By the estimate it kept no summaries; the cause was not found.

**Tests.** `statistics_disk_space: a_large_batch_keeps_the_summaries_of_another_dataset` with `the_summaries_of_several_plans_fit_the_disks` and `repeated_incremental_batches_fill_no_disk`, `a_lone_job_keeps_summaries_that_fit` and `a_lone_job_keeps_no_summaries_that_its_shuffle_leaves_no_space_for`.
`the_summaries_of_concurrent_batches_fit_the_disks` also passed before the fix, and guards the wait.
