# Disks within their reserve stored no batch archive

**Found by** the recovery tester (a model), in the first version of the [batch archives](etcd-lacks-latest-results.md).

**Symptom.** With less than the reserve free, batches succeeded, and `cluster recover` lost all of them.

**Cause.** An archive of a few KiB was refused like an ingest.

**Fix.** It may use half of the reserve, as a rewrite may. The other half stays for commit records.

**Cost.** An expiry on full disks has that much less space.

**Test.** `test_batch_recovery.py`: `an_archive_uses_the_reserve`, which failed without the fix.
