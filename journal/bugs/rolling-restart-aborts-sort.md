# A rolling restart aborted a streaming sort

OP19, found by the operations tester (a model).

**Symptom.** `cluster restart` aborted a sort with `rounds: 2` whose client was paused. A sort with one part aborted with the
default budget too, since the part moved to the worker that restarted next.

**Cause.** Parts that waited for the exporter never survived a restart, so the restart repeated the whole shuffle.

**Fix.** In a full shuffle without a spare round, or after its first loss, parts wait in scratch files, and a restarted worker
serves them again. While the budget is low, the leader [waits for that worker](one-crash-aborts-components.md), and ignores an
exporter's read failure until the worker has been up for a heartbeat timeout.

**Rejected.** Saving parts on SIGTERM would not cover a crash.

**Cost.** Such parts are written to scratch space and read once. That includes every streaming sort with `rounds: 2`.

**Test.** `retry_charges: waiting_parts_survive_rolling_restarts`.
