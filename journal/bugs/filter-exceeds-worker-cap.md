# An accepted filter exceeded the cap (JB8)

**Found by** the jobs tester (a model).

**Symptom.** 8,500 values of a `string(1024)` column aborted their job on workers of 64 MiB.

**Cause.** Nothing counted the parser's ranges, the copies of the text, or the batch's filter.

**Fix.** `FilterSet::get_memory_bytes` counts the first two, and boundaries are allocated at their exact size. Plans
are sized within the memory that the batch's filter leaves, and each scan asks for it.

**Cost.** Shared scans count the batch's filter once per stage.

**Test.** `tests/test_memory_limits.py`: `test_a_large_filter_is_refused_with_a_cap_that_suffices`.
