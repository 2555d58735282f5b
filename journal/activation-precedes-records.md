# An outdated disk that failed to append supersedes the current one

**Found by** the disk history tester (a model).

**Symptom.** A worker starts with only its outdated disk, whose appends of commit records fail. When the current disk returns, its records are set aside.
After the loss of etcd, `cluster recover` exits 0 without the ingests that only this disk had. 0.4.0 recovers them.

**Cause.** `MirroredCommitLog::append_chunk` stores the activation before the records. `is_superseded` assumes that the disks of the last activation
have that leader's position, so the current disk is ahead of them in another term.

**Test.** None remains, since the trigger needs the reverted files.

**Fix.** The [change](later-disk-replays-abandoned-history.md) that caused it is reverted.
