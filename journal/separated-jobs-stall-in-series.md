# The users of a lost table waited for the stall timeout in series (JO2)

**Found by** the jobs tester (a model). It was a regression of [an earlier fix](shared-plan-fails-other-jobs.md).

**Symptom.** With `--coordinator-memory 128MiB`, 399 users of a lost stored table took 15 stall timeouts to abort, and delayed an unaffected job as long.

**Cause.** Each job got its own plan, and the leader's memory held about 30 plans at once.

**Fix.** After an unreadable table, jobs that use the same set of stored tables share a revision, and those with none are queued first. A plan whose jobs all use
one set is not divided. The same batch takes two stall timeouts.

**Cost.** Jobs that use many different sets of tables still get as many plans.

**Test.** `job_separation: jobs_with_the_same_stored_tables_stay_in_one_plan`.
