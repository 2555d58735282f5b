# An admitted batch ended every capped coordinator

XJ6, found by the scheduling check tester (a model). 1,500 filtered `f2` jobs passed admission under a cap of 64 MiB,
and all three coordinators exited in turn with "out of memory".

**Cause.** The estimate omits the workers' reports, here 16 KB per job. The scheduler kept every round's reports until
the plan ended, and a successor loaded all of them from the ledger at once.

**Fix.** A plan takes a round's reports from the scheduler, so they are freed once the ledger has stored them. A
successor reads them one round at a time. The estimate is unchanged, so no further batch is refused.

**Cost.** A successor reads a ledger entry again for each round whose reports it holds.

**Test.** `test_the_reports_of_many_rounds_fit_the_cap` in `tests/test_batch_admission.py`.

**The general case.** The estimate still omits the catalog, the reports of open rounds and what a plan derives from them.
A leader with an uncaught failed allocation, or one during a write to etcd, now executes itself again instead of exiting.
It passes the name of its largest batch, by the admission estimate, in its environment, which needs no allocation, disk
or etcd. As the leader, the new process abandons that batch. If a standby takes over first, it can fail once too. A kill
leaves no such record, so it aborts nothing. Without a running batch the process exits as before.

**Cost.** The largest batch need not be the one that took the memory. Each further failure then abandons the next.

**Tests.** `test_a_batch_that_exhausts_a_leaders_memory_ends_no_coordinator`, which injects the failed allocation, and
`test_repeated_kills_of_the_leader_abort_no_batch`.

**Rejected.** The reports' bound ignores filters, so adding it would refuse selective batches that fit. A count of
resumptions cannot tell a failed allocation from a kill.
