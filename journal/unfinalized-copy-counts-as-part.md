# Before `cluster finalize`, a skipped copy counts as a part of a log

**Found by** the spool tester (a model).

**Symptom.** A file is stored, renamed and skipped. After its undo, an ingest refuses it as grown, also after `cluster finalize`.
Release 0.4.0 stores it.

**Cause.** `take_entries` sets `omitted_record_count` to 0 below feature version 7, so `is_copy_version` is false while
`is_appended` is true.

**Fix.** A copy is marked by a `status_hash` of 0, which feature version 6 stores too, and keeps its original's `is_appended`.

**Test.** `ingest_before_finalize: a_rotated_file_is_stored_again_after_its_undo_before_finalize`.
