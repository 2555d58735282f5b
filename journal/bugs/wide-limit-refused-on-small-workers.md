# A large limit of long strings was refused on small workers (XL5)

**Found by** disk check tester (a model). The top 10,000 values of a `string(128)` column were refused on workers of 32 MiB.
Version 0.2.0 ran the job.

**Cause.** The fix for reports that ended workers reserved six copies of a report beside the task's memory.

**Fix.** The copies reuse the memory of the ended task.

**Cost.** Still wider rows can need a larger cap than in 0.2.0; the refusal names it.

**Test.** `test_memory_limits.py::test_the_largest_limit_of_long_strings_fits_the_smallest_workers`
