# Numbered rotation with `--store-rewritten` stores a log twice

**Found by** the spool tester (a model).

**Symptom.** Logs start with a constant row. One grows and is rotated onto the path of a longer, earlier log. It is stored in
full, with exit status 0 and no note. Release 0.4.0 stores only its new rows.

**Cause.** `find_stored_prefix` discards the prefix if the previous version at the path is longer and has the same first record,
even if the prefix was stored from another path.

**Fix.** The prefix is discarded only if it was stored from the file's own path.

**Test.** `ingest_version_history: a_grown_log_is_rotated_onto_the_path_of_an_earlier_log`.
