# Python's `run_query` failed at a failover after 60 s

CN11, found by the clients tester (a model).

**Symptom.** A query that had first reached a standby, and had then run for over 60 s, failed as soon as the leader crashed.

**Cause.** The standby's redirect started the timeout for finding a leader, and the time at the serving leader counted against it.

**Fix.** Each attempt counts for at most 6 s, the time in which a probe notices a silent coordinator. A query that ends every leader still fails.

**Cost.** None.

**Test.** `python_failover`.
