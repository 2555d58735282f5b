# A compacted Delta Lake table cannot replace its `--skip-stored` batch

**Found by** the Delta Lake tester (a model).

**How it shows.** `--skip-stored` stores three files, and OPTIMIZE merges them. The documented remedy, `--replace`, fails with "would remove all 3
files", and asks for files that the table no longer has. 0.4.0 replaces the batch.

**Cause.** `check_replaced_files` requires at least as many files as the batch had.

**Fix.** All current files of a table stand for [that table's files](delta-replacement-removes-other-table.md) of the batch, whatever their number. The comparison still applies to a single partition's directory.

**Test.** `test_a_compacted_table_replaces_its_batch_of_new_files` in `tests/test_ingest_delta_history.py`.
