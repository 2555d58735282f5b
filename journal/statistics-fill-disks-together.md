# Statistics that each fit the disks aborted together (CO1, CO2)

**Found by** the core tester (a model).

**Symptom.** 12 F2 jobs, or 20 incremental distinct counts, aborted with "No space left on device" on disks that were a quarter full. So did 24 filtered `components` jobs, or percentiles with `rounds: 2`.

**Cause.** Steps were divided into rounds only by their parameters, reports and scans. An incremental step also grows when it is sliced, and its summaries took the space that later rounds needed.

**Fix.** A round is divided if its sliced steps exceed a share of the free space, and open rounds count toward that share. Dividing alone did not help the incremental jobs, so a plan also stops keeping summaries at 15% of the free space.
Percentiles are divided into groups after their sample, which measures each filter.

**Filtered full shuffles.** Dividing filtered `components` jobs and one-round statistics by their unfiltered size was [undone](selective-jobs-lose-shared-scan.md).
Now, if their worst case exceeds the share, the round's first window counts each filter on the stored sample (`estimate_selected_rows`), and the groups follow as further
windows. `components` jobs share their link shuffle, so only their forests count. Running the jobs apart after a full disk was rejected: a job with `rounds: 1` cannot repeat its shuffle.

A round's size for the retry charge had included the windows of other jobs, which lowered the charge. It now has only the job's own, as has its report.

**Cost.** On nearly full disks, a scan of 1/64 of the records, more scans, and some jobs keep no summaries that night. A filter that selects only unsampled records counts as empty.

**Tests.** `statistics_disk_space: jobs_that_do_not_fit_together_take_turns`, `filtered_percentiles_take_turns`, `filtered_full_shuffles_take_turns` and `a_new_leader_resumes_jobs_that_take_turns`.
