# A log was stored twice after the removal of a duplicate that 0.4.0 stored

- **Found by:** a registry tester (a model).
- **Symptom:** 0.4.0 stored a log twice, and one batch was undone or retracted. `--skip-stored` refused the grown log
  and advised a plain ingest, which stored its first rows twice with status 0.
- **Cause:** 0.4.0 overwrote the original's version with the duplicate's, and the count of that one version was taken as exact.
- **Not possible:** the leader returns only the latest ingest of a file's digest, and none once it has forgotten it.
- **Fix:** the removal of a version that 0.4.0 stored with `--batch-id` is inexact. Both kinds of ingest refuse the grown
  log, with a remedy for each case. `--replace` is exempt.
- **Cost:** if there was no duplicate, the grown file needs a new `--batch-id`, and so does each later correction
  (FI5; expected failure `test_a_later_row_of_a_log_of_the_previous_release_is_corrected`). The fix stays, since it prevents duplicates.
- **Open:** the new rows are not stored without that remedy. A duplicate of a forgotten batch, of an S3 object, or with
  a batch ID of 16 hexadecimal digits is not suspected.
- **Tests:** `test_the_removal_of_a_duplicate_repeats_no_rows`, `test_a_grown_file_follows_a_removal_that_cannot_be_of_a_duplicate`,
  and the expected failure `test_a_log_grows_after_its_duplicate_was_undone`.
