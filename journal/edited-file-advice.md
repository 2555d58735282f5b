# The advice for an edited file keeps the bad row (US6)

**Found by** a usage tester (a model).

**Symptom.** 31 records instead of 30, or 1 after a retraction.

**Cause.** The error had advice only for added rows, and ignored retractions.

**Fix.** It has one remedy each for corrected rows, added rows and a new file. The edit of a retracted file is stored.

**Cost.** None.

**Test.** `test_a_corrected_file_of_a_batch_of_two` in `tests/test_ingest_file_rules.py`.
