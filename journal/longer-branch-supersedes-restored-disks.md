# In an unfinalized cluster, a disk that missed a restore supersedes the restored ones

**Found by** the disk history tester (a model).

**Symptom.** A disk returns with a longer history from before a restore. The worker sets aside the records of all its restored disks, and the leader stops
serving. If that disk is taken out again and etcd is lost before a leader has refilled the others, an empty cluster starts. 0.4.0 keeps those records.

**Cause.** An unfinalized cluster writes no activation, so `find_newest_mirror` picks the longer branch. `abandon_other_histories` then discards
each disk whose records are no prefix of it.

**Test.** None remains, since the trigger needs the reverted files.

**Fix.** The [change](later-disk-replays-abandoned-history.md) that caused it is reverted.
