# A rollback of etcd is served although the later commit records return

**Found by** the disk history tester (a model).

**Symptom.** One disk of each worker is absent during some ingests. etcd and the leader's directory are then rolled back, and the other disks are late
at the next start. When they return, their records are set aside, and the leader goes on serving without those ingests. No worker's disk was restored,
and no dataset has changed since the start. 0.4.0 stops serving and names the missing sequence.

**Cause.** A leader serves once every worker has reported, even with an outdated disk alone. Its first write is an activation, which `is_superseded` takes
for the operator's decision to give up the later records.

**Test.** `disk_histories: late_disks_reveal_a_rollback_of_etcd`.

**Fix.** The [change](later-disk-replays-abandoned-history.md) that caused it is reverted.
