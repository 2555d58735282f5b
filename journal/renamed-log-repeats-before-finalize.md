# Before `cluster finalize`, a log is stored again after its copy has grown

**Found by** reading (by a model).

**Symptom.** A log and its copy are stored. The copy grows. The log then grows and is renamed between two ingests, and is stored in full.

**Cause.** Feature version 6 has no `inode_hash`, so the copy counted as the renamed log, and its growth superseded both.

**Fix.** Below feature version 7, a version in a history keeps its inode in `scattered_checksums`, which 0.4.0 reads only in a path's entry.

**Cost.** 16 bytes per version. Those that 0.4.0 stored still have no inode.

**Test.** `ingest_before_finalize: a_log_grows_and_is_renamed_after_its_copy_grew_before_finalize`.
