# The HTTP table of results omitted jobs without a sign

**Found by** the third clients tester (a model), as a lead.

**Cause.** The fix of NL13 covered only the CLI and `compact=1`.

**Fix.** The response lists them in `omitted_jobs`.

**Cost.** None.

**Test.** `test_http_results_name_the_jobs_that_they_omit` in `tests/test_job_outcomes.py` failed without the fix.
