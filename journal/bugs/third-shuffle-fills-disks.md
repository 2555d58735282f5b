# A third shuffle fills disks that a batch used to fit (WJ2)

**Found by** tester of the job fixes (a model). After the fix for [skewed jobs](skewed-jobs-load-one-worker.md), the last of five
stored `distinct` jobs with `limit_per` aborted on four disks of 210 MiB.

**Cause.** Each job compared its shuffles with all free space, without the output of the others.

**Fix.** The jobs of a dataset that would each plan the third shuffle divide the free space equally for this choice.

**Failed attempt.** Dividing it among all `limit_per` jobs let ten small ones take a large one's load bound (WF2).

**Cost.** Such a batch takes the plan that can exceed the load bound sooner. Other jobs' output is still not counted.

**Test.** `test_jobs_that_share_small_disks_plan_no_third_shuffle` in `tests/test_load_bound.py`.
