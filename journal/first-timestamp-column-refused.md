# `add-column` refused a dataset's first `timestamp` column

**Found by** a review of the documents (a model). The command's contract has no such exception.

**Cause.** The first `timestamp` column was the time column, whose bounds the catalog, the member lists and the daily summaries have. Those of the
earlier segments would have been wrong.

**Fix.** Only a column of the original schema can be the time column. An added one is an ordinary column, like a second timestamp. The auditor of
summaries had its own search for the time column, and now uses `find_time_word`. The change needs feature version 7, since 0.4.0 has the old rule.

**Cost.** Such a dataset still cannot be expired, and its jobs skip no days.

**Test.** The last of `tests/test_add_column.py`.
