# After the loss of etcd, late disks lose the whole catalog

**Found by** the disk history tester (a model).

**Symptom.** etcd and the leader's directory are lost, and the workers start with only empty directories: mount points that no table names, or one
empty disk while the other has failed. A new cluster forms. When the intact disks return, each worker sets their commit records aside, and the leader
quarantines every segment and deletes it after a day. `cluster recover` exits 0 with `dataset_count` 0. 0.4.0 stops serving and recovers everything.

**Cause.** The new leader's first write at feature version 7 is an activation, although its catalog has sequence 0 and the worker reported no history.
`is_superseded` then takes each returning disk for one that missed a restore. `decide_without_log` lets etcd start empty although disks have failed.

**Test.** `disk_histories: late_disks_restore_the_catalog_after_the_loss_of_etcd`.

**Fix.** The [change](later-disk-replays-abandoned-history.md) that caused it is reverted.
