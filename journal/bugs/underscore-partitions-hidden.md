# Partitions of a column that starts with _ were hidden (NL15)

**Found by** the second clients tester (a model). Arrow read 0 rows without an error.

**Cause.** Readers skip such directories.

**Fix.** The underscore is escaped as `%5F`.

**Cost.** None.

**Test.** `test_partitions_of_a_column_with_a_leading_underscore_are_visible` in `tests/test_ingest_misreads.py` failed without
the fix.
