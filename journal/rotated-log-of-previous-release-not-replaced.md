# `--replace` refuses a corrected log that was rotated under 0.4.0

**Found by** the registry tester (a model).

**Symptom.** 0.4.0 stores a log, and skips it after its rotation. After an edit, `--replace` of its batch is refused, since the file "still has records".

**Cause, by reading.** 0.4.0 wrote no batch ID into the entry of a skipped file's path, so the replacement does not apply to it.

**Fix.** Without a batch ID, the versions with the same records decide whether it is removed. That costs a lookup of their history.

**Test.** `test_a_rotated_log_is_replaced` in `tests/test_upgrade_registry.py`.
