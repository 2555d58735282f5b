# A throttled copy of the previous leader delayed every task of its worker

**Found by** the file registry tester (a model).

**Symptom.** After a failover, removing `repair_bytes_per_second` did not speed up a decommission, which still waited after 100 s.

**Cause.** A leader lifts the limit only of the tasks that it has assigned, and a worker runs one task at a time.

**Fix.** A worker lifts the limit of an earlier leader's task as soon as the current leader has a task for it.

**Cost.** After a failover, one copy per worker can exceed the limit.

**Test.** `absent_disks: a_throttled_copy_of_the_previous_leader_does_not_delay_a_decommission`
