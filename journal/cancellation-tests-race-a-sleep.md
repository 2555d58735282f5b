# Tests raced a failpoint's sleep

**Found by** CI under AddressSanitizer: in `test_cancelled_batch_leaves_no_scratch_files`, the batch succeeded before its cancellation.

**Cause.** The test delayed each task by 1 s, and a sanitized client on a loaded host takes longer to exit and to start again. The product was right.
`test_rerun_reads_the_same_snapshot_for_unsuccessful_jobs` had the same race with 3 s, and `test_corrupt_shuffle_files_are_recomputed` with 0.5 s.

**Failed attempts.** Commit bb1dcef6 raised the delay to 10 s, which only made the race rarer. A `FailpointBarrier` at the same failpoint,
`task.round.before_report`, timed out. That was no product bug: the barrier blocked the sample round's only task, and no scratch file exists before that task ends.

**Fix.** A barrier blocks the tasks until the test has cancelled the job or damaged the file. The two sorts get it only once their shuffle round has opened.
The assertions and the data are the same. With 25 s added before each cancellation, both cancellation tests pass, and their former versions fail.
Without its damage, the third test fails.

The first test's only scratch file was the sample round's saved output, since its shuffle stays in memory. A second case now cancels a sort that has shuffle files.

**Cost.** None.

**Tests.** Those three, in `tests/test_batches.py` and `tests/test_task_faults.py`.
