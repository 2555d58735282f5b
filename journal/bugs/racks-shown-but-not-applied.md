# Racks were shown but not applied

OP8, found by the operations tester (a model).

**Symptom.** After `cluster up --racks 3` on a running cluster, `status` showed racks and `wait` succeeded, but stopping
one rack left groups without a copy.

**Cause.** A worker read its rack only at its start, and `status` printed the rack of `cluster.json`.

**Fix.** A worker reloads its rack when its configuration file changes, and the leader applies and stores it. Restarting
the workers instead would have cost running jobs their rounds. `status` prints the rack that the leader uses. A worker
that lacks its declared rack is `recovering`, so `up` and `wait` do not return before it applies.

**Also checked.** By reading only: in a deployment, `wait` succeeded likewise before the hosts had their new
directories. It now waits.

**Cost.** One `stat` per heartbeat. `wait` also waits if the client's own `cluster.json` names outdated racks.

**Tests.** In `tests/test_copy_counts.py`: `test_racks_apply_to_running_workers`.
