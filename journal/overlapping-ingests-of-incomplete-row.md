# Overlapping ingests store an incomplete row and its completion (LD5)

**Found by** a tester of recorded leads (a model).

**Symptom.** The dataset had both 15 and 1500.

**Cause.** The two guards had no key in common.

**Fix.** The guard has the path's key. The later ingest then compares its file again.

**Cost.** None.

**Test.** `test_overlapping_ingests_of_an_incomplete_row_store_one_record` in `tests/test_ingest_file_rules.py`.
