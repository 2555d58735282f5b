# Retries on a full disk used up the round budget

**Found by** CI, with [saved parts that filled the disks](saved-parts-and-samples-fill-disks.md). A job aborted within a second of a
disk becoming full, although its stall timeout was 60 s.

**Cause.** A task was retried every 50 ms. Each attempt read its input, which is charged, and failed at the same write.

**Fix.** An attempt that fails on a full disk reports the free space. If the retry budget is low, or after three such failures on one worker,
the stage's attempts fail before they read their input unless they find more space. Every byte that is read is still charged.

**Other places.** A stored part whose second copy finds no space is still retried once per heartbeat timeout. A job with one task and
no spare round still aborts at its first failure.

**Cost.** The measured space is too high if other tasks free theirs at that moment. The stage then waits for half of the stall timeout.

**Test.** `test_scratch_space.py::test_retries_on_full_disks_do_not_use_up_the_round_budget`
