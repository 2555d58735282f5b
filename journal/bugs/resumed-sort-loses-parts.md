# A long stored sort had its finished parts quarantined after a leader change

**Found by** core tester (a model), by reading.

**Cause.** A new leader learns that an earlier leader's parts belong to a job only at the job's commit. After
`orphan_grace_seconds` it quarantined them, so the job had to compute them again.

**Fix.** No such part is collected while a resumed batch that can store output runs.

**Cost.** Real orphans stay on disk until those batches end.

**Test.** `test_grace_periods.py`: `a_resumed_sort_keeps_its_parts_beyond_the_orphan_grace_period`.
