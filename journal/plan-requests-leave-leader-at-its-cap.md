# Concurrent plans leave a small leader at its cap (VE1, VE2, open)

**Found by** tester of the memory fixes (a model). After 12 clients had repeated `plan` for 8 s, a leader with a cap of 32 or 64
MiB refused or aborted small sorts until it was restarted, in 4 of 4 runs. In 1 of 21 runs it ran out of memory twice within a
second, and exited.

**Cause.** The allocator keeps its freed address space, which counts toward the cap. The failure to start a batch's thread is
handled, so the leader does not restart.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
