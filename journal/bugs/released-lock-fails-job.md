# A released lock still failed its job (YV1)

**Found by** tester of the client fixes (a model). A job failed 30 s after a lock conflict, although the other export had ended
long before.

**Cause.** The client did not request the lock again.

**Fix.** It does so at the timeout, and only another conflict fails the job.

**Cost.** None.

**Test.** `test_a_lock_that_is_released_before_the_timeout_fails_no_job`.
