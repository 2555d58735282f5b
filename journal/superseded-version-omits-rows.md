# A new log loses its first rows to an early version of another log

**Found by** the spool tester (a model).

**Symptom.** A log was ingested with two rows, and then grew. A later file that starts with the same two rows loses them, with
exit status 0, and without a note if it has the path of that log. Release 0.4.0 stores it in full.

**Cause.** The history keeps superseded versions. `may_continue_stored_file` sees only the matching ones, and so ignores that the
stored file grew into other rows.

**Test.** `open_registry_finds: a_new_log_starts_with_an_early_version_of_another`.

**Open.**
