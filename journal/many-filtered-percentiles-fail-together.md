# Many filtered percentiles fail together (LA1, LA2)

**Found by** the final tester (a model). It is not a regression.

**Symptom.** 40 filtered percentiles of 3 MiB each run on about 100 MiB of free disk. With `rounds: 2`, 11 were refused. With `rounds: 1`, all abort.

**Cause.** `fail_oversized_series` summed and booked the shuffles of all series before `divide_series` put them into groups that run in turns.
With one round there is no sample, so `divide_series` counts 0 bytes.

**Fix.** With `rounds: 2`, each group is checked and booked when it starts.
With `rounds: 1`, the round first [counts the stored sample](statistics-fill-disks-together.md) if the worst case does not fit.

**Cost.** A job that is too large is refused only after the groups before it have run.

**Failed attempt.** Dividing the jobs by their unfiltered size made both cases pass, but was [undone](selective-jobs-lose-shared-scan.md).

**Test.** `statistics_disk_space: percentiles_that_take_turns_are_not_refused_together`.
