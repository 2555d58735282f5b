# The replacement of the first part of a log that 0.4.0 stored repeats rows

**Found by** the ingest tester (a model).

**Symptom.** 0.4.0 stored a log in two batches. A corrected copy of the whole log replaces the first batch, and the second batch's rows are stored twice. It shows if the correction changes the first row, or if the log has grown again since the upgrade.

**Cause.** `check_replaced_files` finds the log only by the input's first-record entry, which a later growth overwrites.

**State.** Open, no fix tried.

**Test.** `test_the_replacement_of_the_first_part_of_an_old_log_repeats_no_rows` in `tests/test_open_registry_finds.py`, an expected failure.
