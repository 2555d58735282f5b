# An incremental percentile that moved onto a frequent value was wrong (IC2)

**Found by** the incremental tester (a model).

**Symptom.** The second night failed with "no value reaches a percentile's rank", or had the first night's median.

**Cause.** No task reports a percentile in a bucket of one value: the leader derives it from the counts. It did so only after the first pass, but the second has a new layout.

**Fix.** It does so after both. Two defects that hid the bug are fixed with it. The second sample took the first pass's counts for its own, which misplaced its brackets.
And `is_kept` was never set, so kept layouts had neither their wider brackets nor their limit of a sixteenth of the records per bucket.

**Cost.** A kept median spools about 2% of the records, as documented, and so its summaries are larger.

**Test.** `tests/test_incremental_second_pass.py`.
