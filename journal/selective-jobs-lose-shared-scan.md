# Selective filtered jobs lost their shared scan (JO4)

**Found by** the jobs tester (a model). It was a regression of [an earlier fix](statistics-fill-disks-together.md).

**Symptom.** On disks that were a quarter full, 400 percentiles of a few records each ran in 67 plans, 14 times slower than in one.

**Cause.** The planner divided jobs among plans by their estimated shuffles, which assume that a filter selects every record.

**Fix.** That division is removed. Percentiles are divided after their sample round instead, by the measured sizes. Statistics already divide their own rounds,
and no longer count the full shuffle of a filtered job's first round.

**Cost.** Filtered `components` jobs, and filtered statistics of one round, could again fill the disks together, until [their filters were counted](statistics-fill-disks-together.md).

**Tests.** `statistics_disk_space: selective_jobs_share_their_scans` and `filtered_percentiles_take_turns`.
