# After a restore, an incremental sort kept files of the abandoned history

**Found by** the incremental, history, operations and review testers (models): IC1, HI1, OR1, RV1.

**Symptom.** After the restore of a backup, or on a copy of the cluster, an incremental sort into the same directory succeeded with rows
that the dataset lacked, and without acknowledged ones.

**Cause.** An export's origin was a dataset ID and a sequence. A restored catalog has the same ID, and issues the same sequences again.

**Fix.** The origin also has the hash of the term that issued its sequence. Each leader starts a term with a random nonce, and a term has
one history, so the pair identifies every change up to the sequence. An export from before the backup is still kept. If the term is
forgotten, after 1,024 later elections, nothing is kept. `shares_history` was not used, since it accepts a forgotten term.

**Other places.** The index of summaries is restored with the catalog, so it cannot diverge. A summary's file name now includes the term's
hash too, in case a worker's disk outlives a restore.

**Cost.** What 0.4.0 kept may be wrong, so dataset IDs change once, and its origins no longer parse. The first night after the upgrade computes everything.

**Test.** `test_an_export_of_an_abandoned_history_is_not_kept` in `tests/test_kept_work_identity.py`.
