# A column that is not stored exempts reloaded Delta Lake rows

**Found by** the Delta Lake tester (a model).

**How it shows.** A table has a load time, which the ingest omits with `--drop`. Its stored rows 1 and 2 are deleted, and 2, 1 and 3 are loaded with
a later time. `--skip-stored` then gives 1, 1, 2, 2, 3, also if the omitted column is the partition column. With an equal load time it refuses. 0.4.0
stores them twice too.

**Cause.** `may_share_rows` and `get_removals` use all columns of the table, although rows that differ only in omitted ones are equal records.

**Proposed fix.** Use only the statistics and partition values of the fields that the ingest reads.

**Test.** `test_rows_that_are_reloaded_with_another_load_number_are_stored_once` in `tests/test_open_table_finds.py`, an expected failure.
