# A rate-limited copy blocked its worker's storage tasks

OP21, found by the operations tester (a model).

**Symptom.** After `repair_bytes_per_second=1000` was reset to 0, groups on one machine were not copied within 30 s.

**Cause.** The copy slept in the worker's only task slot, at the rate of its start.

**Fix.** The leader lifts the limit of the running copy if the limit has risen, if an unlimited copy waits, or if the
copy has run for 2 s and another kind of task waits. Cancelling it instead could starve it under steady rewrites.

**Also checked.** A limited copy whose own group loses a holder is covered too.

**Cost.** The rest of one segment can exceed the limit on each such occasion.

**Tests.** In `tests/test_copy_counts.py`: `test_a_rate_limited_copy_blocks_nothing`.
