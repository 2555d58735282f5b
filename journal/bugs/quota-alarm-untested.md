# Clearing a quota alarm was untested

K35, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`aee1a08` removed etcd's quota and its test, but kept the code that clears an alarm left by 0.1.0.

**Test.** `metadata: a_restart_clears_a_stored_quota_alarm` raises the alarm through etcd's API, checks that a write is refused, and
restarts the cluster. Writes and an ingest must then succeed. It passed without a change of the product, and uses one member.
