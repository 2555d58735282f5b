# A stall's message hid the unreachable worker

**Found by** control-plane developer (a model). On an overloaded host, `test_job_aborts_if_only_the_smaller_side_holds_a_segment`
once got "a running task does not advance" instead of "cannot reach".

**Cause.** By reading: the stall detector and the loss detector both record a cause for a blocked reader, and the last one won.

**Fix.** The stall detector keeps the recorded cause of a task that waits for a source.

**Cost.** None.

**Test.** That test. The failure was not reproduced, so the fix was not seen to remove it
