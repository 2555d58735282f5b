# A bill ranked expired bins as 0 (US1)

**Found by** the usage tester (a model), by following the error's advice.

**Symptom.** A `sum_per` job whose `from` was below the watermark succeeded once a filter started at the watermark. Its 95th percentile was 1,000 instead of 1,000,000.

**Cause.** `from` reached the expiry check only as a condition of the filter. The check looked at the rows that the job reads, but the result counts every bin.

**Fix.** A job's input names the bins that it counts, and the check fails them whatever the filters. The error advises a later `from`.
No other job counts a time range without records.

**Cost.** Bins of a second `timestamp` column are now checked too, as docs/grouping.md said.

**Test.** `tests/test_expiry_rule.py`, whose model had the same mistake. It now follows both remedies.
