# `cluster recover` did not start a crashed local cluster

OP24, found by an operations tester (a model).

**Symptom.** "only 0 of 1 metadata processes answer".

**Cause.** It took a stale `run/` for a running cluster.

**Fix.** It starts a local cluster that has no live process.

**Test.** `test_recover_starts_a_cluster_whose_processes_were_killed`.
