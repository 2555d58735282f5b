# A column that is not stored exempts reloaded Delta Lake rows

**Found by** the Delta Lake tester (a model).

**How it shows.** A table has a load time, which the ingest omits with `--drop`. Its stored rows 1 and 2 are deleted, and 2, 1 and 3 are loaded with
a later time. `--skip-stored` then gives 1, 1, 2, 2, 3, also if the omitted column is the partition column. With an equal load time it refuses. 0.4.0
stores them twice too.

**Cause.** `may_share_rows` and `get_removals` use all columns of the table, although rows that differ only in omitted ones are equal records.

**Fix.** A new file is also compared by its records, which have only the dataset's columns. It is refused, or skipped as a repeat, if it has the first record of a live stored file that has left its
table. The [list of first records](large-retraction-is-missed.md) finds those without the log. So this also covers an expired deletion, a vacuumed file and a change of the partition columns (TC6).

A first version refused the appends of a table whose records recur (SP9, found by another model). A record that another current file has is therefore no evidence. That version also looked up the matches of each new file separately, which took 32 s for 500 files (SP15). The next read the current files with a new file's partition values (TF1, TF2), and failed on a file without the dataset's columns (TF8).

**Rejected by reasoning.** Ignoring the ranges and partitions of the columns that the dataset lacks. A table's `day` is often the only column that separates its appends from its deleted files,
and each append would then be refused until the deleting commit expires.

**Failed attempt** for a partial reload (7a4a821b). It compared each new file with all records of every stored file that has left the table, whatever their partitions and ranges, and refused it if that file was vacuumed. The two expected failures passed.
But 10 tests of documented use failed, such as `test_appends_with_a_recurring_record_follow_the_deletion_of_a_partition`, so it was reverted.

**No fix is possible** for an omitted column. A stored file has 1 and 2 with the value 1 in that column. It is deleted, and a file with 2 and 3 and the value 2 is added. If the column numbers loads, 2 is reloaded and must be omitted.
If it numbers days, 2 has occurred again after the first day's retention, and must be stored. The files, the log and the options are the same.

**Cost.** An ingest of new Delta Lake files reads the index, 0.9 s beside 100,000 files instead of 0.07 s, and reads each new file once more per schema. An append of 10 million rows took 2.1 to 2.6 s instead of 0.9 s. After a match it reads current files until one has the record. An append is refused if such a record returns after it has left all current files.

**Open.** A reload that lacks the first record of each deleted file, or that follows a move of the table. After an expired deletion, listing all sampled records of the files that have left the table would notice more of them, and is left to try.

**Tests.** `test_a_reload_that_the_log_does_not_show_is_refused` in `tests/test_ingest_delta_reloads.py`, and an expected failure in `tests/test_open_table_finds.py`.
