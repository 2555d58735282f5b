# An accepted grouped job filled the disks (N31, N61)

**Found by** an independent tester (a model), and reproduced by the storage tester (a model).

**Symptom.** `totals` with 2.9 to 3.2 shuffles of free space was accepted, and aborted for lack of space. Its test had been moved from 3.2 shuffles to 2.5, which hid that.

**Cause.** The space check omitted spill files, percentile columns and the output of `limit_per`.

**Fix.** `estimate_disk_demand` counts them, from the worst case or from the probe's sizes. It comes from the unreleased commit 875d1b05.
A job that keeps summaries was unchecked at first. It now chooses its summaries before the probe, and counts the shuffle of the other records and the spills of both
its sorters. The first attempt counted one sorter, and the job still aborted.

**Cost.** More jobs take a probe, and some that just fitted are refused. An incremental job whose worst case for that night does not fit scans all days in its probe.
The merged summaries are estimated at one row per group, which is too low if many days repeat the same groups.

**Test.** `test_a_job_of_unknown_size_is_refused_if_it_cannot_fit`, with 3.2 shuffles again. `test_scratch_space.py`: `an_incremental_grouped_job_succeeds_or_is_refused`.
