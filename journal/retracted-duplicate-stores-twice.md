# After a duplicate is retracted, the next version is stored twice

**Found by** the spool tester (a model).

**Symptom.** A file is stored twice with `--batch-id`, and retracted once. When it grows, `--skip-stored` says that its rows were
retracted, and the advised ingest stores them twice. Release 0.4.0 stores only the new rows.

**Cause.** In `describe_stored_prefix`, one retraction cancels every version with its checksum.

**Test.** `open_registry_finds: a_file_grows_after_its_duplicate_was_retracted`.

**Open.**
