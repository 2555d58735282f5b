# The reports of a statistics plan exhausted the workers (SC2)

**Found by** the scheduling tester (a model).

**Symptom.** 5,000 `f2` jobs ended workers of 32 MiB.

**Cause.** A worker keeps each task's report until its stage is released. The plan divided these jobs into over 100
rounds with 0.5 MB of reports each, and released none of them.

**Fix.** The plan releases a round once the ledger has its reports, and keeps at most two rounds open. A round reads at
most 16 to 128 scans.

**Failed attempt.** Limiting only the assigned scans and their waiting outputs: the growth was mistaken for 32 KiB per
finished scan.

**Cost.** The rounds of a very large statistics batch overlap less. No job uses more rounds.

**Test.** `tests/test_memory_limits.py`: `test_thousands_of_statistics_jobs_fit_the_smallest_workers`.
