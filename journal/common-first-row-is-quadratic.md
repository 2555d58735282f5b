# Files with a common first row take quadratic time and memory

**Found by** the spool tester (a model).

**Symptom.** With 2,000 such files stored, `--skip-stored` of 2,000 more takes 50 s and 1.4 GiB. Release 0.4.0 takes 0.7 s and 59
MiB.

**Cause.** `list_predecessors` copies all versions with that first record for each file, and `find_predecessor_retractions` keeps
the copies of up to 4,096 files.

**Fix.** The list is resolved once per first record, and `list_predecessors` copies only the versions that the samples allow. Each
file still scans the list's samples.

**Test.** `ingest_version_history: files_with_a_common_first_row_need_little_memory`.
