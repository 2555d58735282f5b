# Grouped jobs with few rows were refused for disk space (XL2, XL3)

**Found by** disk check tester (a model). With 17 times the dataset free, 4 of 10 totals of at most 303 rows were refused. Below
the disks' reserve, default statistics jobs were refused too. Version 0.2.0 ran them.

**Cause.** The new disk budget reserved one output row per record, since the planner knows no group count.

**Fix.** That part of the fix is undone: only a grouped job's shuffle is checked, and statistics keep their own check. Refusing
ordinary jobs was worse than the old bug.

**Cost.** A stored grouped output that does not fit aborts its job again. `test_a_job_of_unknown_size_is_refused_if_it_cannot_fit`
is the expected failure.

**Test.** `test_disk_budget.py::test_small_grouped_outputs_are_not_refused`
