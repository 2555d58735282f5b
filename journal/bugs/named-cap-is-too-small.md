# The cap that a refusal names is too small (WK3)

**Found by** tester of the documented limits (a model). 100 jobs of 10,000 ranks get "out of memory" under the coordinator cap
that their refusal named.

**Cause.** The values of order jobs were charged only through their results, which are known after planning. Planning itself takes
200 bytes per rank, and 4 KiB for a `string(1024)` column.

**Fix.** The checks before parsing and before planning count each value, the latter by its column's width. `plan` does the same.

**Cost.** None measured. The checks still run in stages: from 32 MiB, this batch is told 80 MiB for its request and then 592 MiB, of which it
uses 330.

**Test.** `test_ranks_run_under_the_cap_that_the_refusals_name` in `tests/test_small_leader.py`.

Expected failure: `test_ranks_run_under_the_cap_that_the_first_refusal_names`.
