# A change of an unused table discarded a job's kept work

**Found by** the incremental tester (a model): IC7.

**Symptom.** A batch's table `site` changed, and jobs on the column `site` scanned all records again.

**Cause.** `hash_job_fields` included each table whose name occurred anywhere in the fields' text.

**Fix.** It includes the tables of the [resolved terms](added-end-time-keeps-summaries.md) only. It has no cost.

**Test.** `test_a_changed_table_discards_only_the_work_of_its_lookups` in `tests/test_kept_work_identity.py`.
