# After a forced start, an incremental export keeps abandoned rows

**Found by** the operations tester (a model).

**Symptom.** etcd, the leader and two workers return with older directories, and `cluster recover --force` starts the cluster without the third.
After two more ingests, an incremental sort succeeds. Its export has an abandoned ingest, and lacks an acknowledged one.

**Cause.** An export's origin is a dataset ID and a sequence. `CatalogService::accept_history` keeps the generation, and so that ID, while the
abandoned sequences go to other changes. A restored backup has the same defect.

**Fix.** An export's origin includes the hash of the term that issued its sequence, as after a restore.

**Test.** `test_incremental_export_after_a_forced_start_has_no_abandoned_rows` in `tests/test_kept_work_identity.py`.
