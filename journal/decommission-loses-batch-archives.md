# A decommission removed the recorders before their batch archives were elsewhere

**Found by** the operations tester (a model).

**Symptom.** After all three old workers were decommissioned and etcd was lost, `cluster recover` lost 39 of 100 finished batches.

**Cause.** A drain waited for segments and commit records. The new recorders got the archives from the leader's repair, which takes about 25 ms per batch.

**Fix.** A drain ends only once the repair has left current recorders in two failure domains with all archives. Full disks are not awaited, and `--force` skips the wait.

**Failed attempt.** The first version called a disk full only below its reserve. Writers stop just above that, so a decommission on disks that the cluster had filled waited for ever.
A second tester (a model) found that. A recorder now counts as full while its last archive was refused for space.

That [gave up an archive](decommission-gives-up-only-archive.md) for which only the leaving worker had space.

**Cost.** A decommission of most recorders takes as long as that repair.

**Test.** `batch_recovery: a_decommission_waits_for_the_archives` and `a_decommission_does_not_wait_for_archives_that_fit_no_disk`.
