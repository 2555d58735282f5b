# An expired bucket lock is restored after a client of 0.4.0 has exported

**Found by** the exports tester (a model).

**Symptom.** A client of 0.4.1 is cut off from the bucket after its commit. A client of 0.4.0 takes the expired lock and publishes a later
export. The first client then replaces that export by its earlier rows, and both exit with status 0. With clients of one version it fails.

**Cause.** `read_or_restore_lock` takes a remaining claim as proof that no other client has held the lock, but 0.4.0 deletes no claims.

**Fix.** Below feature version 7, a holder deletes its claim as soon as it has checked `If-None-Match` with it, so no process restores
its lock, even if the cluster is finalized during the export.

**Cost.** Until finalization, each lock takes one more request, and a [late deletion](late-deletion-removes-bucket-lock.md) of the lock
fails the running export, as in 0.4.0.

**Test.** `test_an_expired_lock_is_not_restored_until_finalization` in `tests/test_bucket_upgrade.py`.
