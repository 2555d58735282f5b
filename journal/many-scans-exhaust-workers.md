# The scans of one batch exhausted the workers (SC2, RV9)

**Found by** the scheduling tester and the code review (models).

**Symptom.** 5,000 `f2` jobs, or 2,500 `totals` jobs with long filters, ended workers of 32 MiB.

**Cause.** Scans of a small dataset were all assigned at once. Limiting the assignments fixed only RV9: the heap still
grew by about 32 KiB per finished scan, and one statistics round read hundreds of them.

**Fix.** `ScanLimiter` holds scans back on the leader, and statistics steps are divided into rounds of 16 to 128 scans.
An exception in `execute_commands` now starts a new session instead of dropping commands, and one while an output is
saved or loaded no longer ends the worker (review leads 3 and 5).

**Still open: SC2.** With both limits, a worker still had 532 open files and failed its attempts with "out of memory".
Not tried: letting `run_queries` wait for a round before it defines the scans of later ones.

**Cost.** Very large statistics batches write more ledger entries. No job uses more rounds.

**Test.** `tests/test_memory_limits.py`: `test_thousands_of_statistics_jobs_fit_the_smallest_workers`,
`test_a_failed_allocation_outside_a_task_loses_no_work`.
