# A new leader failed jobs whose cancellation had not been stored

**Found by** the core tester (a model), by reading.

**Symptom.** The leader dies while it cancels 16 of 17 sorts. The next one fails them with "the plan ended without a result".

**Cause.** A round whose jobs all have an outcome closes without reports, and the plan's next round stores that in the ledger. Another
thread stores the outcomes, possibly later. A new leader then resumed the jobs, and replayed their round without its reports.

**Fix.** `PlanRun::wait_for_round` closes such a round only once the outcomes or plan revisions of its jobs are durable.

**Cost.** The plan's other jobs wait for that etcd write.

**Test.** `round_budget: jobs_succeed_after_a_failover_that_discards_their_cancellation` failed without the fix. No test reproduces the
race with a revision.
