# `batch results` overwrote a column named `job`

CL6, found by the clients tester (a model). Every value of a `group_by` column named `job` or `parameters` was replaced
by the table's own column.

**Cause.** The table's columns and the rows' fields shared one namespace.

**Fix.** `ResultTable` gives such a field the prefix `result_`, repeated until it is unique. The command and the API
share that class. Other tables are unchanged.

**Test.** `test_results_keep_columns_that_are_named_like_the_tables_own` in `tests/test_job_outcomes.py`.
