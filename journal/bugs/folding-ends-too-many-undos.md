# Folding ended the undo of ingests that it had not folded (ST13, H9)

**Found by** the storage and history testers (models).

**Symptom.** After a compaction, an expiry that folded one ingest made all 70 irreversible.

**Cause.** The leader took the last ingest of each group that had any row below the watermark.

**Fix.** Each rewrite and assembly reports the last ingest that lost a row, and the leader takes their maximum.

**Also checked.** `compact --net` replaces every row of its snapshot, so its bound was exact.

**Cost.** One field in a task's result.

**Test.** `test_folding_a_merged_segment_keeps_the_undo_of_later_ingests` in `tests/test_retention_answers.py`.
