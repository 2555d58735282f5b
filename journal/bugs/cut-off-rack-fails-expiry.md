# One cut-off rack failed `dataset expire`

XS5, found by the tester of the storage fixes (a model). It was caused by making a rewrite wait for all its copies.

**Symptom.** With 12 workers in 3 racks, one rack reached only the leader. An expiry exited 1 after 121 s.

**Cause.** The commit waited until every worker of the rack had failed three tasks, and all were backing off at once. A group
tries one target at a time, each until its timeout, and two workers took turns, so larger racks never met that condition.

**Fix.** `ReplicaMap` also tracks consecutive failures by domain. A domain is failing once tasks have failed on three of its workers
(on both, if it has two), over at least 10 s, and none has succeeded there. Staged copies then go to other machines, and the commit
still waits for them. Within a domain, a staged copy goes to the worker with the fewest failures.
Undo, compaction and index flushes share this code.

**Cost.** Such an expiry still waits for about three timeouts, where 0.2.0 committed two copies in 3 s. Until the repair, the copies
are in two racks. That can also happen if three workers of a larger rack time out while its others are idle.

**Test.** `test_an_expiry_does_not_need_a_rack_that_is_cut_off` in `tests/test_copy_counts.py`, which also counts the copies at the commit.
