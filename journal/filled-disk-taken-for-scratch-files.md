# A test's filler was taken for scratch files

**Found by** the first run of the suite on a faster host. `test_an_incremental_grouped_job_succeeds_or_is_refused` had a job abort that it expected to be refused.

**Cause.** For one second after a batch, the leader counts space that the batch took as free, since the reports lag behind the deletion of its scratch files.
The test filled the disks and submitted its job within that second: the log has 0.93 s.

**Fix.** The test waits until `plan` shows the intended free space. Its assertions are unchanged.
The product is too: a disk that another program fills in that second has the effect of one that it fills just after the job's start.
