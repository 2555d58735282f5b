# A small deletion was sometimes refused just after the disks had filled

**Found by** repeated runs of the new tests under load.

**Symptom.** With 2 MiB free per worker and a held snapshot, the deletion of 200 of 20,000 records failed with "would take the disk space that worker-0 keeps free".

**Cause, by reading.** An operation fixes its limits at its start, from the ledger's reports, which were up to 500 ms older than the leader's. The older free space gave a limit above all that was still free.

**Fix.** The operation updates the ledger first, with the function that the scheduling loop uses.

**Test.** `rewrite_space: a_small_deletion_succeeds_beside_a_held_snapshot_within_the_headroom`, which is unchanged. It failed 4 of 30 runs without the fix, and none of 30 with it.
