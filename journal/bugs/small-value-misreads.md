# `202607051200`, `-007` and INT96 nanoseconds changed with exit 0 (PL20)

**Found by** the third clients tester (a model).

**Cause.** YYYYMMDDhhmm was not a known notation, the test for leading zeros ignored signs, and Arrow truncated INT96
to microseconds.

**Fix.** The notation is refused, a sign is skipped, and the direct column reader keeps an inexact INT96 time inexact.

**Cost.** About 0.5% of the Unix milliseconds from January to August 1976 need `--time-unit ms`.

**Test.** Each of `compact_time`, `late_signed_code` and `test_int96_time_with_nanoseconds_is_refused` in
`tests/test_ingest_misreads.py` failed without the fix.
