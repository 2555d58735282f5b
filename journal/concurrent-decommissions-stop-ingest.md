# Two decommissions at once stop ingest

**Found by** the operations tester (a model).

**Symptom.** On three workers, two `cluster decommission` commands start together. Both exit with status 1, and both workers stay draining.
Every ingest then fails, also after `cluster restart`, while `cluster wait` succeeds. Only `DELETE /v1/workers/{index}/drain` ends that state.

**Cause.** `WorkerRegistry::drain_worker` releases the lock between `check_remaining_domains` and `set_draining`, so both checks pass.
Each later request fails that check.

**Fix.** One mutex spans the check and the drain or removal.

**Test.** `test_concurrent_decommissions_leave_two_machines` in `tests/test_worker_departures.py`.
