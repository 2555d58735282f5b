# An edited file is stored again after its duplicate was removed

**Found by** the registry tester (a model).

**Symptom.** A file is stored twice with `--batch-id`, and one duplicate is retracted or undone. After an edit of one row,
`--skip-stored` stores the file in full, with status 0 and no note. Release 0.4.0 refuses it after the retraction, but not after
the undo.

**Cause.** `find_stored_prefix` calls `check_file_not_edited` only if the path's last version is neither undone nor retracted.

**Fix.** Open. Proposed: also call it if the predecessors with that checksum that are not undone outnumber `count_retractions`.

**Test.** `open_registry_finds: an_edited_file_is_refused_after_its_duplicate_was_removed`.
