# Two late requests for a bucket's lock fail a running export (open)

**Found by** the seeded test of bucket requests, in 3 of 20 schedules.

**Symptom.** An export without a competitor exits with status 1 and "another export is writing". The manifest still lists one whole export, and a repeat succeeds.

**Cause.** A late deletion of `_export.lock` removes the holder's lock. If an earlier client's late creation of the lock arrives before the holder restores it, the holder takes it for a competitor's.

**Fix left to try.** The holder takes back a lock whose owner has no claim object. A late write of that claim would still fail it.

**Test.** `test_late_requests_for_the_lock_fail_no_running_export` in `tests/test_bucket_schedules.py` is expected to fail. The seeded test there repeats such an export, makes all its other checks,
and then counts as an expected failure.
