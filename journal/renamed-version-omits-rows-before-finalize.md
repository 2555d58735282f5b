# Before finalize, a new log loses rows to a renamed log

**Found by** the registry tester (a model).

**Symptom.** A cluster is upgraded from 0.4.0 and not finalized. A log [7, 8] is stored, renamed and skipped, and then stored as
[7, 8, 9, 10]. A new file [7, 8, 30] loses its first two rows, with status 0. Release 0.4.0 stores them.

**Cause.** `take_entries` clears `inode_hash`, so `remove_superseded_versions` supersedes the copy at the new path, but not the
original.

**Fix.** Open. Proposed: without `inode_hash`, also supersede the original (same checksum and `ingest_id`) of a continued copy,
unless it is unchanged at its own path.

**Test.** `open_registry_finds: a_new_log_starts_with_a_renamed_early_version_before_finalize`.
