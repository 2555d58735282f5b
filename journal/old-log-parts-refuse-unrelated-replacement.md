# A log that 0.4.0 stored in parts refuses the replacement of another batch

**Found by** the ingest tester (a model).

**Symptom.** `--replace` of an unrelated batch is refused with "was stored in parts" if the new file starts with the log's first row. A regression of dd269f00.

**Cause.** `check_replaced_files` uses the input's first-record entry, and does not relate it to `replaced_id`.

**State.** Open, no fix tried.

**Test.** `test_another_batch_is_replaced_by_a_file_with_the_first_row_of_an_old_log` in `tests/test_open_registry_finds.py`, an expected failure.
