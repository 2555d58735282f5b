# Accepted sorts filled the disks with saved parts and samples

**Found by** CI: `test_work_that_would_fill_the_disks_is_refused` failed once with `retries repeated its full shuffle 1 times`,
without a fault. Its batch had retries in 6 of 8 runs on the development branch, and in none of 15 on 0.2.0.

**Causes.** Key windows counted only shuffle files.

- Since [the fix for rolling restarts](rolling-restart-aborts-sort.md), a job without a spare round wrote its parts to disk. Each job of a shared
  shuffle added that shuffle's size again. A task that then failed was charged, and one failure ends a job with one task.
- A filtered sort samples up to 64 times the usual rows, whatever the free space. Four such sorts filled the disks until they aborted.

**Fix.** A part is written to memory, and then saved only if it takes at most 1/32 of the free space. A full disk during that
copy does not fail the task. This replaces [the exception for full disks](full-disk-aborts-streamed-job.md). The samples lose their last
tiers until they fit half of a key window.

**Cost.** A saved part is copied once more. On nearly full disks, parts do not survive a restart, and selective sorts have less even parts.

**Test.** `test_scratch_space.py::test_accepted_sorts_never_fill_a_disk`
