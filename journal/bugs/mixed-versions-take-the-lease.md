# Coordinators of two versions took each other's lease (PO5)

**Found by** operations tester (a model). One control host that restarted with the new programs migrated a running 0.2.0 cluster.
One that an upgrade had missed kept the lease and refused the upgraded workers.

**Cause.** A supervisor of another protocol version counted as silent, so its member was used. The leader record's
`format_version` had not been raised.

**Fix.** A coordinator takes no lease through a supervisor of another version. The leader record has version 4, which 0.2.0
refuses, and the lease of an older version counts as vacant.

**Cost.** The leader record has a new version.

**Test.** `test_a_leader_of_an_older_version_loses_its_lease` and
`test_a_coordinator_takes_no_lease_from_the_etcd_of_another_version` in `tests/test_partial_start.py`. They simulate the older
side; the tester's two cases passed with the real 0.2.0.
