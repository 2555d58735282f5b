# A live file is reported as retracted

**Found by** the registry tester (a model).

**Symptom.** A file is stored twice and retracted once. That retraction is undone and repeated, or 256 other files of retractions
follow. When the file grows, `--skip-stored` says that its rows were retracted, and the advised ingest stores them twice. Release
0.4.0 stores only the new rows.

**Cause.** `count_retractions` includes undone retractions, and has no result once the log is full. `describe_stored_prefix` then
treats every duplicate as cancelled.

**Fix.** The count comes from a list of [events](undone-second-ingest-loses-rows.md), which has every retraction with its ingest.

**Failed attempts.** Replacing an undone retraction in the log worked only if it was the last entry. Treating an unknown count as an inexact
removal refused a file whose new rows 0.4.0 stores.

**Test.** `ingest_version_history: a_file_with_a_retracted_duplicate_is_not_reported_as_retracted`.
