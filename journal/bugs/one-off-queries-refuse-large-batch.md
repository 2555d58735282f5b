# Finished one-off queries make a capped leader refuse a large batch (YM4, open)

**Found by** the tester of the memory fixes (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, a batch of 480 jobs runs, also after 9,000 one-off queries. After 16,000 it is
refused, and the error names a cap of 64 MiB.

**Cause.** `check_batch_memory` counts all [retained batches](retained-batches-exhaust-small-leader.md). One-off queries are evicted
only when they exceed their own quota, never to admit a batch.

**No fix was attempted.** Admission would have to delete the oldest queries until the batch fits.

Expected failure: `small_leader: one_off_queries_leave_memory_for_a_large_batch`.
