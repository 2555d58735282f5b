# A deployment that 0.1.0 initialized served nothing after the upgrade (XS3)

**Found by** the storage tester (a model). The fix of K8 caused it.

**Symptom.** With every process up, the leader waited for "3 of 3 workers". `cluster wait` still exited 0 in its first 20 s.

**Cause.** The leader counts configured workers by ID. 0.1.0 wrote none to a process's configuration, and a host's `cluster up` does not
rewrite that. `cluster wait` read only `refusal`, which a new leader withholds for 20 s.

**Fix.** The leader then reads the IDs from the host's `cluster.json`. `/v1/cluster` has `is_confirmation_pending`, and `cluster up`,
`wait` and `restart` wait until it is false.

**Rejected on paper.** Matching addresses: the catalog has only the IDs of removed workers, which must not count.

**Also checked,** by reading. Nothing else uses an endpoint's ID. Old files also lack `cluster_id`, which is derived, and `rack`, `rates`
and `removed_workers`, which default to none.

**Cost.** None.

**Tests.** `test_workers_confirm_the_history_under_a_configuration_of_version_0_1_0` and
`test_cluster_wait_fails_while_the_history_is_unconfirmed`.
