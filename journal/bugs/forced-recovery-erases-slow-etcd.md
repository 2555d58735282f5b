# `recover --force` emptied an intact etcd that was slow to start (QO5)

**Found by** an operations tester (a model). The etcd with the most recent log paused for 12 s, and batches and results were lost.
With the recorders still down, the datasets were lost too (QO5b).

**Cause.** The other members reported a missing process, for which `--force` replaces the logs.

**Fix.** They only wait while its supervisor answers, so the command waits too, and fails after 60 s without a change.

**Same mistake.** Supervisors that the command reached, but that could not reach each other, were emptied too. The command now refuses.

**Cost.** A member whose etcd hangs for good must be stopped before `--force` proceeds without it.

**Tests.** Both in `test_forced_recovery.py` failed without the fix.
`StartPolicyTest.NeverStartsWithoutAMoreRecentLogThatIsKnown` now expects `kDefer` instead of `kBlock`. Neither starts the member.
