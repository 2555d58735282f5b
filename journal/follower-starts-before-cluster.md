# A follower that starts before `cluster up` stores nothing (CN8)

**Found by** a clients tester (a model).

**Symptom.** It kept saying that the cluster is stopped.

**Cause.** A client reads that state once.

**Fix.** The follower opens a new client whenever the cluster is unavailable.

**Cost.** None.

**Test.** `test_a_follower_starts_before_its_cluster_and_outlasts_a_restore` in `tests/test_ingest_follow_faults.py`.
