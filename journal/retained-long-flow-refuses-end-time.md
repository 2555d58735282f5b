# Before finalize, one retained long flow makes bounds on `end_time` fail

**Found by** the expiry tester (a model).

**How it showed.** With 30 days of retention, a flow of today has `duration_ms` 2^32 - 1. `end_time >= 'today'` then failed, although no expired flow
lasted over a second. 0.4.0 answers correctly, and so did 0.4.1 after `cluster finalize`.

**Cause.** A profile of feature version 6 has no `expired_times`, so `list_affected_times` took the longest duration of the whole dataset.

**Rejected.** Giving the check the snapshot's estimate without storing it. That estimate changes with each purge, so a new leader could plan a batch differently.

**Fix.** The profile always has the snapshot's estimate, which samples the expired partitions and the oldest retained one. Below version 7, the planning inputs store it in their first line, after the
release's name. 0.4.0 skips that line, and plans another release's batch again in any case.

**Cost.** Before finalize, the estimate has the smaller sample that it has afterwards.

**Test.** `test_a_retained_long_flow_does_not_refuse_a_job_before_finalize` in `tests/test_expiry_secondary_times.py`.
