# A worker with an empty or old disk confirmed a rolled-back catalog (partly open)

**Found by** the final check tester (a model), by reading, as a lead of XF1. A fixer (a model) reproduced it.

**Symptom.** Four of five recorders were down, and the other five of nine workers acknowledged an ingest. etcd and the coordinator were
then restored, and the fifth recorder's disk was emptied or restored. With the five original recorders up, the leader served 100 of 200
records. Two emptied recorders had the same effect.

**Cause.** Every report counted as evidence. Half of the workers can share just one worker with the majority that witnessed a change of
the recorders, and two recorders alone can witness one.

**Fix.** The half counts neither workers without a history nor the machine with the most workers. If recorders in two failure domains are
empty, the leader waits for every worker. An empty worker gets no position until the leader serves, so it stays recognizable.
`cluster recover` uses the same check.

**Cost.** A cold start needs one more machine than half of the workers, and one more worker per empty disk. On two equal machines that is
every worker. One empty recorder and one dead worker among six do not block it. A worker that is no recorder counts as empty until it has
stored a position, a few seconds after the first ingest.

**Open** for snapshots; [copies are now recognized](../design/rollback-evidence.md). Old disks on two or more machines, restored together with etcd and the leader, can still hide a change of the recorders while
every worker with later state is down. Every running process then has the state of an ordinary cold start with those workers dead, so
only a wait for all workers at every cold start could prevent it. One old disk can suffice if the majority included workers that were
added after the backup.

**Failed attempt.** Discounting a machine among the configured workers too blocked an ordinary restart while a new worker had yet to start
(`test_copying_a_host_directory_keeps_a_linked_etcd_directory`).

**Rejected on paper.** Discounting a rack instead of a machine: with a rack that has half of the workers, any dead worker elsewhere would
block a cold start.

**Tests.** `tests/test_rollback_witnesses.py`, of which four cases failed without the fix. `test_two_old_recorders_do_not_confirm_a_rollback`
was an expected failure. XF1's variant with an old disk was already refused, and is now a case of
`test_a_recorder_that_was_down_for_long_still_witnesses_a_rollback`.
