# A new deployment without one control host stayed at the previous feature version

**Found by** the operations tester (a model).

**Symptom.** A new deployment is started with `cluster recover --force` while one control host is absent. It serves at feature version 6, and stays there if
its leader restarts. Its records lack `max_lags`, so after an expiry a bound on a second timestamp counts too few.

**Cause.** A new cluster was finalized like an upgrade: in the background, once every coordinator and etcd member had answered, and only in the first term.

**Fix.** A catalog on which no leader has served is raised when the workers confirm it, before the first request. An etcd that was lost during an upgrade is
contradicted instead, and its recovery restores the version. The background thread is gone.

**Cost.** A new cluster cannot start with processes of two releases.

**Test.** `test_upgrade_order.py`: `a_new_deployment_is_finalized_without_one_control_host`. Both cases failed without the fix.
