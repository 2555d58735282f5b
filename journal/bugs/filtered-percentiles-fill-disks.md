# Filtered percentiles filled the disks (partly open)

**Found by** jobs tester (a model); left open by [the disk budget](accepted-work-fills-disks.md). A filtered job with `rounds: 2` filled the
disks until its stall timeout, and the small jobs that shared its scan aborted with it.

**Cause.** The planner does not know what a filter selects, and nothing checked the size later.

**Fix.** The sample gives a lower bound of each shuffle. The largest jobs fail before the scan until the others' bounds fit the free space.
An abort for repeated shuffles now names the last failure, such as a full disk.

**Still open.** The bound omits spill files, so a job just above the free space still fills it. So do grouped jobs: their sample does not
bound the number of groups, and a worst-case reservation refused ordinary jobs. Their [retries wait for space](retries-on-full-disk-use-up-rounds.md).

**Tests.** `test_scratch_space.py::test_filtered_percentiles_are_checked_after_their_sample` and
`test_disk_budget.py::test_a_grouped_output_that_cannot_fit_names_the_full_disk`
