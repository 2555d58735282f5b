# sum_per took Unix seconds for milliseconds (IN5, JB13)

**Found by** the input tester (a model) and the jobs tester (a model). The job succeeded without rows.

**Cause.** Its bounds skipped the check of a filter's literals.

**Fix.** They pass through `locate_literal`.

**Cost.** None.

**Test.** `test_bin_bounds_in_unix_seconds_fail_the_job` in `tests/test_job_values.py` failed without the fix.
