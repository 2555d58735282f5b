# The statistics of skipped Delta Lake files were not kept

- **Found by:** a registry tester (a model).
- **Symptom:** after a file that 0.4.0 stored, or one of a moved table, was deleted in the oldest commit and vacuumed, appends were refused.
- **Cause:** only the ingest that stored a file wrote its column ranges.
- **Fix:** `--skip-stored` also writes the missing ranges of the files that it skips.
- **Cost:** a second registry lookup per skipped file with statistics.
- **Test:** `test_the_statistics_of_a_skipped_file_are_kept`.
