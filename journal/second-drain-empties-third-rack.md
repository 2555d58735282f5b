# A second drain empties one of three racks

**Found by** the operations tester (a model).

**Symptom.** In a deployment, a rack's two workers are drained by separate commands, which both succeed. After the first removal, the second is
refused, and that worker stays draining. `cluster wait` succeeds, but the loss of another rack stops ingest. With three coordinators,
the ingest's error names a dead coordinator's refused connection instead of the leader's reason.

**Cause.** `remove_workers` demands three racks, but counts draining workers. The leader's `check_remaining_domains` omits them, but demands only
two domains. In `ClusterClient::call_api`, any `kUnavailable` error replaces the last one.

**Fix.** The leader, which knows the draining workers, refuses to empty one of the last three racks.

**Test.** `test_successive_drains_leave_three_racks` in `tests/test_worker_departures.py`.
