# A stored sort used up its rounds while one rack was up (PC6)

**Found by** core tester (a model). With two of three racks down, a stored sort aborted after 10 s instead of waiting for its
stall timeout.

**Cause.** The scheduler waited for two machines, but a stored part needs two failure domains. Each task read its input, failed
and was charged.

**Fix.** `find_missing_workers` counts failure domains.

**Cost.** None.

**Test.** `test_stored_sort_waits_for_a_second_rack` in `tests/test_task_faults.py`.
