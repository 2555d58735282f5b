# A decommission beside full disks gave up the only archive of a batch

**Found by** a tester (a model) of the [wait for the archives](decommission-loses-batch-archives.md).

**Symptom.** A batch ended while only worker-2 had space for its archive. `cluster decommission worker-2` succeeded without a warning, and no worker had the archive any more.

**Cause.** The drain ignored every recorder that refused an archive for space, so that it would not wait for archives that fit no disk. It never asked what the leaving worker held.

**Fix.** Once nothing else remains, the leader lists the copies of the remaining recorders. If the catalog has an archive that they all lack, it lists those of the leaving worker too, and the drain
waits if that has it or does not answer. The command names the remedies: free space, delete the batch, or `--force`. The check keeps no state, so it holds across a leader change.

**Cost.** Usually one request to a recorder per drain call. While an archive has no copy on a recorder, a dead worker's decommission waits until it has been down for 5 s.
The drain's response has the new field `may_hold_last_archive`.

**Limit.** A worker that stays down is removed without this check, since nothing shows what it holds. With only one recorder that has space, the archive keeps one copy until another has.
Both belong to the open issue of batches that end on full disks.

**Test.** `batch_recovery: a_decommission_keeps_the_only_copy_of_an_archive` and `the_only_copy_of_an_archive_can_be_given_up`. They failed before the fix.
