# A repair reverts a newer export

CL11. Found by the client tester (a model).

**Symptom.** After `batch rerun --current-data` corrected one job, `batch repair` of the original batch restored the old rows
with exit status 0.

**Cause.** Another `export_id` counted as missing parts.

**Fix.** `find_replacing_job` looks at every directory's manifest. A repair skips and names a replaced job, and checks again
under the locks. A repeated `run` or `batch wait` uses the same rule.

**Cost.** To restore the older export, remove the newer one or name another directory.

**Test.** `test_export_commit.py`: `a_repair_keeps_a_newer_export`, also `_from_another_host`.
