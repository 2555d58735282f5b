# The documented nfcapd script keeps one router's flows (US3)

**Found by** a usage tester (a model).

**Symptom.** Half of the flows were missing, without a message.

**Cause.** The output was named by `basename`, which is the same for each router.

**Fix.** The name has a hash of the path. Mirroring the directories was rejected, since names with `.`, `_` or `=` have
a meaning in a spool.

**Cost.** Users must update their script.

**Test.** `test_the_documented_nfcapd_script_keeps_the_file_of_each_router` in `tests/test_ingest_follow_faults.py`.
