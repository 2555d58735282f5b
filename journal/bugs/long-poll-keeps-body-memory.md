# A long poll kept the memory for request bodies (YM1)

**Found by** tester of the leader's memory (a model). On a 32 MiB leader, two submissions of 150 KB with `wait_ms=30000` blocked
every request above 2 KiB for 30 s.

**Cause.** A request keeps its body's share while it waits, and the [fix for bursts](burst-aborts-accepted-batches.md) had lowered
the total.

**Fix.** Under a cap, a request with a body above 4 KiB waits at most 500 ms.

**Cost.** Its client polls again sooner.

**Test.** `test_a_long_poll_does_not_keep_the_memory_of_a_large_body`.
