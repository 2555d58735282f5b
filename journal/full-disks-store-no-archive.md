# Disks within their reserve stored no batch archive

**Found by** the recovery tester (a model), in the first version of the [batch archives](etcd-lacks-latest-results.md).

**Symptom.** With less than the reserve free, batches succeeded, and `cluster recover` lost all of them.

**Cause.** An archive of a few KiB was refused like an ingest.

**Failed attempt.** Commit 742b74a9 let archives use half of the reserve. Short jobs then took the space of a running expiry, 4 KiB each, and it failed in
`an_expiry_on_full_disks_finishes_beside_short_jobs`. An expiry is the remedy for full disks, so that is undone.

**Open.** The archives are written once the disks have space. Until then, a recovery loses those batches, and counts them.

**Tests.** `test_batch_recovery.py`: `a_batch_is_archived_once_the_disks_have_space`, and the expected failure `a_batch_on_full_disks_is_archived`.
