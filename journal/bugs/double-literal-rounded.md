# An integer literal was rounded to f64 (JB12)

**Found by** the jobs tester (a model). `rate = 9007199254740993` selected 2^53, and `rate < 1e400` failed.

**Cause.** The literal was parsed as a value of the column.

**Fix.** An integer that the double would round, or a number outside its range, lies between two values. A fraction still means
the nearest double, so `rate = 0.1` selects a stored 0.1.

**Cost.** None.

**Test.** `test_double_compares_with_a_literal_in_exact_arithmetic` in `tests/test_job_values.py` failed without the fix.
