# Before finalize, a new log loses rows to a renamed log

**Found by** the registry tester (a model).

**Symptom.** A cluster is upgraded from 0.4.0 and not finalized. A log [7, 8] is stored, renamed and skipped, and then stored as
[7, 8, 9, 10]. A new file [7, 8, 30] loses its first two rows, with status 0. Release 0.4.0 stores them.

**Cause.** `take_entries` clears `inode_hash`, so `remove_superseded_versions` supersedes the copy at the new path, but not the
original.

**Fix.** Without `inode_hash`, a continued copy also supersedes the versions with its checksum and `ingest_id` whose paths no
longer start with their stored bytes. A test for an unchanged file, as first proposed, would also supersede an original that has
grown at its own path.

**Cost.** Without inodes, a rename cannot be told from a copy. Since [a later fix](renamed-log-repeats-before-finalize.md), that concerns only
the versions that 0.4.0 stored.

**Test.** `ingest_before_finalize: a_new_log_starts_with_a_renamed_early_version_before_finalize`.
