# The new summaries of a batch filled the disks (JO1)

**Found by** the jobs tester (a model).

**Symptom.** 60 incremental distinct counts filled disks that were a quarter full. Concurrent ingests failed, and the summaries of all datasets were evicted.

**Cause.** The limit on new summaries applies to one plan, and the planner had divided the jobs among eight.

**Fix.** The statistics of one dataset and priority [share one plan](selective-jobs-lose-shared-scan.md), and so one limit.

**Still open** for several plans, such as those of eight priorities. Summaries would have to be booked in the disk space ledger, which was not attempted.

**Tests.** `statistics_disk_space: a_large_batch_keeps_the_summaries_of_another_dataset`. Expected failure: `open_jobs: the_summaries_of_several_plans_fit_the_disks`.
