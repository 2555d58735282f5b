# A job waited for a stopped upgrade without a timeout

**Found by** a review of the recorded limits (a model).

**Symptom.** With only the leader upgraded, a job never ended.

**Cause.** No stall timeout ran while any worker of another release sent heartbeats.

**Fix.** The timeout is suspended only while the upgrade advances: for ten stall timeouts after the leader's start or a worker's change of release. The abort names the upgrade.
The plain stall timeout would have aborted jobs in every upgrade of a large cluster.

**Cost.** A job that needs a worker of the other release aborts if the upgrade pauses for 11 minutes, by default. `batch rerun` repeats it.

**Tests.** `rolling_upgrade: a_job_aborts_if_the_upgrade_stops` and `a_batch_waits_past_its_stall_timeout_for_workers_of_its_version`.
