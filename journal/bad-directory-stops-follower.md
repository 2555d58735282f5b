# One bad subdirectory stops the follower (CN9, IN13, RV4)

**Found by** three testers (models).

**Symptom.** Beside `lost+found` or a damaged export, no file was stored.

**Cause.** Only the errors of single files were collected.

**Fix.** The listing omits and names each subdirectory, table or export that fails.

**Cost.** None.

**Test.** `test_a_bad_subdirectory_does_not_stop_the_other_files` in `tests/test_ingest_follow_faults.py`.
