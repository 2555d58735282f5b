# A follower raised the formats of a restored cluster

**Found by** the operations tester (a model).

**Symptom.** A backup from before an upgrade is restored and started with the new programs, while `ingest --follow` of the finalized cluster
keeps running. `status` then has `is_finalized` true without any `cluster finalize`, and the previous release's workers refuse their directories.

**Cause.** Each decoded RPC message calls `observe_cluster_feature_version`, also a client's message at the leader. The leader passes
that version on to the workers, although its catalog has the earlier one.

**Fix.** The leader refuses an ingest client's request that has a later version than the cluster. The follower then learns the version again, and goes on.

**Cost.** None.

**Test.** `test_restored_feature_version.py` failed without the fix. It now also requires that the follower stores every file.

**Other servers.** A segment that a client wrote across the restore raised its worker's version, and so the leader's. Workers, coordinators and etcd supervisors
now learn nothing from the RPC methods that clients may call. `a_segment_from_before_the_restore_does_not_finalize_the_cluster` failed without that.

An exporter does learn from its clients, so the leader ignores the version of its polls and token checks too; see `an_export_from_before_the_restore_does_not_finalize_the_cluster`.

**Not covered, by reading.** That exporter keeps the later version until it restarts. On a named host, its address probes can pass it on.
