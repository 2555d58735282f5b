# A restore makes revoked tokens work again

**Found by** the operations tester (a model).

**Symptom.** An `admin` token is revoked after a backup. Once the backup is restored at its original path, that token drops a dataset.
No message says so.

**Cause.** Revocations are in the catalog, which the restore rolls back. The restored directory keeps its credentials, which sign the tokens.

**Test.** `open_operations_finds: restore_refuses_or_names_a_token_that_was_revoked_after_the_backup`.

**No evidence survives.** Take two histories: a backup, then its restore; and the same with a revocation in between. A restore replaces every file that the
cluster writes, and may follow the loss of all of them. So both end with equal files, and the token's holder has the same directory in both. Whatever accepts the
token in the first, as the manual promises by keeping the credentials, accepts it in the second.

**Rejected on paper.**

| Option | Reason |
| --- | --- |
| Keep the revocations in a file that the restore spares | A restore on new hosts, or after the loss of the directory, has no such file. |
| Revoke every token at the first start of a copy | A move to another file system and the replacement of half the disks look the same, and would stop every follower. A restored snapshot is not recognizable. |
| Let tokens expire | The token still works until then, and every client needs renewals. |

The restore procedure now asks for the revocations again, or for a rotation of the credentials.

**Open.**
