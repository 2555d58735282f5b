# A silent supervisor let one upgraded host migrate the cluster (VS2)

**Found by** tester of the storage fixes (a model). After a pause of 1.2 s of a 0.2.0 supervisor, a 0.3.0 standby took the lease.

**Cause.** [The older lease counted as vacant](mixed-versions-take-the-lease.md), and a silent supervisor as consent.

**Fix.** Taking the lease of an older version needs the answer of a supervisor of this version.

**Cost.** None.

**Test.** `test_a_coordinator_takes_no_lease_from_the_etcd_of_another_version[True]` in `tests/test_partial_start.py`.
