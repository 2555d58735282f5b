# `dataset compact` waited for surplus copies, and blocked other commands

XS1, found by the tester of the storage fixes (a model). It was caused by the fix in [compact-leaves-work.md](compact-leaves-work.md).

**Symptom.** On a fully replicated cluster, `compact` exited 1 after 60 s, and an `undo` waited for it.

**Cause.** A group was deferred unless it had exactly its required holders. But a dead holder stays listed, and no copy is deleted
while a job runs. The waiting compaction kept exclusive use of its dataset.

**Fix.** Only a missing or running copy defers a group, and merges are formed by the holders that keep it. While a compaction waits,
`OperationRunner::yield_dataset` lets other requests run. It plans again afterwards, and fails if its dataset was dropped.

**Cost.** None. `compact` still fails after 60 s if a missing copy cannot be made.

**Tests.** In `tests/test_compaction.py`: `test_compaction_does_not_wait_for_surplus_copies`,
`test_a_waiting_compaction_does_not_block_an_undo`.
