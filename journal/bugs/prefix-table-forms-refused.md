# Ordinary forms of a prefix table were refused (IN17)

**Found by** the input tester (a model). CR line endings, semicolons or `Prefix,Label` gave a message that blamed a correct
header.

**Cause.** Only one exact first row was accepted.

**Fix.** The header is found by its names, below any title, with any of four separators and any line ending. The leader parses
tables and cannot link the ingest readers, so this stays a small reader of its own.

**Cost.** None.

**Test.** `test_prefix_table_is_read_as_users_save_it` in `tests/test_job_values.py` failed without the fix.
