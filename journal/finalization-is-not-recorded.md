# A recovery undid an acknowledged `cluster finalize`

**Found by** the operations tester (a model).

**Symptom.** etcd was lost within a second of the command, and the recovered cluster had the previous feature version.

**Cause.** The command waited for etcd, but not for the commit records.

**Fix.** It waits for both, if the catalog has a sequence and two recorders. A first version waited in a new cluster of one machine too, whose start then sometimes failed.

**Cost.** With only one failure domain up, the command fails, although it takes effect.

**Test.** `restored_feature_version: a_finalization_survives_the_loss_of_etcd` failed without the fix.
