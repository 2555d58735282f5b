# A leader change after `cluster finalize` ended the scan of earlier undos

- **Found by:** a registry tester (a model).
- **Symptom:** once an ingest that 0.4.0 had undone was forgotten, `--skip-stored` stored only the new rows of the grown log.
- **Cause:** only a leader that starts below feature version 7 runs the scan, and the finalization did not wait for it.
- **Fix:** the finalization waits for the scan, and answers `unavailable` after 5 s, which clients retry.
- **Cost:** an upgrade cannot be finalized while a dataset's ingest index cannot be read.
- **Test:** `test_finalize_waits_until_the_earlier_undos_are_recorded`.
