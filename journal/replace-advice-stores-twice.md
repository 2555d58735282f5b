# The advice around `--replace` stores records twice (US5, US14)

**Found by** a usage tester (a model).

**Symptom.** Following any of three errors gave 60 records instead of 30. The error for a late file of a batch had no
advice.

**Cause.** The errors advised a new batch ID, which turns off the check for repeated files.

**Fix.** They advise an ingest without a batch ID, which refuses files that a replacement has stored, or `dataset undo`,
or `--skip-stored`.

**Cost.** None.

**Test.** `test_the_remedy_for_a_removed_batch_stores_its_file_once` in `tests/test_ingest_file_rules.py`.
