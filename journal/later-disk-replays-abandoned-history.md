# A disk from after a backup brings the abandoned history back

**Found by** the operations tester (a model).

**Symptom.** Disks are added after a backup, the backup is restored, and the same disks are added again. The leader stops serving and
advises `cluster recover`, which advises `--force`. That installs the abandoned history: a dataset that was dropped there is dropped
again, with an ingest that was acknowledged after the restore. The restore procedure says to erase later hosts, but not later disks.
If the abandoned history has its own checkpoint, removing the disks again does not help, and `cluster recover` loses the data without `--force`.

**Cause.** A restore keeps the cluster's ID and generation, so `identity` accepts the disk. `MirroredCommitLog::find_newest_mirror` orders
a worker's disks by generation and index, without comparing their histories. One later disk thus outranks all restored ones,
and `describe_history` copies its records over theirs.

**Test.** `open_operations_finds: disks_from_after_a_backup_do_not_replace_the_restored_history`.

**Failed attempt.** Commit d209a28f stored on each disk when a leader had last begun to write to it, and set aside the records of a disk that had missed
that but was ahead. The disk history tester (a model) then lost acknowledged ingests silently in six ways, such as
[late disks after the loss of etcd](empty-catalog-supersedes-late-disks.md). That is worse than this bug, which stops the leader first, so it is reverted.
A worker cannot tell a deliberate restore from an accidental rollback. The next attempt should have the restore itself start a new generation.

**Open.**
