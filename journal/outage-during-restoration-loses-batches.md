# An outage of the workers during `cluster recover` discarded the batches that remained to be restored

**Found by** the recovery tester (a model), in the first version of the [batch archives](etcd-lacks-latest-results.md).

**Symptom.** The workers are killed during the restoration of 300 batches, and return intact after 8 s. The command exits with status 0, and 266 batches are lost.

**Cause.** An archive counted as lost if no worker that was up at that moment had it.

**Fix.** It is lost only if every worker has answered that ran when the catalog was rebuilt, or after a leader change every member. After 10 s the command
fails and says so. `--force` gives up those workers only in a request after that error, since the first one's flag was meant for others.

**Cost.** Batches are unavailable until then.

**Test.** `test_batch_recovery.py`: `an_outage_during_the_restoration_loses_no_batch_without_consent`. Both cases failed without the fix.
