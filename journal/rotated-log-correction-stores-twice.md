# Correcting a rotated log stores its earlier rows twice

**Found by** the spool tester (a model).

**Symptom.** Two batches store a log, which is then renamed and skipped. After a row of the first part is corrected, `--replace`
of the last batch, or its undo and `--skip-stored`, stores the first part again with exit status 0. Release 0.4.0 refuses the
file.

**Cause.** `make_copy_version` overwrites `is_appended`, and `may_have_live_records` and `check_replaced_files` exempt copies.

**Fix.** A copy keeps its original's `is_appended` and `omitted_record_count`, and neither function exempts it.

**Test.** `ingest_version_history: a_rotated_log_that_two_batches_stored_is_corrected`.
