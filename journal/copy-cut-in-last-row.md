# A copy that ends within its last row is stored in full (CN7)

**Found by** a clients tester (a model).

**Symptom.** 999 rows were stored twice.

**Cause.** A file was the start of another only if it had fewer records.

**Fix.** It may have as many if its last one is unterminated and it has fewer bytes.

**Cost.** None.

**Test.** `test_a_copy_that_ends_within_its_last_row_is_refused` in `tests/test_ingest_file_rules.py`.
