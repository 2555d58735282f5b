# A copy of a failed disk supersedes a replaced disk

**Found by** the disk history tester (a model).

**Symptom.** One disk of each worker is replaced. The other fails before the next change, and later returns as a copy on new hardware. The worker sets
aside the records of the replaced disk. After the loss of etcd, `cluster recover` exits 0 without the ingests since the failure. 0.4.0 recovers them.

**Cause.** `has_joined_after_backup` takes any copied disk for a restored backup, and needs no write by a leader. So it discards records while etcd is
empty, when no restored catalog exists that they could contradict.

**Test.** `disk_histories: a_copy_of_a_failed_disk_does_not_supersede_a_replaced_one`.

**Fix.** The [change](later-disk-replays-abandoned-history.md) that caused it is reverted.
