# A follower raises the formats of a restored cluster

**Found by** the operations tester (a model).

**Symptom.** A backup from before an upgrade is restored and started with the new programs, while `ingest --follow` of the finalized cluster
keeps running. `status` then has `is_finalized` true without any `cluster finalize`, and the previous release's workers refuse their directories.

**Cause.** Each decoded RPC message calls `observe_cluster_feature_version`, also a client's message at the leader. The leader passes
that version on to the workers, although its catalog has the earlier one.

**Test.** `open_operations_finds: follower_does_not_finalize_a_restored_cluster`.

**Open.**
