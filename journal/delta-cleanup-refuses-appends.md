# After a deletion and a log cleanup, the appends of an unpartitioned Delta table can be refused

**Found by** the tester of the last fixes (a model).

**Symptom.** An unpartitioned table appends three times, each followed by `--skip-stored`. It deletes the oldest file's rows, writes a checkpoint, cleans up its log,
and appends new rows. The ingest fails with "cannot verify", also after the next cleanup. 0.4.0 stores the rows.

**Cause, by reading.** Since [that deletion is noticed](delta-oldest-deletion-ignored.md), `remove_file` records it without column ranges, so no later file is shown to differ.

**Fix.** The registry keeps the log's column ranges of each stored file, which outlast a cleanup and a vacuum. If they do not separate a later file from
the deleted one, that is read, and their records are compared.

**Failed attempt.** Comparing a vacuumed file by its 14 remembered records stored a partial reload twice, as the registry tester (a model) showed.

**Cost.** One entry per file of a table, with 24 bytes for each of up to 32 columns. While the deletion is at or before the log's oldest checkpoint, an
ingest with new files may read the deleted ones, and the new ones once for each of those.

**Open** for a vacuumed file that was stored by 0.4.0, or without statistics: nothing then describes its rows, and the appends are refused until the next cleanup.
`tests/test_open_table_finds.py` has the expected failure.

**Test.** `test_appends_follow_a_deletion_in_the_oldest_commit` in `tests/test_ingest_delta_history.py`.
