# One crash aborted an incremental grouped job, or one with `limit_per` (IC8, N36)

**Found by** the incremental tester (a model), and a review of the recorded limits (a model).

**Symptom.** "retries repeated its full shuffle 1 times" at the default budget.

**Cause.** Both plans take three rounds, and the sample could give the last one a single task.

**Fix.** Without a spare round, the sample chooses up to three parts, and two as soon as it has two keys. With one key, the last round's input is bounded by the previous round's tasks and limit, so it is no full shuffle.
After `summaries` it is not bounded, so the job then omits that round and has a spare one. The meter is unchanged.

**Cost.** Such small outputs have up to three parts. An incremental job of at most a million records, nearly all distinct and in one group, keeps no summaries.

**Tests.** `last_round_faults: an_incremental_grouped_job_survives_one_crash` and `a_totals_job_with_limit_per_survives_one_crash`.
