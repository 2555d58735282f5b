# The standby rollback test had been replaced by a weaker one (K26)

**Found by** a review of the tests' history (a model).

**Symptom and cause.** Commit 9d43f19 replaced the test that rolled etcd back past an acknowledged ingest under live standbys. Its successor
rolls back only a setting.

**Fix.** `test_a_standby_does_not_hide_a_rollback_of_etcd` is back beside it. It requires a refusal, a rebuilt catalog, and all records after
another takeover. The product needed no change, so the test also passes on 0.2.0.
