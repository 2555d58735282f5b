# A ledger entry outlived its batch (review lead 9, NC3)

**Found by** the reviewer (a model), from reading. The core tester (a model) then saw such entries abort 388 of 400 jobs.

**Symptom.** A plan that opened a round after `batch cancel` and `batch delete` left a key in etcd, under the prefix that
a resumed batch with the same ID reads.

**Cause.** A batch ends when its jobs have outcomes, which can be before its plans' threads return.

**Fix.** The supervisor closes each ledger before the write that deletes it, and a closed ledger refuses to open a stage.
Ledger keys have the batch's instance ID, so keys that an earlier release leaked are never read.

**Also checked.** Only the supervisor writes checkpoints, and it stops at the batch's end.

**Cost.** None: an upgrade already aborts running batches.

**Test.** `test_cancelled_plan_writes_no_ledger_entry` in `tests/test_reused_run_ids.py`.
