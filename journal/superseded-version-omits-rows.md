# A new log loses its first rows to an early version of another log

**Found by** the spool tester (a model).

**Symptom.** A log was ingested with two rows, and then grew. A later file that starts with the same two rows loses them, with
exit status 0, and without a note if it has the path of that log. Release 0.4.0 stores it in full.

**Cause.** The history keeps superseded versions. `may_continue_stored_file` sees only the matching ones, and so ignores that the
stored file grew into other rows.

**Fix.** `remove_superseded_versions` drops a matching version that a live, non-matching version continued, and likewise its
ancestors. A recorded copy that has not grown keeps it.

**Test.** `ingest_version_history: a_new_log_starts_with_an_early_version_of_another`, `a_new_log_starts_with_several_superseded_versions`, `a_copy_grows_after_its_original_grew_into_other_rows`.
