# A log that grew after its replacement was stored twice

**Found by** the clients tester (a model).

**Symptom.** A corrected copy replaced a log's batch, and the log grew. An ingest without options stored it in full, beside the copy's rows. The refusal of `--skip-stored` advised that ingest.

**Cause.** The registry showed a replaced batch as undone, so the log counted as a new file.

**Fix.** A replacement writes a registry entry under the replaced ID. While it or its own replacement is live, the grown log is refused.

**Cost.** If the replacement has other rows, the log needs a new `--batch-id`. A replacement by 0.4.0 has no entry, and still counts as an undo.

**Test.** `test_a_log_that_grows_after_its_replacement_is_not_stored_twice` in `tests/test_ingest_replacement.py`.
