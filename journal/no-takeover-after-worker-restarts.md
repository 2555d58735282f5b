# No takeover after workers restart or die (WS1, WS2, open)

**Found by** tester of the standby's takeover (a model). No standby replaces a leader that most workers cannot reach, if those
workers restart meanwhile or half of all workers are dead.

**Cause.** From reading: A restarted worker reports `worker_count=0`, and dead workers count toward the majority.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
