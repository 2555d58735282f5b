# `--run-id` replayed a deleted result after a rollback and `cluster recover` (NO2)

**Found by** the operations tester (a model).

**Symptom.** A batch was deleted and run again on corrected data. etcd returned to an older disk, and after `recover` the
run ID replayed the first result with exit 0.

**Cause.** Recovery replaced only the catalog. The batches of the rolled-back etcd stayed.

**Fix.** The batches' keys include the generation of the catalog that they belong to. Once the catalog has another, all
batches are hidden. The next submission, or the expiry loop, cancels and deletes them and then stores the new generation,
so a crash in between repeats the deletion. Comparing submission times with the generation was rejected, since it would
depend on the clocks.

**Also checked.** Recovery already discarded stored output and open uploads.

**Cost.** A new key, `batches/v2/generation`. The first submission after a recovery waits for the deletions.

**Test.** `test_recovery_discards_the_batches_of_a_rolled_back_etcd` in `tests/test_reused_run_ids.py`.
