# Large results ended every capped coordinator

JB2, found by the jobs tester (a model). 24 top-10,000 jobs under a cap of 256 MiB ended each coordinator, again at
every restart.

**Cause.** Each result was held as two JSON trees, and copied again for every response. No planner counted it. The JSON
library allocates in its destructor, so a failed allocation cannot be caught reliably.

**Fix.** A result is held once, as text, and responses are concatenated from it. The planners of totals, ranks,
percentiles and heavy hitters estimate `result_bytes`, which the admission of a batch counts. Only one ended batch is
cached.

**Other places.** Review lead 4: the HTTP server copied each response outside every exception handler, and now copies at
most 16 KiB of it. Review lead 8: the retention quota now counts a job's output record, with its partition labels.
Neither has a test of its own.

**Cost.** The original batch is refused under 256 MiB, since the estimate assumes long values.

**Test.** `test_a_refused_batch_runs_under_the_cap_that_the_refusal_names[large_results]` in
`tests/test_leader_limits.py`.
