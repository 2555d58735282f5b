# An etcd member with 100 MiB free did not return from a restart (XS7)

**Found by** the storage tester (a model). The fix of NO8 caused it.

**Symptom.** `cluster restart` timed out and left two members.

**Cause.** The check for 144 MiB before a rejoin did not count the empty 64 MB file that the stopped etcd had allocated in advance.

**Fix.** The supervisor deletes that file before the check.

**Rejected on paper.** Counting the log itself: it is kept until the member serves again.

**Cost.** A restart still needs about 83 MiB free, by arithmetic.

**Test.** `test_a_member_rejoins_with_100_mib_free`.
