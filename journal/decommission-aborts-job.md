# `cluster decommission` can abort a running job (open)

**Found by** the operations tester (a model), by reading, and reproduced by a developer (a model).

**Symptom.** A sort with `rounds: 2` has one part, which waits for its export. After the removal of that part's worker, the sort aborts
with "retries repeated its full shuffle 1 times". No stored data is lost.

**Cause.** A drain waits only for segments and commit records, and the scheduler ignores `is_draining`. So the removal costs a running
job as much as a crash.

**No fix was attempted.** The scheduler would have to avoid draining workers, except to scan segments that only they hold, and the drain
would have to wait for their outputs. A part without a client could then delay it for ten stall timeouts.

Expected failure: `retry_charges: a_sort_without_a_spare_round_survives_a_decommission`.
