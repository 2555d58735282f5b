# A disk from after a backup brings the abandoned history back

**Found by** the operations tester (a model).

**Symptom.** Disks are added after a backup, the backup is restored, and the same disks are added again. The leader stops serving and
advises `cluster recover`, which advises `--force`. That installs the abandoned history: a dataset that was dropped there is dropped
again, with an ingest that was acknowledged after the restore. The restore procedure says to erase later hosts, but not later disks.
If the abandoned history has its own checkpoint, removing the disks again does not help, and `cluster recover` loses the data without `--force`.

**Cause.** A restore keeps the cluster's ID and generation, so `identity` accepts the disk. `MirroredCommitLog::find_newest_mirror` orders
a worker's disks by generation and index, without comparing their histories. One later disk thus outranks all restored ones,
and `describe_history` copies its records over theirs.

**Failed attempt.** Commit d209a28f stored on each disk when a leader had last begun to write to it, and set aside the records of a disk that had missed
that but was ahead. The disk history tester (a model) then lost acknowledged ingests silently in six ways, such as
[late disks after the loss of etcd](empty-catalog-supersedes-late-disks.md). That is worse than this bug, which stops the leader first, so it is reverted.
A worker cannot tell a deliberate restore from an accidental rollback.

**Rejected on paper.** A new generation at the restore would discard its batches and stored output, and silently supersede the disks of an accidental rollback.

**Partial fix.** The workers stay as they are, and the choice is the operator's, as after a [forced start](recovery-reverts-forced-start.md). Recovery took changes that no
worker has for unacknowledged. If every worker runs, it now asks the coordinators, whose position files show that they were acknowledged. It then refuses without
`--force`, keeps the catalog with it, and says how to keep the other history.

**Second fix.** If etcd restarted after the disks had joined, their records contradicted its log. `cluster recover` set that log aside, and with it the only copy of
the restored history. A recovery now starts a contradicted log if all members answer and most have one. The leader refuses to serve, and offers the same choice.

**Cost.** The leader still stops until `cluster recover`. After a plain rollback of all members, that command reports `is_metadata_replaced` as false.

**Tests.** `test_later_disks.py`. Its first test failed without the first fix, and `the_restored_history_can_be_kept_after_a_restart_of_etcd` without the second.
The last is an expected failure for the case below.

**No fix is possible** if no dataset has changed since the restore. Compare a restore whose later disk returns with an accidental rollback of etcd and of the other disks
while that disk was off the list: every file is equal, and in the second case the disk has acknowledged ingests that a recovery must install. The evidence is also
missing while the coordinator that led after the restore is down; the refusal then says that `--force` gives up the catalog's changes.

If the later history has no checkpoint of its own, the recovery instead reports the workers' records as damaged, and `--force` keeps the restored catalog. By reading,
a worker appends the later disk's tail to its other disks' different records. After an accidental rollback of those disks, that would give up the later changes.
