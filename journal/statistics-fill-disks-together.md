# Statistics that each fit the disks aborted together (CO1, CO2)

**Found by** the core tester (a model).

**Symptom.** 12 F2 jobs, or 20 incremental distinct counts, aborted with "No space left on device" on disks that were a quarter full. So did 24 filtered `components` jobs, or percentiles with `rounds: 2`.

**Cause.** Steps were divided into rounds only by their parameters, reports and scans. An incremental step also grows when it is sliced, and its summaries took the space that later rounds needed.

**Fix.** A round is divided if its sliced steps exceed a share of the free space, and open rounds count toward that share. Dividing alone did not help the incremental jobs, so a plan also stops keeping summaries at 15% of the free space.
Percentiles are divided into groups after their sample, which measures each filter.

**Still open** for filtered `components` jobs and filtered statistics whose first round is a full shuffle. Dividing them by their unfiltered size was
[undone](selective-jobs-lose-shared-scan.md), and none of their rounds counts the selected records in time.

**Cost.** On nearly full disks, more scans, and some jobs keep no summaries that night. The planner's estimate, which other plans' reservations use, is unchanged.

**Tests.** `statistics_disk_space: jobs_that_do_not_fit_together_take_turns` and `filtered_percentiles_take_turns`. Expected failure: `open_jobs: filtered_full_shuffles_take_turns`.
