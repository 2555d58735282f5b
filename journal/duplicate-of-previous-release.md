# A log was stored twice after the removal of a duplicate that 0.4.0 stored

- **Found by:** a registry tester (a model).
- **Symptom:** 0.4.0 stored a log twice, and one batch was undone or retracted. `--skip-stored` refused the grown log
  and advised a plain ingest, which stored its first rows twice with status 0. An edited log was stored in full.
- **Cause:** 0.4.0 overwrote the original's version with the duplicate's, and the count of that one version was taken as exact.
- **First fix:** the removal of any version that 0.4.0 stored with `--batch-id` was inexact. That refused logs without a duplicate, and each of their
  later corrections (FI5), and missed IDs that look generated.
- **Fix:** the [listing of the index](undone-part-of-previous-release.md) shows each remembered duplicate, and the log is then refused with a remedy for each case. The form of the ID
  decides only if the dataset has forgotten ingests, and not after the retraction of a longer version. `--replace` is exempt.
- **Failed attempt:** accepting the grown log if the listing shows its duplicate as live. The next growth was refused again, since the registry still
  lacks the duplicate, and the listing loses it after 35 days. Writing it into the history would omit rows if 0.4.0 had retracted it among other rows.
- **No fix is possible** for a forgotten original: the index then equals that of a log that was stored once and undone.
- **Cost:** a read of the index when such a log is removed and then grows or changes.
- **Tests:** `test_the_removal_of_a_duplicate_repeats_no_rows`, `test_a_duplicate_whose_id_has_the_form_of_a_generated_one_is_suspected` and the expected failure
  `test_a_log_grows_after_its_duplicate_was_undone` in `tests/test_upgrade_registry.py`, and the last two tests of `tests/test_ingest_other_retractions.py`.
