# A retraction that 0.4.0 stored in several files, or after `dataset add-column`, was not noticed

- **Found by:** a registry tester (a model).
- **Symptom:** `--skip-stored` stored only the new rows of the grown log, with status 0.
- **Cause:** 0.4.0 kept one digest per file of retractions, in the schema of that time, and no list of them.
- **Fix:** for a version of 0.4.0, the digest of the file's first records in each later schema is looked up, and a retraction refuses the file.
- **Cost:** at the first growth of such a version, one more read of the file per column that was added since.
- **Several files:** digests are additive, so the client compares the negated digest of the log's first records with each run of the remembered ingests with
  which 0.4.0 stored retractions. The [listing of the index](undone-part-of-previous-release.md) has them.
- **Open:** a retraction of 0.4.0 that also has other rows, whose parts are separated by other retractions, or that is forgotten. The index has only a sum of hashes for the first, which
  does not tell its rows, and nothing for the last. The fix for added columns needs the file to have the retracted values in them.
- **Failed attempt** for a retraction among other rows (c59f4a4a): any larger retraction of 0.4.0 refused the grown log. That passed its test, but also refused the ordinary growth of a log
  after the retraction of unrelated rows (`test_a_log_grows_after_the_retraction_of_other_rows`), and was reverted. The two retractions have the same count and first record, and their sums of keyed hashes cannot be
  split. Only the stored records tell them apart, which an `ingest` token may not read, and which a deletion or an expiry removes.
- **Tests:** the expected failure `test_a_retraction_among_other_rows_is_noticed`, `test_a_retraction_after_an_added_column_is_noticed`, and `test_a_retraction_in_two_files_is_noticed`.
