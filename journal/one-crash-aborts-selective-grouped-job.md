# One crash aborts a grouped job that selects few keys (TC2, open)

**Found by** a core tester (a model).

**Symptom.** A `totals` job with `distinct` or `limit_per` plans three rounds. If its filter selects one key, one crash can abort it with "retries repeated its full shuffle 1 times", although that shuffle has 56 bytes.

**Cause.** The planner calls the round a full shuffle by the unfiltered record count. One task then has all its bytes, and its loss is charged as a whole round.
[The earlier fix](one-crash-aborts-grouped-jobs.md) covers only the last round.

**Not attempted.** The sample cannot decide it: it has only the group's key, and one group can have many items, which do make a full shuffle. The scan's measured output could, but the round starts before that is known,
so the meter, its checkpoints and the report would have to reclassify a running round. A minimum size in the meter alone would charge less than the report shows.

**Test.** Expected failure: `open_jobs: one_crash_aborts_no_grouped_job_that_selects_one_key`. It is not strict, since any worker can get the key's task.
