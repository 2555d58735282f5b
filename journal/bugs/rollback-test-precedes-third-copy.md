# A rollback test can precede the third copy

**Found by** lead developer (a model). `test_a_recorder_that_was_down_for_long_still_witnesses_a_rollback` failed once. The
rollback was detected, but the recovered segment was unreadable.

**Cause.** The test rolled back two of three workers right after an acknowledgement, which promises only two copies.

**Fix.** It first waits for the third worker's copy and commit record. The other rollback tests wait, or roll back only one
holder.

**Cost.** None.

**Test.** That test, in `tests/test_etcd_continuity.py`.
