# Many filtered percentiles fail together (LA1, LA2, open)

**Found by** the final tester (a model). It is not a regression.

**Symptom.** 40 filtered percentiles of 3 MiB each run on about 100 MiB of free disk. With `rounds: 2`, 11 are refused. With `rounds: 1`, all abort.

**Cause.** `fail_oversized_series` sums and books the shuffles of all series before `divide_series` puts them into groups that run in turns.
With one round there is no sample, so `divide_series` counts 0 bytes.

**Failed attempt.** Dividing the jobs by their unfiltered size made both cases pass, but was [undone](selective-jobs-lose-shared-scan.md).
Booking each group's space when it starts was not tried.

**Test.** Expected failure: `open_jobs: many_filtered_percentiles_take_turns`.
