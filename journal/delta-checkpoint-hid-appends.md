# Files behind a Delta Lake checkpoint were refused (IN14)

**Found by** the input tester (a model).

**How it showed.** Once commit 0 had expired, `--skip-stored` refused each new file that a checkpoint followed, although its commit was in the log.

**Cause.** The replay started at the latest checkpoint, all of whose files counted as rewritten.

**Fix.** It applies every commit after the last gap, and the oldest checkpoint that covers the gap. Only files without a commit count as rewritten.

**Cost.** All retained commits are read, as they already were for a table that has commit 0.

**Test.** `test_files_that_are_appended_before_a_checkpoint_are_stored` in `tests/test_ingest_delta_history.py`.
