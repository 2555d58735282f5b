# Concurrent plans leave a small leader at its cap (VE1)

**Found by** tester of the memory fixes (a model). After 12 clients had repeated `plan` for 8 s, a leader with a cap of 32 or 64
MiB refused or aborted small sorts until it was restarted.

**Cause.** The allocator keeps freed address space, which counts toward the cap, and each of its two arenas kept its own peak. The
failures to start a thread or to read a request were handled, so the leader never restarted.

**Fix.** A coordinator with a cap below 256 MiB has one arena. If freed heap takes a quarter of the usable memory, the leader restarts
itself when a plan's thread cannot start, or when another thread or an allocation fails while no batch runs.

**Failed attempts.** Restarting only when a thread cannot start passes the test. It misses a leader that drops each large request,
as one run without a fix showed. Restarting instead of refusing a new batch aborted a running one, with 30 clients at 32 MiB.

**Cost.** Such a restart is a failover for the running batches. The tester's script causes 5 to 9 restarts in each burst.
With 30 clients on a busy host, a 32 MiB leader completed 12 to 16% fewer batches, and restarted in 7 of 8 runs (WE4, since [fixed](burst-aborts-accepted-batches.md)).

**Test.** `test_a_batch_runs_after_concurrent_plans_have_fragmented_the_heap` in `tests/test_request_memory.py`, which failed 4 of
4 runs without the fix.
