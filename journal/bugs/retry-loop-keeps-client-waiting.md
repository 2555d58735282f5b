# A retry loop keeps a client waiting for a lost etcd

**Found by** lead developer (a model). Under either sanitizer, a job command waited for over 300 s instead of naming `cluster
recover`. Plain builds pass the test.

**Cause.** The server sends `102 Processing` while a handler uses over 3% of a core. A handler that retries etcd every 25 ms used
4.5% in that build, so the client never timed out.

**Fix.** The delay of that loop in `leader_lease.cpp` grows by 25 ms up to 200 ms. Under ASan the test passed 6 of 6
runs; without the fix, 6 of 6 did not finish in 25 s.

**Cost.** A write would notice etcd's return up to 175 ms later.

**Test.** `test_catalog_recovery.py::test_client_names_the_remedy_when_etcd_cannot_start`, in `make sanitize`
