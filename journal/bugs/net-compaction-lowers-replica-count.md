# `compact --net` lowered the replica count

ST16 and H3, found by the storage and history testers (models).

**Symptom.** Records with three or four copies had two afterwards, and two lost disks destroyed them.

**Cause.** The net records got the dataset's default, which its first ingest sets.

**Fix.** They get the highest replica count of the groups that they replace.

**Also checked.** Folding a link log and `replace` share that code. A repeat that restores an ingest had the same
mistake, and now keeps the original count. Merges and splits keep the count.

**Cost.** In a dataset with mixed counts, all net records take the highest.

**Tests.** In `tests/test_copy_counts.py`: `test_a_rewrite_keeps_the_tolerance_of_lost_disks[net-4]`,
`test_a_restored_ingest_keeps_its_replica_count`.
