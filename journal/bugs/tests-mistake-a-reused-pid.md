# Tests could mistake a reused PID for their own process

**Found by** test auditor (a model), by reading. No failure was traced to it.

**Cause.** With `pid_max` at 32,768, a loaded test host created 2,300 processes and threads per second, so PIDs wrapped within
15 s. `Cluster.get_pid` trusted a cached PID if any process or thread had it, so after a restart a signal could reach another
test's process. `test_a_rolling_restart_fails_no_job` required that no new PID equals an old one.

**Fix.** Both compare the PID together with the process's start time.

**Other places.** Waits for an exit still use a bare PID, which they check directly after the kill.

**Cost.** None.

**Test.** No new one. Every test that signals a process uses `get_pid`.
