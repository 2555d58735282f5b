# The page showed values without their percentiles (PG4)

**Found by** the status page tester (a model). `job show` has both.

**Cause.** The page printed only the result.

**Fix.** It pairs the values with the report's `percentiles`.

**Cost.** None.

**Test.** `test_failure_counts_and_percentiles_are_visible` in `tests/test_status_page.py`.
