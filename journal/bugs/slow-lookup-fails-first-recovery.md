# A slow name lookup fails the first recovery (YV4)

**Found by** tester of the client fixes (a model). While lookups of a lost host timed out, `recover --force` after a cold start
said that no metadata process answers. A repeat succeeded.

**Cause.** From reading: a starting supervisor resolves that name without a timeout, and was silent for 21 s.

**Fix.** The check for a replaced machine waits 1 s for a coordinator's name, as long as for its answer. The lookup goes on, and the
next check uses its result.

**Cost.** If every lookup takes over 1 s, a replaced machine exits at a later check instead of before its start.

**Test.** `test_a_forced_recovery_succeeds_while_lookups_of_a_lost_host_time_out`.
