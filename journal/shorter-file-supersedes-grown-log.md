# A grown log is refused beside a shorter file with its start

**Found by** the registry tester (a model).

**Symptom.** A log [7, 8] is stored. The next ingest finds it as [7, 8, 9, 10], beside a new file [7, 8, 30]. It refuses the log
because it "does not start with" its stored records, which it does. Release 0.4.0 omits the new file's first rows.

**Cause.** `find_stored_records` takes the shorter file first. That continues the stored version, and supersedes it for the log.

**Fix.** `sort_by_precedence` takes first the files that may continue the version at their own path, with their shorter copies.

**Cost.** None.

**Test.** `ingest_version_history: a_log_grows_while_a_shorter_file_with_its_start_arrives`.
