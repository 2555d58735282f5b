# The status page rounded a reuse up to 100%

**Found by** a tester of the status page (a model). A batch that scanned records seemed to have reused all.

**Cause.** Shares were rounded to the nearest percent.

**Fix.** Only an exact share is 0% or 100%.

**Cost.** None.

**Test.** `test_a_batch_that_scanned_records_has_not_reused_all`.
