# After a deletion and a log cleanup, the appends of an unpartitioned Delta table can be refused

**Found by** the tester of the last fixes (a model).

**Symptom.** An unpartitioned table appends three times, each followed by `--skip-stored`. It deletes the oldest file's rows, writes a checkpoint, cleans up its log,
and appends new rows. The ingest fails with "cannot verify", also after the next cleanup. 0.4.0 stores the rows.

**Cause, by reading.** Since [that deletion is noticed](delta-oldest-deletion-ignored.md), `remove_file` records it without column ranges, so no later file is shown to differ.

**Fix.** Later files are compared with such a file by their records. If it still exists, it is read; beyond a million records, a uniform sample is kept.
If it is vacuumed, the registry's 14 remembered records decide, as for an edited file.

**Rejected.** The footer's statistics are gone after a vacuum. Ranges in the registry would not cover the files that 0.4.0 stored.

**Cost.** While the deletion is at or before the log's oldest checkpoint, an ingest with new files reads the deleted ones, and the new ones once more.
A reload of a fraction f of a vacuumed file's rows is then missed with probability (1 - f)^14. One cleanup later, any such reload is missed.

**Test.** `test_appends_follow_a_deletion_in_the_oldest_commit` in `tests/test_ingest_delta_history.py`.
