# A disk from after a backup brings the abandoned history back

**Found by** the operations tester (a model), as OP7.

**Symptom.** Disks are added after a backup, the backup is restored, and the same disks are added again. The leader stops serving and
advises `cluster recover`, which advises `--force`. That installs the abandoned history: a dataset that was dropped there is dropped
again, with an ingest that was acknowledged after the restore. A disk that was absent during the restore, or comes from another worker, does the same.

**Cause.** A restore keeps the cluster's ID and generation, so `identity` accepts the disk. `MirroredCommitLog::find_newest_mirror` ordered
a worker's disks by generation and index, which do not order two histories. One later disk thus outranked all restored ones,
and `describe_history` copied its records over theirs.

**Fix.** Before a leader's first write to a worker process, each disk stores an *activation* in `membership`: the time, the worker and its
position. A disk that missed the last activation but is ahead of the disks that took it has another history. So has one that joined after a backup
from which all earlier disks were restored, and one whose records are no prefix of the newest. Its records and position are renamed to
`*.abandoned`, and it is filled like an empty disk. Another worker's disk does not count towards the quorum of witnesses.

**Rejected.** Trusting only the disks in another disk's `mount_table` misses the absent disk, and distrusts a renamed one.
A first version created the activation at feature version 6 without storing it, and so discarded a new cluster's first records.

**Limits.** A disk that was in use at the backup and returns before a leader has written to the restored ones cannot be told from the witness of
an accidental rollback, and remains one. A worker whose disks all missed the restore has nothing to compare. An unfinalized cluster writes no
activation. Two disks that were never open together since the restore are ordered by the wall clock.

**Cost.** One durable write per disk and worker start, and a new file at feature version 7.

**Test.** `tests/test_disk_histories.py`, and `MirroredCommitLogTest.ADiskOfAnotherWorkerIsNoWitness`.
