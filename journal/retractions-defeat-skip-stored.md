# `--skip-stored` cannot store a file with records and retractions (CN15)

**Found by** a clients tester (a model).

**Symptom.** The file was uploaded 100 times, and the command failed. A follower then stored nothing else.

**Cause.** The negated checksum covered the blocks that started with a retraction, so two reads of one file disagreed.

**Fix.** It is 0 unless it covers every record. The error for a file that keeps changing now names it.

**Cost.** None.

**Test.** `test_a_growing_file_has_records_and_retractions` in `tests/test_ingest_file_rules.py`.
