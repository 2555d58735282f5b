# `cluster decommission` aborted a running job

**Found by** the operations tester (a model), by reading, and reproduced by a developer (a model).

**Symptom.** A sort with `rounds: 2` has one part, which waits for its export. After the removal of that part's worker, the sort aborts
with "retries repeated its full shuffle 1 times". No stored data is lost.

**Cause.** A drain waited only for segments and commit records, and the scheduler ignored `is_draining`. So the removal cost a running
job as much as a crash.

**Fix.** A draining worker gets no tasks of rounds. The drain waits while it has a task or an undelivered output of a full shuffle
that has no spare round, or has used half of its retries. Scans are repeated without a charge.

**Rejected.** Waiting for every job would delay a drain for work that its budget can repeat. Exempting the repetition from the budget
would undercount retries.

**Cost.** Such a part without a client delays the drain until its job aborts, after ten stall timeouts, or is cancelled.

**Test.** `retry_charges: a_sort_without_a_spare_round_survives_a_decommission`.
