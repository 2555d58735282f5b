# The test of a moved partial copy filled its disk too early

**Found by** a run of the suite under load. It failed in 1 of 130 repetitions.

**Symptom.** `absent_disks: a_partial_copy_moves_to_a_disk_with_space_for_its_group` waited for 60 s for the partial copy to leave its disk.

**Cause.** The test, not the product. In the failed run, the missing members were readable again as soon as their source had started, and no
task failed. The groups that the test's compaction had replaced can still be in `trash/` when it fills the disk (2 of 100 runs). The worker frees them
within a second, so the disk can have space for the group after all, and the copy is rightly completed in place. A file of 720 kB in `trash/`
gives the same timeout and the same log, with every member present.

**Fix.** The test waits until the replaced files are deleted and freed before it fills the disk. Its assertions and timeouts are unchanged.
