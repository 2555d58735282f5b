# After a forced start, an incremental export keeps abandoned rows

**Found by** the operations tester (a model).

**Symptom.** etcd, the leader and two workers return with older directories, and `cluster recover --force` starts the cluster without the third.
After two more ingests, an incremental sort succeeds. Its export has an abandoned ingest, and lacks an acknowledged one.

**Cause.** An export's origin is a dataset ID and a sequence. `CatalogService::accept_history` keeps the generation, and so that ID, while the
abandoned sequences go to other changes. A restored backup has the same defect.

**Test.** `open_operations_finds: incremental_export_after_a_forced_start_has_no_abandoned_rows`.

**Open.**
