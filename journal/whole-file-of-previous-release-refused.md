# A log that 0.4.0 stored in full after an undo is refused

**Found by** the registry tester (a model).

**Symptom.** 0.4.0 stores a log, undoes or replaces that, stores a longer version in full, and then its growth. After the upgrade the log is refused as
partly undone. No release had this bug.

**Cause.** `StoredCounts` took the undone version for the start of the appended one.

**Fix.** 0.4.0 overwrote the version that a file really continued, so an appended version without a link stands for all its records. It costs nothing.

**Test.** `test_the_files_of_the_previous_release_grow` in `tests/test_upgrade_registry.py`.
