# Statistics that each fit the disks aborted together (CO1, CO2)

**Found by** the core tester (a model).

**Symptom.** 12 F2 jobs, or 20 incremental distinct counts, aborted with "No space left on device" on disks that were a quarter full. So did 24 filtered `components` jobs, or percentiles with `rounds: 2`.

**Cause.** Steps were divided into rounds only by their parameters, reports and scans. An incremental step also grows when it is sliced, and its summaries took the space that later rounds needed.

**Fix.** A round is divided if its sliced steps exceed a share of the free space, and open rounds count toward that share. Dividing alone did not help the incremental jobs, so a plan also stops keeping summaries at 15% of the free space.
In every family but sorts, jobs whose estimated shuffles exceed 45% of the free space together are divided among plans, which take turns.

**Cost.** On nearly full disks, more scans, and some jobs keep no summaries that night. The planner's estimate, which other plans' reservations use, is unchanged.

**Tests.** `statistics_disk_space: jobs_that_do_not_fit_together_take_turns` and `filtered_full_shuffles_take_turns`.
