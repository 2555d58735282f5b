# A decommission removed the recorders before their batch archives were elsewhere

**Found by** the operations tester (a model).

**Symptom.** After all three old workers were decommissioned and etcd was lost, `cluster recover` lost 39 of 100 finished batches.

**Cause.** A drain waited for segments and commit records. The new recorders got the archives from the leader's repair, which takes about 25 ms per batch.

**Fix.** A drain ends only once the repair has left current recorders in two failure domains with all archives. Full disks are not awaited, and `--force` skips the wait.

**Cost.** A decommission of most recorders takes as long as that repair.

**Test.** `batch_recovery: a_decommission_waits_for_the_archives`.
