# The retraction of another file stops a log that shares a row with it

**Found by** the registry tester (a model).

**Symptom.** Before `cluster finalize`, a log is retracted and stored with a corrected row. When it grows, it is refused as partly retracted.

**Cause.** Feature version 6 does not order retractions and versions, and the retraction's sample has rows of the corrected log.

**Fix.** Samples attribute only the retractions that cancel no stored file exactly.

**Cost.** One lookup per logged retraction.

**Test.** `test_a_log_that_was_corrected_before_finalize_grows` in `tests/test_upgrade_registry.py`.
