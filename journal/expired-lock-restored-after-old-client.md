# An expired bucket lock is restored after a client of 0.4.0 has exported

**Found by** the exports tester (a model).

**Symptom.** A client of 0.4.1 is cut off from the bucket after its commit. A client of 0.4.0 takes the expired lock and publishes a later
export. The first client then replaces that export by its earlier rows, and both exit with status 0. With clients of one version it fails.

**Cause.** `read_or_restore_lock` takes a remaining claim as proof that no other client has held the lock, but 0.4.0 deletes no claims.

**Test.** `open_export_finds: an_expired_lock_is_not_restored_until_finalization`.

**Open.**
