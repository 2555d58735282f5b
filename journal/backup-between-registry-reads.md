# `--skip-stored` omitted rows if the backup was taken between its registry reads

**Found by** the operations tester (a model). One ingest spanned a backup, another client's ingest of the file's start, and the restore. It stored only the file's tail.

**Cause.** The guard has the history of the first read, which the restored cluster shares. A later read had seen an entry of the abandoned history.

**Fix.** Entries from a later state than the first read's are read again before the commit, as all lookups are before `cluster finalize`.
The registration of a skipped file keeps the same narrow window as there.

**Test.** `test_a_grown_file_is_stored_whole_if_the_backup_was_taken_during_its_ingest`.

**Cost.** One more request per 4,096 such entries, and only if the registry changed during the ingest.
