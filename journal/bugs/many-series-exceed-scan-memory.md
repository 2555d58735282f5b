# Thousands of percentile jobs exceeded their scan's memory

Found by a model that tried the documented limits. Beside 10,000 filtered `percentiles` jobs on workers of 32 MiB, a small
job's tasks failed with "out of memory" until the scans ended.

**Cause.** The planner counted a series' buckets and filter, but not its accumulator, about 1.5 KiB. One scan had 3,954 series.

**Fix.** The planner and the stage count `kSeriesMemoryBytes` per series.

**Cost.** Such a batch needs more scans on small workers.

**Test.** `test_thousands_of_percentile_jobs_fit_the_smallest_workers` in `tests/test_memory_limits.py`.
