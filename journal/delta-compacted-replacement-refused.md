# A compacted Delta Lake table cannot replace its `--skip-stored` batch

**Found by** the Delta Lake tester (a model).

**How it shows.** `--skip-stored` stores three files, and OPTIMIZE merges them. The documented remedy, `--replace`, fails with "would remove all 3
files", and asks for files that the table no longer has. 0.4.0 replaces the batch.

**Cause.** `check_replaced_files` requires at least as many files as the batch had.

**Proposed fix.** Omit that comparison if the input has all current files of a table.

**Test.** `test_a_compacted_table_replaces_its_batch_of_new_files` in `tests/test_open_table_finds.py`, an expected failure.
