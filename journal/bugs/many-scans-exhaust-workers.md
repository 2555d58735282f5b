# The scans of one batch exhausted the workers (RV9)

**Found by** the code review (a model).

**Symptom.** 2,500 `totals` jobs with long filters failed with "out of memory" on workers of 32 MiB.

**Cause.** Scans of a small dataset were all assigned at once, and each queued one holds its parameters and the batch's
filter outside every budget.

**Fix.** `ScanLimiter` holds scans back on the leader. Recoveries and stages that have started are exempt. An exception
in `execute_commands` now starts a new session instead of dropping commands, and one while an output is saved or loaded
no longer ends the worker (review leads 3 and 5).

**Cost.** A scan may wait on the leader for those of its priority or a higher one. Not measured.

**Test.** `tests/test_memory_limits.py`: `test_queued_scans_fit_the_smallest_workers`,
`test_a_failed_allocation_outside_a_task_loses_no_work`.
