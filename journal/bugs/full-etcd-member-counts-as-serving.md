# An etcd member that keeps exiting on a full disk counts as serving

**Found by** CI. `cluster recover` exited with status 0 while the only member's disk was full.

**Cause.** After each start, etcd answers until its first commit fails, about 100 ms later. A probe in that interval marked the
member as serving, and cleared its failures.

**Fix.** With less than 144 MiB free, the supervisor forces a commit (`maintenance/hash`) before it first reports the member as
serving.

**Cost.** One read of etcd's database at each start on a nearly full disk.

**Test.** `test_a_full_disk_is_named_and_keeps_the_log[slow_commit]` in `tests/test_damaged_copies.py` widens the interval to 1 s.
It failed 4 of 4 runs without the fix.
