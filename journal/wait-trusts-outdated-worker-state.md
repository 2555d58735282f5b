# `cluster wait` succeeds just after a remote worker's restart

**Found by** the operations tester (a model).

**Symptom.** In a deployment, `cluster wait` exits with status 0 right after a worker was killed and started again, and reports the dead
process as `up`. This happened in 6 of 8 restarts. The documented restart and upgrade loops then stop the next host too. With
`--replicas 2`, "Remove a disk" on two hosts in turn removed both copies of some segments.

**Cause.** `read_cluster_status` takes a worker's state from the leader, which reports `up` until `kReconnectTimeout` has passed. The
comparison of pids in `apply_leader_view` covers only the processes of the command's own machine.

**Fix.** The leader counts each worker's heartbeats, and in a deployment `cluster wait` needs one from each since it began. That takes up to a heartbeat interval more. A leader of 0.4.0 has no count.

**Test.** `test_wait_fails_just_after_a_remote_worker_has_stopped` in `tests/test_worker_departures.py`.
