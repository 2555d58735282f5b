# A stalled batch was shown as running (PG7)

**Found by** the status page tester (a model). Its time left counted up, also in `run`.

**Cause.** Only the jobs' rows knew of the stall.

**Fix.** The batch's title and row count its stalled jobs, and `remaining_seconds` is null while a job is stalled.
The clients tester (a model) found that this covered only the selected batch. The list of batches now has `stalled_job_count`, which
the page and `batch list` show, and `batch show` prints each stalled job's reason.

**Cost.** None.

**Test.** `test_a_stalled_batch` in `tests/test_status_page.py` failed without the fix.
