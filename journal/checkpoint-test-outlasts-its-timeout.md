# The checkpoint test ran out of time under AddressSanitizer

**Found by** CI.

**Cause.** `test_no_change_is_lost_around_a_checkpoint` ingests until the leader starts a checkpoint, which takes 35 ingests. It allowed 120 s for all of them together.
Under AddressSanitizer, one takes 1.2 s at a load average of 110, and CI's host was slower still. The test measured the host, not the product.

**Fix.** The limit is now 100 ingests, each with the usual timeout. An unsanitized build used to get several hundred. The workload and the assertions are unchanged.

**The same kind elsewhere.** `test_a_batch_waits_past_its_stall_timeout_for_workers_of_its_version` had to fit nine commands into 11 stall timeouts of 5 s. Its stall timeout is now 20 s, and it still waits past it.
Both tests run first, beside 22 sanitized unit tests that compute for minutes, so `make sanitize` now runs half as many of those at once.
