# The supervisors' probes filled a shared disk (VS1)

**Found by** tester of the storage fixes (a model). With 200 MiB free, 6 of 15 starts of a local cluster failed with ENOSPC.

**Cause.** Since the fix of PO7, all three supervisors allocated 144 MiB at once to rank their hosts.

**Fix.** That ranking reads the free space instead.

**Cost.** The ranking misses quotas and busy ports.

**Test.** `test_a_starting_supervisor_allocates_no_disk_space` in `tests/test_etcd_disk_space.py`.
