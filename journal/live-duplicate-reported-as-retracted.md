# A live file is reported as retracted

**Found by** the registry tester (a model).

**Symptom.** A file is stored twice and retracted once. That retraction is undone and repeated, or 256 other files of retractions
follow. When the file grows, `--skip-stored` says that its rows were retracted, and the advised ingest stores them twice. Release
0.4.0 stores only the new rows.

**Cause.** `count_retractions` includes undone retractions, and has no result once the log is full. `describe_stored_prefix` then
treats every duplicate as cancelled.

**Fix.** Open. Proposed: clear `is_removal_exact` if there are several duplicates and the count is not known to be exact, so that
the error does not state that all were retracted.

**Test.** `open_registry_finds: a_file_with_a_retracted_duplicate_is_not_reported_as_retracted`.
