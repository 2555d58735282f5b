# A repair test could kill a worker before it had reported its last copy

**Found by** test auditor (a model), by reading. With a delay of 400 ms after each segment's `rename` on `worker-3`,
`test_dead_worker_is_repaired_and_trimmed_on_return` timed out in 3 of 3 runs.

**Cause.** The test waited only for the files on disk. The leader replaces an unreported copy without a grace period, so it
counted fewer under-replicated segments than the dead worker had files.

**Fix.** The test also waits until the leader reports every copy. It then passes with that delay.

**Cost.** None.

**Test.** That test, in `tests/test_storage_replication.py`.
