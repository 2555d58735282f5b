# Any `--set` turns off the check of a rotated file that is now read with other values

**Found by** the ingest tester (a model).

**Symptom.** 0.4.0 stored a file that is now read with other values, and the file is rotated. With the same `--set exporter_id=4` in both runs, `--skip-stored` stores it again. Without `--set` it is refused. dd269f00 reopened this case.

**Cause.** `check_readings_unchanged` requires `options.constants.empty()`, also for a file at another path, which cannot be one that was rewritten for another constant.

**Fix.** `--set` exempts only a file at the path of the stored version.

**Cost.** None.

**Test.** `test_a_rotated_file_with_an_unchanged_constant_is_not_stored_again` in `tests/test_ingest_changed_readings.py`.
