# A stalled round took 0 s (PG1)

**Found by** the status page tester (a model). A job showed "running for 0.00 s" after 25 s.

**Cause.** A round without a finished scan had no start time, and reported the current time.

**Fix.** Until it has one, it starts when it was opened.

**Cost.** None.

**Test.** `test_a_stalled_batch` in `tests/test_status_page.py` failed without the fix.
