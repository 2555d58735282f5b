# A restore makes revoked tokens work again

**Found by** the operations tester (a model).

**Symptom.** An `admin` token is revoked after a backup. Once the backup is restored at its original path, that token drops a dataset.
No document or message says so.

**Cause.** Revocations are in the catalog, which the restore rolls back. The restored directory keeps its credentials, which sign the tokens.

**Test.** `open_operations_finds: restore_refuses_or_names_a_token_that_was_revoked_after_the_backup`.

**Open.**
