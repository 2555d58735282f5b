# A rewrite deleted three copies for two

ST2, found by the storage tester (a model).

**Symptom.** Two of six disks were lost right after an expiry, and records that had had three or five copies were gone.

**Cause.** `GroupRewriter` committed once each new group had two copies, and the replaced groups were purged 250 ms
later.

**Fix.** `ReplicaMap::replicate_staged_group` has all copies made before the commit. Keeping the old groups longer would
not help, since no snapshot reads them. The commit does not wait for a copy for which only these workers remain: ones
that are down, and ones that stall or have failed three tasks in a row and are either full or all in one domain.
Otherwise one fault would stop expiry on three machines. The further copies start after the last step, so that on full
disks they cannot take the steps' space.

**Also checked.** A flush of the ingest index replaced five copies by three, and a repeat that restores an ingest
replaced its groups by two copies; both now use the same function. Stored job output replaces nothing. A deposed leader
that trims surplus copies was examined by reading only, and needs no change: a leader trims only if every kept copy is
on a worker that has listed its files to that leader, a worker applies deletions and lists files in one thread, and it
rejects the responses of an older epoch from then on. So the old leader cannot delete a copy that the new one counts.

**Cost.** Undo, expiry and compaction return later, by the time of the further copies, which have no rate limit and may
use half of a disk's reserve. Old and new data coexist with all their copies. If failing workers in two domains leave no
other choice, the operation fails after 60 s and changes nothing.

**Tests.** In `tests/test_copy_counts.py`: `test_a_rewrite_keeps_the_tolerance_of_lost_disks`,
`test_an_index_file_is_committed_with_all_its_copies`, `test_a_restored_ingest_keeps_its_replica_count`.
`test_an_expiry_does_not_need_a_faulty_third_machine` guards availability, and also passed before.
