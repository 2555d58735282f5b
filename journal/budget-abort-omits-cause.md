# A job that full disks aborted sometimes did not name them

**Found by** an intermittent failure of the test below, in 7 of 20 runs on a loaded host.

**Symptom.** The error said only that retries had exceeded the round budget.

**Cause.** It quoted the stage's stall reason, which the progress of any other attempt clears.

**Fix.** It falls back to the stage's last cause of a blockage. The test then passed 20 of 20 runs.

**Test.** `disk_budget: a_grouped_job_whose_disks_fill_after_its_probe_names_the_full_disk`.
