# Retained batches exhaust a small leader (WK7, open)

**Found by** tester of the documented limits (a model). From about 11,500 retained batches, a 32 MiB leader runs out of memory,
and later restarts in a loop.

**Cause.** From reading: Admission does not count their summaries, and each start loads them all.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
