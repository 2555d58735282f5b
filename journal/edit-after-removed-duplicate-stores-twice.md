# An edited file is stored again after its duplicate was removed

**Found by** the registry tester (a model).

**Symptom.** A file is stored twice with `--batch-id`, and one duplicate is retracted or undone. After an edit of one row,
`--skip-stored` stores the file in full, with status 0 and no note. Release 0.4.0 refuses it after the retraction, but not after
the undo.

**Cause.** `find_stored_prefix` calls `check_file_not_edited` only if the path's last version is neither undone nor retracted.

**Fix.** It also calls it if the versions with that checksum and path that are not undone outnumber `count_retractions`. Versions
from other paths do not count, so one of two equal files can still be retracted and corrected. `--replace` is unaffected.

[A later fix](undone-retraction-hides-edit.md) also detects an edit of the first row.

**Test.** `ingest_version_history: an_edited_file_is_refused_after_its_duplicate_was_removed`.
