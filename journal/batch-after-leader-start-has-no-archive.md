# A batch that ended just after a leader's start could miss its archive

**Found by** repeated runs of a new test on a loaded host: one of its first three failed.

**Symptom.** A resumed batch ended 10 ms after the new leader saw its workers as up, and the client got its result. The cluster stopped half a second later.
After a rollback of etcd and `cluster recover`, the batch did not exist.

**Causes.** In three cases a client saw the end before the archive, which only the repair wrote, up to 2 s later:
- The batch ended before the workers had confirmed the leader's history.
- The new leader still listed the recorders as down, since they had not reported yet.
- The previous leader had died between the batch's end in etcd and its archive.

**Fix.** A new leader waits for the recorders' first reports before it writes an archive, for at most its first 5 s. The route that reports a batch writes
a missing archive first, and answers "unavailable" while the history is unconfirmed. The batch itself ends regardless, so a cancellation or a recovery never waits.

**Cost.** If fewer than two failure domains run, reports of ended batches wait for the end of the leader's first 5 s. A batch that ends while a cold start
waits for workers is reported only after that wait.

**Tests.** `test_batch_recovery.py`: the three tests `a_new_leader_*`, `a_batch_that_ends_before_the_history_is_confirmed_is_reported_with_its_archive`,
and `a_batch_that_runs_in_the_old_etcd_keeps_its_later_output`, which showed it.
