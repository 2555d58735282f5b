# Missing parts that are recomputed in key windows fail verification (CO2)

**Found by** core tester (a model).

**Symptom.** An incremental export lacks enough files for their rows to be sorted in key windows. The job's order shares
with the storage order only a prefix that many rows have, such as `key: ["src_addr"]` on flows. The job fails with "the
sorted output failed verification", and so does every later run until the directory is deleted.

**Cause.** Two adjacent windows both read the rows of their boundary key, and `first_counted_key` and `end_counted_key`
count them once. With `kept_rows`, `add_totals` (`src/jobs/sort/route_task.cpp`) returns before it applies those bounds,
so the input's totals have these rows twice.

**Test.** `test_missing_parts_are_recomputed_in_key_windows` in `tests/test_open_core_finds.py`.

**Status.** Open.
