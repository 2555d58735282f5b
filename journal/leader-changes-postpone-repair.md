# Leader changes postponed a repair without limit

**Found by** core tester (a model), by reading. With terms shorter than `repair_grace_seconds`, a dead worker's segments kept two copies.

**Cause.** Each leader measured an outage from its own start.

**Fix.** The worker's record in etcd holds the duration of its outage, and a new leader continues from it after giving the worker 5 s
to report. A duration needs no clock, and does not count the time for which the whole cluster was stopped.

**Not covered.** A worker that sends heartbeats but never completes its inventory still restarts the period. [Terms under 5 s](short-terms-postpone-repair.md) were fixed later.

**Cost.** Version 3 of the worker record appends one field; older records are read unchanged. While a worker is down, the leader
writes its record every 1 to 60 s.

**Test.** `test_grace_periods.py`: `leader_changes_do_not_postpone_a_repair`.
