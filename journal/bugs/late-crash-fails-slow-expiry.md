# A crash after 60 s fails a slow expiry (WJ1)

**Found by** tester of the job fixes (a model). The slow worker was killed 66 s into an expiry, which exited with status 1 instead
of using another replica.

**Cause.** The timeout had passed during the first attempt, and forbade any other.

**Fix.** The end of a step's first attempt restarts the timeout.

**Cost.** None.

**Test.** `test_an_expiry_waits_for_a_rewrite_that_outlasts_its_timeout[True]` in `tests/test_slow_storage.py`.
