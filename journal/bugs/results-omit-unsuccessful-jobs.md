# `batch results` omitted unsuccessful jobs with exit status 0

NL13, found by the clients tester (a model). A failed job was missing from the table without a word.

**Cause.** The command read no job's state.

**Fix.** It writes the table, names each job without a result, and exits with the status of that job's state, or 1 if it
still runs.

**Cost.** A script that reads a partial table must accept that status. `test_results_are_one_table_in_each_format` reads
a batch with a failed job, and now expects 1.

**Test.** `test_results_report_a_job_that_has_none` in `tests/test_job_outcomes.py`.
