# A retraction that 0.4.0 stored in several files, or after `dataset add-column`, was not noticed

- **Found by:** a registry tester (a model).
- **Symptom:** `--skip-stored` stored only the new rows of the grown log, with status 0.
- **Cause:** 0.4.0 kept one digest per file of retractions, in the schema of that time, and no list of them.
- **Fix:** for a version of 0.4.0, the digest of the file's first records in each later schema is looked up, and a retraction refuses the file.
- **Cost:** at the first growth of such a version, one more read of the file per column that was added since.
- **Open:** a retraction in several files, whose digests depend on an unknown partition of the rows. No code was tried for it.
  The fix also needs the file to have the retracted values in the added columns.
- **Tests:** `test_a_retraction_after_an_added_column_is_noticed`, and the expected failure `test_a_retraction_in_two_files_is_noticed`.
