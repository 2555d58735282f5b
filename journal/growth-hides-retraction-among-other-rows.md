# A log's growth hides a retraction among other rows

**Found by** the ingest tester (a model).

**Symptom.** A log with the rows 1 and 2 is stored, retracted among other rows, stored in full, and grows to 4 rows. Its first batch is undone. The next growth exits with 0, and the net rows are 3, 4 and 5. After an exact retraction it is refused. 2 of 300 random histories showed it.

**Cause.** `has_enough_records` compares the retraction with the record count of the last version.

**Fix.** A retraction is compared with the version that preceded it.

**Cost.** None.

**Test.** `test_a_grown_log_omits_no_rows_that_an_undo_has_removed` in `tests/test_ingest_version_history.py`.
