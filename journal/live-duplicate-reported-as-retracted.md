# A live file is reported as retracted

**Found by** the registry tester (a model).

**Symptom.** A file is stored twice and retracted once. That retraction is undone and repeated, or 256 other files of retractions
follow. When the file grows, `--skip-stored` says that its rows were retracted, and the advised ingest stores them twice. Release
0.4.0 stores only the new rows.

**Cause.** `count_retractions` includes undone retractions, and has no result once the log is full. `describe_stored_prefix` then
treats every duplicate as cancelled.

**Fix.** `is_removal_exact` is cleared if there are several duplicates, and either the count is unknown or no file of retractions
came between two of them. The error then says that some or all rows were removed, and names a remedy for each case.

**Cost.** The grown file is still refused, where 0.4.0 stores its new rows. If both duplicates were retracted, it needs a new
`--batch-id`. An undone retraction is still counted before finalize, or if another file was retracted between the duplicates.

**Test.** `ingest_version_history: a_file_with_a_retracted_duplicate_is_not_reported_as_retracted`.
