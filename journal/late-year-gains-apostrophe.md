# A `limit` job prints an apostrophe before a year above 9999

**Found by** a tester (a model).

**Cause.** A result's cells are JSON strings, and ISO 8601 puts a sign before such a year, as a formula has.

**Fix.** Like a number, a whole ISO 8601 time gets no apostrophe. That also holds for `batch results`.

**Test.** `a_limit_sort_prints_a_late_year_without_an_apostrophe` in `tests/test_output_consumers.py` failed without the fix.
