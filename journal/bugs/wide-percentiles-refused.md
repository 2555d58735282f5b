# 10,000 percentiles of a wide string were refused (WK6)

**Found by** tester of the documented limits (a model). 10,000 ranks or percentiles of a `string(1024)` column were refused,
also on 4 GiB workers, and the refusal named no cap that would do.

**Cause.** The planner required a job to fit one stage's parameters, which have at most 16 MiB. The 20,000 bucket boundaries of such
a ranks job take 21 MB. A percentiles job was charged as much for the values in its reports.

**Fix.** A ranks job that does not fit one scan is divided among several, which one round reads. Its values are encoded when the plan
starts: a first version encoded them during planning, and 20 such jobs got "out of memory" from a 256 MiB leader. A percentiles job with a
large report gets its own plan, and its reducers reserve task memory for the report. A remaining refusal names a cap, which it finds by
planning the job again for larger workers.

**Cost.** Such a ranks job scans its column 7 times on 256 MiB workers. Percentiles whose values exceed about 200 KiB reserve up to five times their size.

**Test.** `tests/test_order_limits.py`.
