# A follower whose clock is ahead reads unfinished files (CN20)

**Found by** a clients tester (a model).

**Symptom.** A half-written value was stored.

**Cause.** A file was finished if its change time was old by the follower's clock.

**Fix.** Only the time for which the follower has seen the same status counts.

**Cost.** A started follower waits one interval before it stores its backlog.

**Test.** `test_the_interval_starts_when_the_follower_sees_a_file` in `tests/test_ingest_follow_faults.py`.
