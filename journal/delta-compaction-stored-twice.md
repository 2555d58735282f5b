# A plain ingest stored a Delta Lake table again after OPTIMIZE (IN7)

**Found by** the input tester (a model).

**How it showed.** A repeated ingest without `--skip-stored` was refused before an OPTIMIZE, and stored every row again after it.

**Cause.** Only `remove_stored_files` checked for rewritten files.

**Fix.** `check_files_not_grown` makes the same checks, from `cli/files/table_sources.h`. With `--replace` or `--retract`, which are meant for a dataset
that has the table's rows, it refuses only if another live batch stored a removed file.

**Cost.** Adding a compacted table to an existing dataset that lacks its rows now needs a new `--batch-id`.

**Test.** `test_a_compacted_file_is_refused` in `tests/test_ingest_delta_history.py`.
