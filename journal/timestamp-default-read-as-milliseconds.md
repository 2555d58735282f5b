# A timestamp default of `2026` was a time in 1970 (OPS7)

**Found by** operations tester (a model). `add-column --type timestamp --default 2026` gave every earlier record that time, with
status 0.

**Cause.** The default lacked the check that `expire` and filters have. `--set` accepted a year too.

**Fix.** All of them refuse a number that is far more plausible in another notation.

**Cost.** Such times of 1970 must be written in ISO 8601.

**Test.** `test_add_column_refuses_the_times_that_expire_refuses`, `test_a_constant_time_that_is_a_year_is_refused`.
