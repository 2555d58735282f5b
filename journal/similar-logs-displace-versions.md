# Logs with the same first rows displace each other's versions (CN17)

**Found by** a clients tester (a model).

**Symptom.** A rotated log was stored twice.

**Cause.** A displaced version moved to a key of eight samples, where the next overwrote it.

**Fix.** It moves to a numbered list, whose keys are in the commit's guard. The sample keys of 0.4.0 are only read.

**Cost.** One entry per version. Concurrent ingests of files with one first record repeat their commit.

**Test.** `test_many_logs_with_the_same_first_rows_are_rotated` in `tests/test_ingest_file_rules.py`.
