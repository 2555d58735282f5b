# `cluster recover` gave up the records on failed disks without `--force`

**Found by** the disk history tester (a model).

**Symptom.** etcd is lost. One disk of each worker is outdated, and the other has failed during `cluster recover`, which exits 0 without the ingests that
only the failed disks have. Their records are overwritten when they return. 0.4.0 does the same.

**Cause.** `describe_missing_witnesses` counts a worker as having reported even if failed disks leave it without a quorum. The recovered catalog has a
later generation, so the returning disks count as outdated.

**Fix.** For a rebuild, a worker with a failed disk has reported only if its other disks are known to have its last state. Otherwise it counts like a worker that is down.
A cold start does not wait in that case, as before: it starts no generation, so a disk that returns with later records still stops the leader.

**Cost.** A recovery needs `--force` while a recorder lacks half of its disks, such as one of two.

**Test.** `disk_histories: recovery_without_force_keeps_the_records_of_failed_disks`, which failed without the fix. `recovery_proceeds_with_a_failed_disk_that_has_a_mirror_or_is_given_up` checks what still succeeds.
