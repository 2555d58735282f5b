# `run_query` on a stopped backup was answered by the original (OPS5)

**Found by** operations tester (a model). The query gave the original's 150 records, although the backup has 100.

**Cause.** The connection took the addresses of `cluster.json` once, and never checked whether the local cluster runs.

**Fix.** Each query makes the program's check, and reads `cluster.json` again if it has changed. Asking the program was rejected,
since `run_query` starts no process.

**Cost.** A few `stat` calls per query. The rule exists in both languages.

**Test.** `test_a_query_on_a_backup_does_not_reach_the_original`.
