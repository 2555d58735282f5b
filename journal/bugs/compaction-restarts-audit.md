# Compaction restarted a member's audit (YU1)

**Found by** tester of long uptimes (a model). With 39,900 retained batches, `cluster restart` took 167 s. Members repeated their
audit after "required revision has been compacted".

**Cause.** The audit reads all keys at one revision, and the leader compacted up to the current one every 10 s.

**Fix.** Compaction keeps the last minute of history.

**Cost.** etcd's database holds a minute of replaced values instead of 10 s. A start still takes time in proportion to the
retained results.

**Test.** `test_compaction_keeps_the_revision_of_a_running_audit`.
