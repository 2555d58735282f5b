# `cluster recover` gives up the records on failed disks without `--force`

**Found by** the disk history tester (a model).

**Symptom.** etcd is lost. One disk of each worker is outdated, and the other has failed during `cluster recover`, which exits 0 without the ingests that
only the failed disks have. Their records are overwritten when they return. 0.4.0 does the same.

**Cause.** `describe_missing_witnesses` counts a worker as having reported even if failed disks leave it without a quorum. The recovered catalog has a
later generation, so the returning disks count as outdated.

**Test.** `disk_histories: recovery_without_force_keeps_the_records_of_failed_disks`.

**Open.**
