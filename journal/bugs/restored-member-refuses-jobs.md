# A restored member that was down made the planner refuse jobs

Found by the independent checker of the tests (a model). No release has this bug.

**Symptom.** `test_cold_start_proceeds_without_other_workers_and_if_forced_without_a_recorder` failed once: a sort was refused
with "the workers' memory cap of 0 B is too small". After `cluster recover --force` on a lost etcd, one worker that is down causes the same.

**Cause.** The leader now restores a member from the catalog if etcd has no record of it. The catalog has no thread count or
memory cap, and the planner took the minimum over all members.

**Fix.** The minimum omits a member until its first heartbeat. It still counts as a worker. The scheduler reads these fields too,
but assigns no task to a worker that is down.

**Cost.** If that worker is smaller than all others, a plan can exceed its memory.

**Test.** `catalog_recovery: jobs_run_after_a_recovery_while_a_worker_is_down` failed without the fix.
