# Rows that a Delta Lake table deleted and inserted again were stored twice (IN6)

**Found by** the input tester (a model).

**How it showed.** After `--skip-stored`, one commit deleted a stored file and the next inserted its rows. The dataset had 9 records instead of 6.

**Cause.** Only the files of a removing commit counted as rewritten, and a file with a stored file's records was stored again even if that file had left the table.

**Fix.** The replay of the log gives each file a `RowProvenance`: the files that were removed from its partition before it, including those that a deleted
file was compacted from. If the dataset has the records of one, the new file is skipped if it is a repeat, and otherwise refused. Disjoint ranges of a column
in the log's statistics exempt it, so a table that deletes its oldest files can still be followed. Equal files are both stored only while both are current.

**Cost.** Registry lookups of the removed files. Without such statistics, files that follow a deletion of stored rows in the same partition are refused
until that commit expires. No format changes.

**Limits.** Once the deleting commit has expired, only [a file's first record](delta-unstored-column-exempts-reload.md) is recognized, and if the table has moved too, only an exact repeat.

**Tests.** `test_a_reloaded_file_is_skipped` and `test_rows_that_are_reloaded_in_other_files_are_refused` in `tests/test_ingest_delta_history.py`.
