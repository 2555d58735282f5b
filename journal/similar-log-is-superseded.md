# The growth of one log supersedes a similar log

**Found by** the registry tester (a model).

**Symptom.** Logs [0, 1, 2, 3] and [0, 1, 2, 9] are stored from one path. The first returns to that path and grows. When the
second grows at a path that the registry lacks, it is stored in full with status 0; at a known path it is refused. Release 0.4.0
stores only the new rows.

**Cause.** `find_continued_version` takes the latest version with the same path, count and samples, although the inodes differ.

**Fix.** A version records the checksum of the one that it continued, so the samples decide only for the versions of earlier clients.

**Failed attempt.** Preferring the same inode did not help before finalize, or if the log returned with another inode.

**Cost.** 8 bytes per grown version, in a field that feature version 6 has.

**Test.** `ingest_version_history: a_log_grows_after_a_similar_log_grew_at_its_earlier_path`, `a_log_grows_after_a_similar_log_returned_with_another_inode`.
