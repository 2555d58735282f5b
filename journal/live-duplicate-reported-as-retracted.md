# A live file is reported as retracted

**Found by** the registry tester (a model).

**Symptom.** A file is stored twice and retracted once. That retraction is undone and repeated, or 256 other files of retractions
follow. When the file grows, `--skip-stored` says that its rows were retracted, and the advised ingest stores them twice. Release
0.4.0 stores only the new rows.

**Cause.** `count_retractions` includes undone retractions, and has no result once the log is full. `describe_stored_prefix` then
treats every duplicate as cancelled.

**Fix.** The repetition of an undone retraction replaces it in the log, if it is the last entry. If the count is unknown and there
are several duplicates, `is_removal_exact` is cleared: the error says that some or all rows were removed, and names a remedy for
each case.

**Failed attempt.** Clearing `is_removal_exact` for any two simultaneous duplicates also changed the error after both were
retracted, which `a_file_grows_after_both_duplicates_were_retracted` caught.

**Limit.** An undone retraction still counts if another file of retractions came before its repetition. After 256 later files of
retractions, the grown file is refused, where 0.4.0 stores its new rows.

**Test.** `ingest_version_history: a_file_with_a_retracted_duplicate_is_not_reported_as_retracted`.
