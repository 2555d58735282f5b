# An ingest that ran across a restore omitted or repeated rows

**Found by** the operations tester (a model).

**Symptom.** `--skip-stored` compared a grown log with its stored version while the cluster was restored from a backup without that version. It then stored only the last 1,000 of 3,001,000 rows, with
exit status 0, and every later run skipped the file. Two runs that overlapped a restore stored one file twice.

**Cause.** The commit's guard had only a change index, which the restored history uses again. It noticed newer entries, but neither vanished ones nor those below the abandoned index.

**Fix.** From feature version 7 on, a registry position has its position in the catalog's history. A guard is stale unless the catalog still shares that history, so the client compares its files again.
Commits and `write-registry` use the same check.

**Failed attempt.** The first version set the field at feature version 6 too, so every ingest failed until `cluster finalize`. A second tester (a model) found that.

**Cost.** 41 bytes per request. An ingest that runs across `cluster recover` reads its files again.

Before `cluster finalize`, the messages have no field for the history, so the client [compares its entries again](unfinalized-ingest-across-restore.md).

**Limit.** The position is that of the client's first lookup. By reading, a run that also overlaps the backup itself, made from live snapshots, can still see an entry that the restore removes.

**Test.** `test_ingest_across_restore.py`. Both cases failed before the fix.
