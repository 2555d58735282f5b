# Routed percentiles sent a whole column to one worker (JB9)

**Found by** the jobs tester (a model). Beside seven selective jobs, an unfiltered job with `rounds: 2` sent 80 MB to one of eight workers.

**Cause.** The plan assumed that every series has all records, and gave each task consecutive buckets, so a whole series.

**Fix.** `assign_runs` limits one series' rows per task to half of the memory cap, or to its even share if that is larger, and uses the
tasks in rotation. It needs no estimate of a filter. The `narrow` and `gather` work of a batch goes through the same rule.

**Cost.** More tasks read the bucket counts of a large series, at most as many as when its job runs alone. Not timed.

**Test.** `test_load_bound.py::test_routed_percentiles_beside_selective_jobs`.
