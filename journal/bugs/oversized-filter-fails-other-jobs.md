# One oversized filter failed other jobs (JB3)

**Found by** the jobs tester (a model).

**Symptom.** A lookup of 900,000 prefixes failed every statistics job of its batch.

**Cause.** An unsigned subtraction wrapped, so the job joined the shared plan. `components` had no check.

**Fix.** `plan_batch` refuses a filter above 9/10 of the parameter limit for every kind, and names a cap.

**Cost.** Grouped jobs could use 31/32 of the limit before.

**Test.** `tests/test_memory_limits.py`: `test_a_filter_above_the_parameter_limit_refuses_only_its_job`.
