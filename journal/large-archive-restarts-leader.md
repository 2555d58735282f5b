# A batch above the leader's cap made `cluster recover` restart the leader without end

**Found by** the recovery tester (a model), in the first version of the [batch archives](etcd-lacks-latest-results.md).

**Symptom.** The cap is lowered after a batch with large results, and etcd is lost. The leader runs out of memory several times a second, and the command never ends.

**Cause.** The restoration checked no memory, and each new leader continued with the same archive.

**Fix.** It applies the check for loading a batch, restores the others, and then fails with the cap that is needed. A repeat with `--force` gives up those that do not fit.

**Rejected on paper.** Restoring only such a batch's summary: etcd would no longer be the source from which its archive is repaired.

**Cost.** Batches are unavailable until the operator has chosen.

**Test.** `test_batch_recovery.py`: `a_batch_above_the_cap_is_refused_and_kept`, which timed out without the fix.
