# A long run ID hid the failure counts (PG3)

**Found by** the status page tester (a model). At 1,280 px the table showed a green "398 succe".

**Cause.** Its cells never wrapped.

**Fix.** Batch IDs and counts wrap.

**Cost.** None.

**Test.** `test_failure_counts_and_percentiles_are_visible` in `tests/test_status_page.py` failed without the fix.
