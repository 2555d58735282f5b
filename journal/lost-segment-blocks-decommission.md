# One lost segment blocked every decommission, and the named remedies did not end the wait

**Found by** the tester of the storage fixes (a model).

**Symptom.** After every copy of a merged segment, a stored table or an index shard was lost, the decommission of a healthy worker waited without end. `dataset undo` cannot
rewrite a lost segment, and a dropped table stays for 24 hours.

**Cause.** [The previous fix](disk-returns-during-inventory.md) takes no inventory as proof that a worker lacks a last copy, and assumed that the operator can remove whatever is lost.

**Fix.** Only the operator knows that no disk will return. `cluster decommission --force` says so, and the leader then ignores segments without a copy that is up. It still moves every other copy, and first waits for a running worker's inventory.

**Failed attempt.** At first the option only made the leader trust the worker's inventory. The next tester (a model) showed that dead workers with the last copies still waited without end.

**Cost.** One more option, which 0.4.0 did not need.

**Tests.** `absent_disks: a_forced_decommission_ends_beside_lost_segments_and_moves_the_others` and `a_forced_decommission_removes_the_dead_holders_of_a_lost_segment`.
