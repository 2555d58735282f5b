# A batch that ends just after a leader's start can miss its archive (open)

**Found by** repeated runs of a new test on a loaded host: one of its first three failed.

**Symptom.** A resumed batch ended 10 ms after the new leader saw its workers as up, and the client got its result. The cluster stopped half a second later.
After a rollback of etcd and `cluster recover`, the batch did not exist.

**Cause**, by reading only. `ArchiveStore::put_archive` and `wait_until_recorded` do not wait while the leader knows fewer than two running recorders,
which is also so before their first reports. The repair of archives runs only every 2 s.

**Not tried.** Let a new leader wait for those reports before it ends a batch.

**Test.** Expected failure, not strict: `batch_recovery: a_batch_that_runs_in_the_old_etcd_keeps_its_later_output`. Only the missing batch is excused.
