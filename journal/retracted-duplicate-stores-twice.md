# After a duplicate is retracted, the next version is stored twice

**Found by** the spool tester (a model).

**Symptom.** A file is stored twice with `--batch-id`, and retracted once. When it grows, `--skip-stored` says that its rows were
retracted, and the advised ingest stores them twice. Release 0.4.0 stores only the new rows.

**Cause.** In `describe_stored_prefix`, one retraction cancels every version with its checksum.

**Fix.** Each logged retraction cancels one version that was stored in full. `may_be_retracted` ignores those retractions.

**Test.** `ingest_repeated_batches: a_file_grows_after_its_duplicate_was_retracted`, `a_file_grows_after_both_duplicates_were_retracted`.
