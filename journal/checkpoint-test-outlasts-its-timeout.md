# The checkpoint test ran out of time under AddressSanitizer

**Found by** CI.

**Cause.** `test_no_change_is_lost_around_a_checkpoint` ingests until the leader starts a checkpoint, which takes 35 ingests. It allowed 120 s for all of them together.
Under AddressSanitizer, one takes 1.2 s at a load average of 110, and CI's host was slower still. The test measured the host, not the product.

**Fix.** The limit is now 100 ingests, each with the usual timeout. An unsanitized build used to get several hundred. The workload and the assertions are unchanged.
