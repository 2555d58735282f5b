# An accepted grouped job filled the disks (N31, N61)

**Found by** an independent tester (a model), and reproduced by the storage tester (a model).

**Symptom.** `totals` with 2.9 to 3.2 shuffles of free space was accepted, and aborted for lack of space. Its test had been moved from 3.2 shuffles to 2.5, which hid that.

**Cause.** The space check omitted spill files, percentile columns and the output of `limit_per`.

**Fix.** `estimate_disk_demand` counts them, from the worst case or from the probe's sizes. It comes from the unreleased commit 875d1b05.
Grouped jobs that keep summaries are still unchecked.

**Cost.** More jobs take a probe, and some that just fitted are refused.

**Test.** `test_a_job_of_unknown_size_is_refused_if_it_cannot_fit`, with 3.2 shuffles again.
