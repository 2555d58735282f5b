# A slow name lookup fails the first recovery (YV4, open)

**Found by** tester of the client fixes (a model). While lookups of a lost host timed out, `recover --force` after a cold start
said that no metadata process answers. A repeat succeeded.

**Cause.** From reading: a starting supervisor resolves that name without a timeout, and was silent for 21 s.

**Fix.** None was tried.

**Cost.** None.

**Test.** The expected failure `test_a_forced_recovery_succeeds_while_lookups_of_a_lost_host_time_out`. It can pass on a slow
host.
