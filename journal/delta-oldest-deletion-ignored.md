# A deletion in the oldest commits of a Delta Lake log is ignored

**Found by** the Delta Lake tester (a model).

**How it shows.** After `--skip-stored`, delta-rs 1.5 deletes the rows 1 and 2, appends 2, 1 and 3, writes a checkpoint after each commit, and cleans
up commit 0. The deleting commit is still in the log, but the dataset gets 1, 1, 2, 2, 3. 0.4.0 refuses the file, since a checkpoint follows it.

**Cause.** `read_delta_snapshot` applies the commits up to the oldest checkpoint to an empty file list, and `LogReplay::remove_file` ignores a path
that it lacks.

**Fix.** Such a removal is recorded with the `partitionValues` of its action and no ranges. If a deletion omits them, every later file of a partitioned
table counts as rewritten.

**Test.** `test_a_deletion_in_the_oldest_commit_is_noticed` in `tests/test_ingest_delta_history.py`.
