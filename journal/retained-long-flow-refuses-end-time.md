# Before finalize, one retained long flow makes bounds on `end_time` fail

**Found by** the expiry tester (a model).

**How it shows.** With 30 days of retention, a flow of today has `duration_ms` 2^32 - 1. `end_time >= 'today'` then fails, although no expired flow
lasted over a second. 0.4.0 answers correctly, and so does 0.4.1 after `cluster finalize`.

**Cause.** A profile of feature version 6 has no `expired_times`, so `list_affected_times` takes the longest duration of the whole dataset.

**Smallest fix.** Give the check the snapshot's `expired_times`, which covers only the oldest partitions, without storing it in the profile.

**Not done.** That fix was rejected on reading the code, and not built. A new leader plans a batch again from its stored profile, and the snapshot's
estimate changes with each purge, so a resumed batch could get other plans. The profile of version 6 has no field for the value.

**Test.** `test_a_retained_long_flow_does_not_refuse_a_job_before_finalize` in `tests/test_open_expiry_finds.py`.

**Open.**
