# Correcting a rotated log stores its earlier rows twice

**Found by** the spool tester (a model).

**Symptom.** Two batches store a log, which is then renamed and skipped. After a row of the first part is corrected, `--replace`
of the last batch, or its undo and `--skip-stored`, stores the first part again with exit status 0. Release 0.4.0 refuses the
file.

**Cause.** `make_copy_version` overwrites `is_appended`, and `may_have_live_records` and `check_replaced_files` exempt copies.

**Test.** `open_registry_finds: a_rotated_log_that_two_batches_stored_is_corrected`.

**Open.**
