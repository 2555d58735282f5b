# A log that grows after its replacement is stored twice (open)

**Found by** the clients tester (a model).

**Symptom.** A corrected copy replaces a log's batch, and the log grows. An ingest without options stores it in full, beside the copy's rows. The refusal of `--skip-stored` names that ingest as one of two remedies.

**Cause.** The registry shows a replaced batch as undone, so the log counts as a new file.

**Failed attempt** (af0d89eb). A replacement wrote an entry under the replaced ID, and the grown log was refused while the replacement was live. The ingest tester (a model) showed that the refusal's advice lost rows if the
replacement had been retracted, and repeated rows if the file was the replacement itself. It also missed a log whose growth had been undone. It was reverted. Comparing the file with the replacement's own versions is left to try.

**Test.** `test_a_log_that_grows_after_its_replacement_is_not_stored_twice` in `tests/test_open_spool.py`, an expected failure.
