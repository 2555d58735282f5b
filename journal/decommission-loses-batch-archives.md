# A decommission removed the recorders before their batch archives were elsewhere

**Found by** the operations tester (a model).

**Symptom.** After all three old workers were decommissioned and etcd was lost, `cluster recover` lost 39 of 100 finished batches.

**Cause.** A drain waited for segments and commit records. The new recorders got the archives from the leader's repair, which takes about 25 ms per batch.

**Fix.** A drain ends only once the repair has left current recorders in two failure domains with all archives. Full disks are not awaited, and `--force` skips the wait.

**Failed attempt.** The first version called a disk full only below its reserve. Writers stop just above that, so a decommission on disks that the cluster had filled waited for ever.
A second tester (a model) found that. A recorder now counts as full while its last archive was refused for space.

**Open.** If only the leaving worker had space for an archive, its copy is given up without a warning (shown by a third tester, a model; `a_decommission_keeps_the_only_copy_of_an_archive`).
etcd still has the batch. Waiting for the full recorders is the failed attempt above. Not tried: waiting only while a leaving worker that is up has the only copy.

**Cost.** A decommission of most recorders takes as long as that repair.

**Test.** `batch_recovery: a_decommission_waits_for_the_archives` and `a_decommission_does_not_wait_for_archives_that_fit_no_disk`.
